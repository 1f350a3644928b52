package dev.lanternfish.acceptance.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.fakemodel.FakeModelClient;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.ObjectStores;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.store.catalog.Change;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Today's cluster on a store that 0.5.0 wrote, and on its backup. */
class Format4UpgradeTest extends Format3UpgradeTest {
  @Override
  String archives() {
    return "format-4";
  }

  @Override
  List<String> schedules() {
    return List.of("feed", "scheduled");
  }

  /** Each view's calls carry its name as a tag. */
  @ParameterizedTest
  @CsvSource({
    "of_join, 10",
    "of_groups, 10",
    "of_union, 10",
    "of_subquery, 10",
    "of_two_calls, 10",
    "renamed, 10"
  })
  void aViewBuysRandomAnswersOnlyForItsNewRows(String view, int newRows) throws Exception {
    for (TestCluster each : List.of(cluster, restored())) {
      try (Sql sql = connect(each, "admin")) {
        String rows = "SELECT * FROM " + view;
        List<List<String>> before = sql.rows(rows);
        long bought = gatewayOf(each).stats().tag(view).rowsAnswered;

        sql.run("SET model_hedging = off; REFRESH MATERIALIZED VIEW " + view);

        assertThat(sql.rows(rows)).containsAll(before).hasSize(before.size() + newRows);
        assertThat(gatewayOf(each).stats().tag(view).rowsAnswered - bought).isEqualTo(newRows);
      }
    }
    assertAnswersWereCopied(view);
  }

  /** With no note of its earlier keys, a view can find its answers only under today's. */
  void assertAnswersWereCopied(String view) throws Exception {
    String key = "relation/public/" + view;
    try (ObjectStore store = ObjectStores.open(OldStore.LOCATION, minio.settings());
        Sql sql = connect("admin")) {
      new Catalog(store)
          .commit(
              catalog -> {
                ObjectNode entry = catalog.get(key, ObjectNode.class).orElseThrow().deepCopy();
                assertThat(entry.withObject("/body/view").remove("earlierKeys")).isNotNull();
                return Change.NONE.put(key, entry);
              });
      long bought = gateway.client().stats().tag(view).rowsAnswered;

      sql.run(
          "REFRESH MATERIALIZED VIEW %1$s WITH NO DATA; REFRESH MATERIALIZED VIEW %1$s"
              .formatted(view));

      assertThat(gateway.client().stats().tag(view).rowsAnswered).isEqualTo(bought);
    }
  }

  @Test
  void rowsThatTheFirstRefreshLacksKeepTheirAnswers() throws Exception {
    String write =
        "COPY (SELECT * FROM notes WHERE id <= %d ORDER BY id) TO 's3://lanternfish/drop/notes.parquet' (FORMAT parquet); REFRESH MATERIALIZED VIEW of_parquet";
    for (TestCluster each : List.of(cluster, restored())) {
      try (Sql sql = connect(each, "admin")) {
        List<List<String>> before = sql.rows("TABLE of_parquet");
        sql.run(write.formatted(5));
        assertThat(sql.rows("TABLE of_parquet")).hasSize(5);
        sql.run(write.formatted(20));

        assertThat(sql.rows("TABLE of_parquet")).containsExactlyInAnyOrderElementsOf(before);
        assertThat(gatewayOf(each).stats().tag("of_parquet").rowsAnswered).isZero();
      }
    }
  }

  @Test
  void aJobThatSpentItsBudgetOnRandomAnswersFinishes() throws Exception {
    try (Sql sql = connect("admin")) {
      sql.run("RESET max_model_calls; RESUME JOB sampled; WAIT FOR JOB sampled");

      assertThat(sql.rows("SELECT * FROM samples ORDER BY id")).isEqualTo(summaries("sampled"));
      assertThat(gateway.client().stats().tag("sampled").rowsAnswered).isEqualTo(60 - 25);
    }
  }

  @Test
  void answersAreSharedWithTheSameUsersAsBefore() throws Exception {
    String query =
        "SELECT id, ai_summarize('[tag:%s] ' || body, model => '%s') FROM support.tickets ORDER BY id";
    try (Sql admin = connect("admin");
        Sql ana = connect("ana")) {
      // Her daily limit needs a price.
      admin.run("ALTER MODEL private SET (input_price = 1, output_price = 2)");
      ana.run("SET model_hedging = off");

      assertThat(admin.rows(query.formatted("private", "private"))).isEqualTo(summaries("private"));
      assertThat(ana.rows(query.formatted("shared", "small"))).isEqualTo(summaries("shared"));
      assertThat(gateway.client().stats().tag("private").rowsAnswered).isZero();
      assertThat(gateway.client().stats().tag("shared").rowsAnswered).isZero();
      assertThat(admin.rows("SELECT name FROM system.models WHERE share_answers <> 'all'"))
          .containsExactly(List.of("private"));

      assertThat(ana.rows(query.formatted("private", "private"))).isEqualTo(summaries("private"));
      assertThat(gateway.client().stats().tag("private").rowsAnswered).isEqualTo(60);
    }
  }

  /** The schedule's tick is on 1 January, so only this test loads. */
  @Test
  void theStatementOfAScheduledFeedLoadsOnlyItsNewFile() throws Exception {
    for (TestCluster each : List.of(cluster, restored())) {
      try (Sql sql = connect(each, "admin")) {
        String load =
            sql.rows("SELECT sql FROM system.schedules WHERE name = 'feed'").getFirst().getFirst();
        sql.run(load);
        sql.run(load);

        assertThat(sql.rows("SELECT * FROM events ORDER BY id"))
            .containsExactly(
                List.of("1", "kind 1", "2020-01-01 10:00:00"),
                List.of("2", "kind 2", "2020-01-02 10:00:00"));
      }
    }
  }

  @Test
  void aFeedRemembersItsNamesAndWhereAStarPutThem(@TempDir Path drop) throws Exception {
    Files.writeString(drop.resolve("renamed.json"), "{\"id\": 3, \"type\": \"kind 3\"}");
    String call = "read_json(%s, only_new => true)".formatted(Sql.literal(drop));
    try (Sql sql = connect("admin")) {
      assertThatThrownBy(() -> sql.run("INSERT INTO events SELECT id, kind FROM " + call))
          .hasMessageContaining("optional_columns => 'kind'");
      assertThatThrownBy(() -> sql.run("INSERT INTO events (kind, id) SELECT * FROM " + call))
          .hasMessageContaining(refusalOfTheStar());
    }
  }

  String refusalOfTheStar() {
    return "before the upgrade";
  }

  FakeModelClient gatewayOf(TestCluster each) {
    return each == cluster ? gateway.client() : each.gateway();
  }
}
