package dev.lanternfish.acceptance.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.fakemodel.FakeModel;
import dev.lanternfish.fakemodel.FakeModelClient;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Today's cluster on a store that 0.4.0 wrote, and on its backup. */
class Format3UpgradeTest extends LateFormat2UpgradeTest {
  @AutoClose RecordedBatches provider;

  @Override
  String archives() {
    return "format-3";
  }

  /** The cluster starts ten days after the store was written, well before its job's deadline. */
  @Override
  void startCluster(String archive, Path directory, Map<String, String> variables)
      throws Exception {
    provider = new RecordedBatches(archives() + "-batches.zip", gateway.url().getHost(), 9830);
    Duration offset = Duration.between(Instant.now(), provider.created()).plusDays(10);
    Map<String, String> environment = new HashMap<>(variables);
    environment.putAll(new JumpingClock(directory, offset).environment());
    super.startCluster(archive, directory, environment);
    OldStore.upload(archives() + "-drop.zip", minio, "s3://lanternfish/drop");
  }

  @Override
  void beforeUpgrade() throws Exception {
    assertThat(
            Cli.succeed(
                "verify", "--store=" + OldStore.LOCATION, "--s3-endpoint=" + minio.endpoint()))
        .contains("0 missing or damaged");
  }

  @Test
  void aJobCollectsItsOpenBatchesAndBuysNothingMore() throws Exception {
    try (Sql sql = connect("admin")) {
      sql.run("WAIT FOR JOB batched");

      assertThat(sql.rows("SELECT * FROM overnight ORDER BY id")).isEqualTo(summaries("batched"));
      assertThat(sql.number("SELECT batched_calls FROM system.jobs WHERE name = 'batched'"))
          .isEqualTo(60);
      assertThat(provider.posts()).isEmpty();
    }
  }

  @Test
  void aRestoredJobLeavesTheOriginalsBatchesAloneAndFinishes() throws Exception {
    try (Sql sql = connect(restored(), "admin");
        FakeModel other = FakeModel.start(Map.of("batch_median", "10ms"))) {
      sql.run("ALTER GATEWAY nightly SET (url = '%s')".formatted(other.url()));
      // A probe that is slow to return is sent again, and a worker's first request is slow.
      sql.run("SELECT ai_summarize('[tag:first] request')");

      sql.run("RESUME JOB batched; WAIT FOR JOB batched");

      assertThat(sql.rows("SELECT * FROM overnight ORDER BY id")).isEqualTo(summaries("batched"));
      assertThat(other.client().stats().batches.billedLines).isEqualTo(60);
      assertThat(other.client().stats().arrivals).as("probes for the model's name").isEqualTo(1);
      assertThat(provider.posts()).isEmpty();
    }
  }

  @Test
  void aFeedLoadsOnlyItsNewFile() throws Exception {
    for (TestCluster each : List.of(cluster, restored())) {
      try (Sql sql = connect(each, "admin")) {
        String load =
            "INSERT INTO landing SELECT * FROM read_csv('s3://lanternfish/drop/*/*.csv', only_new => true)";
        sql.run(load);
        sql.run(load);

        assertThat(sql.rows("SELECT * FROM landing ORDER BY id"))
            .containsExactly(
                List.of("1", "2026-01-21", "order 1", "r1"),
                List.of("2", "2026-01-22", "order 2", "r2"),
                List.of("3", "2026-01-23", "order 3", "r3"));
      }
    }
  }

  @Test
  void aVectorIndexFindsTheNearestRow() throws Exception {
    for (TestCluster each : List.of(cluster, restored())) {
      try (Sql sql = connect(each, "admin")) {
        String search =
            "SELECT id FROM points ORDER BY v <-> (SELECT v FROM points WHERE id = 77) LIMIT 1";
        sql.run("SET vector_recall = 0.95");

        assertThat(sql.rows("SELECT name, indexed_rows FROM system.indexes WHERE name <> 'words'"))
            .containsExactly(List.of("near", "2000"));
        assertThat(sql.rows("EXPLAIN " + search).toString()).contains("approximate");
        assertThat(sql.number(search)).isEqualTo(77);
      }
    }
  }

  @Test
  void aUsersFunctionKeepsItsMeaningAndItsAnswers() throws Exception {
    for (TestCluster each : List.of(cluster, restored())) {
      try (Sql sql = connect(each, "admin")) {
        sql.run("SET max_model_calls = 0");

        assertThat(sql.rows("SELECT * FROM shortened ORDER BY id"))
            .isEqualTo(summaries("function"));
        assertThat(sql.rows("SELECT id, shorten(body) FROM support.tickets ORDER BY id"))
            .isEqualTo(summaries("function"));
      }
    }
  }

  @Test
  void aViewOfAViewKeepsItsRandomAnswers() throws Exception {
    assertStackedViewsBuyOnlyTheirNewRows(cluster, gateway.client());
  }

  @Test
  void aRestoredViewOfAViewKeepsItsRandomAnswers() throws Exception {
    assertStackedViewsBuyOnlyTheirNewRows(restored(), restored().gateway());
  }

  private static void assertStackedViewsBuyOnlyTheirNewRows(
      TestCluster cluster, FakeModelClient gateway) throws Exception {
    try (Sql sql = connect(cluster, "admin")) {
      String replies = "SELECT * FROM replies ORDER BY id";
      assertThat(sql.rows(replies)).isEqualTo(summaries("reply").subList(0, 40));

      // As in the session that made the views.
      sql.run("SET model_hedging = off; SET timezone = 'UTC'");
      sql.run("REFRESH MATERIALIZED VIEW drafts");
      sql.run("REFRESH MATERIALIZED VIEW replies");

      assertThat(sql.rows("SELECT id, draft FROM drafts ORDER BY id"))
          .isEqualTo(summaries("draft"));
      assertThat(sql.rows(replies)).isEqualTo(summaries("reply"));
      assertThat(gateway.stats().tag("draft").rowsAnswered).isEqualTo(20);
      assertThat(gateway.stats().tag("reply").rowsAnswered).isEqualTo(20);
    }
  }
}
