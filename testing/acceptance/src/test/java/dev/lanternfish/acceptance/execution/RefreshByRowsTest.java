package dev.lanternfish.acceptance.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.store.DirectoryStore;
import dev.lanternfish.store.ObjectStore;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A refresh that computes only what has changed gives the rows of the view's query. */
@Timeout(120)
class RefreshByRowsTest {
  private static final List<String> SHAPES =
      List.of(
          "SELECT id, ai_summarize(body) FROM messages WHERE kind < 4",
          "SELECT body, label FROM labels JOIN messages USING (kind)",
          "SELECT id, label, n FROM messages LEFT JOIN labels USING (kind), generate_series(1, id % 3) n WHERE thread NOT IN (SELECT kind FROM labels)",
          "SELECT thread, ai_summarize(string_agg(body, ' ' ORDER BY id, body)) FROM messages GROUP BY thread",
          "SELECT sum(id), thread % 7 AS lot, label FROM messages JOIN labels USING (kind) WHERE id > 5 GROUP BY 2, 3 HAVING count(*) % 3 > 0",
          "SELECT label, count(*), max(body) FROM v1 GROUP BY label");

  @AutoClose private static final TestCluster cluster = TestCluster.start(2, 1).withModels(2000);
  private static final Rig rig = new Rig(cluster);

  @AutoClose private Sql sql;

  @BeforeEach
  void connect() throws Exception {
    sql = cluster.connect();
    sql.run(
        "SET model_hedging = off; CLEAR MODEL CACHE; DROP TABLE IF EXISTS messages, labels CASCADE");
    sql.run(
        "CREATE TABLE labels AS SELECT n % 3 AS kind, 'label ' || n AS label FROM generate_series(1, 4) n");
  }

  private static String messages(int from, int to) {
    return "SELECT n AS id, nullif(n %% 41, 0) AS thread, n %% 5 AS kind, 'text ' || n %% 90 AS body FROM generate_series(%d, %d) n"
        .formatted(from, to);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void randomHistoriesLeaveTheRowsOfTheQuery(boolean distributed) throws Exception {
    long seed = Long.getLong("seed", distributed ? 1 : 2);
    var random = new Random(seed);
    sql.run("ALTER SYSTEM SET auto_optimize_delay = 0");
    sql.run("SET small_table_rows = " + (distributed ? 10 : 10_000));
    // Small files are rewritten by each change. The padded one is large enough to have rows marked.
    sql.run(
        (distributed
                ? "CREATE TABLE messages WITH (partitioning = 'kind') AS %s"
                : "CREATE TABLE messages AS SELECT m.*, (SELECT string_agg(md5(id || ' ' || p), '') FROM generate_series(1, 300) p) AS padding FROM (%s) m")
            .formatted(messages(1, 300)));
    for (int view = 0; view < SHAPES.size(); view++) {
      sql.run("CREATE MATERIALIZED VIEW v%d AS %s".formatted(view, SHAPES.get(view)));
    }
    List<String> history = new ArrayList<>();
    for (int round = 0; round < Integer.getInteger("rounds", 3); round++) {
      for (int changes = 1 + random.nextInt(4); changes > 0; changes--) {
        history.add(change(random));
        sql.run(history.getLast());
      }
      for (int view = 0; view < SHAPES.size(); view++) {
        String step = "seed %d, v%d after %s".formatted(seed, view, history);
        assertThat(how("v" + view)).as(step).startsWith("Refresh: incremental: it computes");
        sql.run("REFRESH MATERIALIZED VIEW v" + view);
        assertThat(sql.rows("TABLE v" + view))
            .as(step)
            .containsExactlyInAnyOrderElementsOf(sql.rows(SHAPES.get(view)));
      }
    }
  }

  private static String change(Random random) {
    String some = "id %% %d = %d".formatted(9 + random.nextInt(60), random.nextInt(9));
    int from = random.nextInt(400);
    String more = messages(from, from + random.nextInt(20));
    return switch (random.nextInt(9)) {
      case 0, 1 -> "INSERT INTO messages " + more;
      case 2 -> "UPDATE messages SET body = body || '!' WHERE " + some;
      case 3 ->
          "UPDATE messages SET thread = nullif(id % 4, 0), kind = (kind + 1) % 5 WHERE " + some;
      case 4 -> "DELETE FROM messages WHERE %s OR thread = %d".formatted(some, random.nextInt(41));
      case 5 ->
          "MERGE INTO messages m USING (%s) s ON m.id = s.id WHEN MATCHED AND m.kind = 0 THEN DELETE WHEN MATCHED THEN UPDATE SET body = 'merged' WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.thread, s.kind, s.body)"
              .formatted(more);
      case 6 -> "OPTIMIZE messages";
      case 7 -> "VACUUM messages RETAIN '0 hours'";
      default -> "OPTIMIZE v" + random.nextInt(SHAPES.size());
    };
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, body FROM messages",
        "SELECT id / 3 AS thread, string_agg(body, '' ORDER BY id) FROM messages GROUP BY 1"
      })
  void scatteredEditsAndAMergeWriteLittle(String query) throws Exception {
    sql.run(
        "CREATE TABLE messages WITH (auto_optimize = 'off') AS SELECT n AS id, md5('a' || n) || md5('b' || n) AS body FROM generate_series(1, 100000) n");
    sql.run("CREATE MATERIALIZED VIEW wide AS " + query);
    for (String upkeep : List.of("SELECT 1", "OPTIMIZE messages", "OPTIMIZE wide")) {
      sql.run("UPDATE messages SET body = md5(body) WHERE id % 9973 = " + upkeep.length());
      sql.run("DELETE FROM messages WHERE id = (SELECT max(id) FROM messages)");
      sql.run(upkeep);
      long before = dataBytes();
      sql.run("REFRESH MATERIALIZED VIEW wide");
      assertThat(dataBytes() - before).as("of over 3 MB").isBetween(1L, 30_000L);
      assertThat(
              sql.rows(
                  "(TABLE wide EXCEPT ALL %s) UNION ALL (%s EXCEPT ALL TABLE wide)"
                      .formatted(query, query)))
          .isEmpty();
    }
  }

  private static long dataBytes() {
    try (ObjectStore store = new DirectoryStore(cluster.dir().resolve("store"))) {
      return store.list("tables/").stream()
          .filter(file -> file.key().endsWith(".parquet"))
          .mapToLong(ObjectStore.Listed::size)
          .sum();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, label, ai_summarize(body || label) FROM messages JOIN labels USING (kind)",
        "SELECT id FROM messages WHERE ai_summarize(body) <> ''",
        "SELECT id, coalesce(ai_summarize(body), 'none') FROM messages",
        "SELECT thread, ai_summarize(max(body)) FROM messages GROUP BY 1",
        "SELECT thread, max(ai_summarize(body)) FROM messages GROUP BY 1"
      })
  void failedCallsAreMadeAgainBesideOtherChanges(String query) throws Exception {
    sql.run("CREATE TABLE messages AS " + messages(1, 60));
    sql.run(
        "SELECT ai_summarize(body), ai_summarize(body || 'label 1') FROM messages WHERE id % 2 = 0");
    sql.run("SET model_error_policy = 'null'; SET model_cache = 'only'");
    sql.run("CREATE MATERIALIZED VIEW partial AS " + query);
    sql.run("DELETE FROM messages WHERE id IN (1, 2); REFRESH MATERIALIZED VIEW partial");
    sql.run("INSERT INTO messages " + messages(61, 63));
    sql.run("RESET model_cache; REFRESH MATERIALIZED VIEW partial");
    assertThat(sql.rows("TABLE partial")).containsExactlyInAnyOrderElementsOf(sql.rows(query));
  }

  @Test
  void theFailureRateCountsTheRowsThatAreKept() throws Exception {
    sql.run("CREATE TABLE messages AS " + messages(1, 60));
    sql.run("SET model_error_policy = 'null'; SET max_model_failure_rate = 0.1");
    sql.run("CREATE MATERIALIZED VIEW rated AS SELECT id, ai_summarize(body) FROM messages");
    sql.run("INSERT INTO messages VALUES (61, 1, 1, 'REFUSEDROW'), (62, 1, 1, 'REFUSEDROW too')");
    sql.run("REFRESH MATERIALIZED VIEW rated; REFRESH MATERIALIZED VIEW rated");
    assertThat(sql.number("SELECT count(*) FROM rated")).isEqualTo(62);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM messages WHERE md5(ai_summarize(body)) < '1'",
        "SELECT id, CASE WHEN id % 10 = 0 THEN ai_summarize(body) END FROM messages",
        "SELECT id, ai_summarize(CASE WHEN id % 10 = 0 THEN body END) FROM messages",
        "SELECT id, length(ai_summarize(body || n)) FROM messages, generate_series(0, id % 3) n",
        "SELECT id / 20 AS lot, max(ai_summarize(body)) FROM messages GROUP BY 1"
      })
  void aRefreshJudgesItsFailuresAsItsQueryDoes(String query) throws Exception {
    var random = new Random(Long.getLong("seed", query.hashCode()));
    sql.run(
        "CREATE TABLE messages AS SELECT n AS id, 'text ' || n AS body FROM generate_series(1, 200) n");
    sql.run("SET model_error_policy = 'null'; CREATE MATERIALIZED VIEW rated AS " + query);
    for (double rate : List.of(0.02, 0.06, 0.25, 0.005)) {
      sql.run("SET max_model_failure_rate = " + rate);
      sql.run(
          "UPDATE messages SET body = 'REFUSEDROW ' || id WHERE id = "
              + 10 * random.nextInt(1, 10));
      sql.run("DELETE FROM messages WHERE id > " + random.nextInt(100, 200));
      assertThat(commits("REFRESH MATERIALIZED VIEW rated"))
          .as("at %s", rate)
          .isEqualTo(commits("CREATE TABLE afresh AS " + query + "; DROP TABLE afresh"));
    }
  }

  private boolean commits(String write) {
    try {
      sql.run(write);
      return true;
    } catch (SQLException e) {
      assertThat(e.getMessage()).contains("max_model_failure_rate");
      return false;
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s", "SUBMIT JOB recount AS %s; WAIT FOR JOB recount"})
  void countingAllAnswersAgainBuysNothing(String how) throws Exception {
    sql.run("CREATE TABLE messages AS " + messages(1, 60));
    sql.run("SET model_error_policy = 'null'; SET max_model_failure_rate = 0.1");
    sql.run(
        "CREATE MATERIALIZED VIEW recounted AS SELECT length(ai_summarize(body || label)) FROM messages JOIN labels USING (kind)");
    sql.run("UPDATE messages SET body = 'REFUSEDROW' WHERE id = 2");
    long before = rig.calls();
    sql.run(how.formatted("REFRESH MATERIALIZED VIEW recounted"));
    assertThat(rig.calls() - before).isOne();
  }

  @Test
  void groupsThatCastTextsToDatesAreKeptUntilOneIsAWordForTheTime() throws Exception {
    sql.run(
        "CREATE TABLE messages AS SELECT n % 5 AS thread, '2020-01-' || n AS day FROM generate_series(1, 20) n");
    sql.run(
        "CREATE MATERIALIZED VIEW dated AS SELECT thread, max(day::date) FROM messages WHERE day::date < '2021-01-01' GROUP BY 1");
    sql.run("REFRESH MATERIALIZED VIEW dated");
    assertThat(how("dated")).startsWith("Refresh: incremental");
    sql.run("INSERT INTO messages VALUES (9, 'today'); REFRESH MATERIALIZED VIEW dated");
    assertThat(how("dated")).startsWith("Refresh: in full");
  }

  @Test
  void aJobThatOnlyRetriesRefusedRowsCommits() throws Exception {
    sql.run(
        "CREATE TABLE messages AS SELECT n AS id, CASE WHEN n % 4 = 0 THEN 'REFUSEDROW ' ELSE 'text ' END || n AS body FROM generate_series(1, 500) n");
    sql.run("SET model_error_policy = 'null'; SET max_model_failure_rate = 0.5");
    sql.run(
        "CREATE MATERIALIZED VIEW refused AS SELECT id, ai_summarize(body) AS gist FROM messages");
    sql.run("SUBMIT JOB retry AS REFRESH MATERIALIZED VIEW refused; WAIT FOR JOB retry");
    assertThat(sql.rows("SELECT count(*), count(gist) FROM refused"))
        .containsExactly(List.of("500", "375"));
  }

  @Test
  void aGroupAsksTheSameAloneAsInAFullRefreshAfterAMerge() throws Exception {
    sql.run("CREATE TABLE messages AS " + messages(1, 200));
    sql.run(
        "CREATE MATERIALIZED VIEW threads AS SELECT thread, ai_agg(body, 'Sum up') AS a, ai_summarize(string_agg(body, ' ')) AS b FROM messages GROUP BY 1");
    sql.run("INSERT INTO messages " + messages(201, 203));
    long before = rig.calls();
    sql.run("REFRESH MATERIALIZED VIEW threads");
    assertThat(rig.calls() - before).isEqualTo(6);
    sql.run("OPTIMIZE messages; REFRESH MATERIALIZED VIEW threads WITH NO DATA");
    assertThat(how("threads")).startsWith("Refresh: in full this time");
    sql.run("REFRESH MATERIALIZED VIEW threads");
    assertThat(rig.calls() - before).isEqualTo(6);
  }

  @Test
  void aJobThatRefreshesGroupsIsResumedAfterItsTableIsVacuumed() throws Exception {
    String query = SHAPES.get(3);
    sql.run("CREATE TABLE messages AS " + messages(1, 200));
    sql.run("CREATE MATERIALIZED VIEW resumed AS " + query);
    sql.run("DELETE FROM messages WHERE id <= 20; SET max_model_calls = 5");
    sql.run("SUBMIT JOB halted AS REFRESH MATERIALIZED VIEW resumed");
    assertThatThrownBy(() -> sql.run("WAIT FOR JOB halted"))
        .hasFieldOrPropertyWithValue("SQLState", "53400");
    sql.run("VACUUM resumed RETAIN '0 hours'");
    sql.run("RESET max_model_calls; RESUME JOB halted; WAIT FOR JOB halted");
    assertThat(sql.rows("TABLE resumed")).containsExactlyInAnyOrderElementsOf(sql.rows(query));
  }

  @Test
  void otherShapesAreNotRefreshedByRows() throws Exception {
    sql.run("CREATE TABLE messages AS " + messages(1, 60));
    for (String query :
        List.of(
            "SELECT count(*) FROM messages GROUP BY thread",
            "SELECT thread, ai_agg(body, 'Sum up') FROM messages JOIN labels USING (kind) GROUP BY 1",
            "SELECT thread, count(*) FROM messages GROUP BY ROLLUP (thread)",
            "SELECT id, rank() OVER (ORDER BY id) FROM messages",
            "SELECT id, label FROM labels LEFT JOIN messages USING (kind)",
            "SELECT label FROM labels WHERE kind IN (SELECT kind FROM messages)",
            "SELECT a.id FROM messages a JOIN messages b ON a.id = b.thread",
            "SELECT id FROM messages WHERE random() * 3 > ANY (SELECT kind FROM labels)",
            "SELECT id, random() FROM messages")) {
      sql.run("CREATE MATERIALIZED VIEW other AS " + query + " WITH NO DATA");
      assertThat(how("other")).as(query).startsWith("Refresh: in full,");
      sql.run("DROP MATERIALIZED VIEW other");
    }
  }

  private String how(String view) throws SQLException {
    return sql.rows("EXPLAIN REFRESH MATERIALIZED VIEW " + view).getFirst().getFirst();
  }
}
