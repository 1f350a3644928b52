package dev.lanternfish.acceptance.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.store.DirectoryStore;
import dev.lanternfish.store.ObjectStore;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a cluster does over days: collection, expiry, midnight, and reading the past. */
@Timeout(180)
class LongRunTest {
  @AutoClose private static TestCluster cluster;
  private static JumpingClock clock;
  private static ObjectStore store;
  @AutoClose private Sql sql;
  @AutoClose private Sql other;

  @BeforeAll
  static void start(@TempDir Path directory) throws Exception {
    clock = new JumpingClock(directory);
    cluster = TestCluster.start(1, 2, shape -> shape, clock.environment()).withModels(500);
    store = new DirectoryStore(cluster.dir().resolve("store"));
    try (Sql sql = cluster.connect()) {
      // The audit trail would add files of its own.
      sql.run("ALTER SYSTEM SET audit_retention = 0");
    }
  }

  @BeforeEach
  void connect() throws Exception {
    sql = cluster.connect();
    other = new Sql(cluster.nodes().connect(1));
    sql.run("SET model_hedging = off; CREATE TABLE IF NOT EXISTS idle (n int)");
  }

  private static List<String> dataFiles() {
    return store.list("tables/").stream()
        .map(ObjectStore.Listed::key)
        .filter(key -> key.endsWith(".parquet"))
        .toList();
  }

  private List<String> filesMadeBy(String statement) throws SQLException {
    List<String> before = dataFiles();
    sql.run(statement);
    List<String> made = dataFiles().stream().filter(key -> !before.contains(key)).toList();
    assertThat(made).isNotEmpty();
    return made;
  }

  /** Runs the half-hourly collection now. */
  private void collect() throws SQLException {
    sql.run("VACUUM idle RETAIN '24 hours'");
  }

  private String now() throws SQLException {
    return Sql.literal(sql.rows("SELECT clock_timestamp()").getFirst().getFirst());
  }

  private static void assertFails(Sql session, String statement, String state) {
    assertThatThrownBy(() -> session.run(statement))
        .as(statement)
        .hasFieldOrPropertyWithValue("SQLState", state);
  }

  @Test
  void collectionTakesOnlyGarbageAndAForgottenJobStillResumes() throws Exception {
    List<String> source = filesMadeBy("CREATE TABLE source AS SELECT generate_series(1, 30) AS id");
    List<String> dropped = filesMadeBy("CREATE TABLE dropped AS SELECT 1 AS n");
    sql.run("SET max_model_calls = 10");
    sql.run(
        "SUBMIT JOB forgotten AS CREATE TABLE late AS SELECT id, ai_summarize('late ' || id) AS s FROM source");
    assertFails(sql, "WAIT FOR JOB forgotten", "53400");
    sql.run("RESET max_model_calls; DROP TABLE source, dropped; CREATE TABLE unchanged (n int)");
    List<String> rolledBack =
        filesMadeBy("BEGIN; INSERT INTO unchanged SELECT n FROM generate_series(1, 9) n; ROLLBACK");
    String foreign = "tables/orders/data/00000-0-orders.parquet";
    store.put(foreign, new byte[1]);
    String yesterday = now();
    collect();
    assertThat(dataFiles()).containsAll(dropped).containsAll(rolledBack);

    clock.jump(Duration.ofDays(2), sql);
    collect();

    assertThat(dataFiles())
        .containsAll(source)
        .contains(foreign)
        .doesNotContainAnyElementsOf(dropped)
        .doesNotContainAnyElementsOf(rolledBack);
    assertFails(sql, "SELECT * FROM idle FOR SYSTEM_TIME AS OF " + yesterday, "22023");
    other.run("RESET max_model_calls; RESUME JOB forgotten; WAIT FOR JOB forgotten");
    assertThat(sql.number("SELECT count(s) FROM late")).isEqualTo(30);

    clock.jump(Duration.ofDays(2), sql);
    collect();
    assertThat(dataFiles()).doesNotContainAnyElementsOf(source);
    assertThat(other.number("SELECT sum(id) FROM late")).isEqualTo(465);
  }

  @Test
  void aMistakenDeleteIsUndoneAndAMeantOneMadeFinal() throws Exception {
    String tooEarly = now();
    List<String> files =
        filesMadeBy("CREATE TABLE people AS SELECT generate_series(1, 10) AS id, 'x' AS gone");
    String before = now();
    sql.run("DELETE FROM people WHERE id > 2; ALTER TABLE people DROP gone");
    sql.run("ALTER TABLE people RENAME TO customers; CREATE VIEW named AS SELECT * FROM customers");
    String past = "customers FOR SYSTEM_TIME AS OF " + before;

    assertThat(other.rows("SELECT count(*), max(c.gone) FROM " + past + " c"))
        .containsExactly(List.of("10", "x"));
    assertThat(other.number("SELECT count(*) FROM customers FOR SYSTEM_TIME AS OF now()"))
        .isEqualTo(2);
    other.run("INSERT INTO customers SELECT id FROM " + past + " WHERE id BETWEEN 3 AND 9");
    assertFails(sql, "SELECT * FROM customers FOR SYSTEM_TIME AS OF " + tooEarly, "22023");
    assertFails(sql, "SELECT * FROM customers FOR SYSTEM_TIME AS OF '-infinity'", "22023");
    assertFails(sql, "SELECT * FROM customers FOR SYSTEM_TIME AS OF NULL", "22004");
    assertFails(sql, "SELECT * FROM named FOR SYSTEM_TIME AS OF now()", "42809");
    assertFails(sql, "CREATE VIEW old AS SELECT * FROM " + past, "0A000");
    assertFails(sql, "VACUUM customers RETAIN '7 days'", "22023");
    sql.run("CREATE USER stranger PASSWORD 'p'");
    try (Sql stranger =
        new Sql(DriverManager.getConnection(cluster.nodes().jdbcUrl(0), "stranger", "p"))) {
      assertFails(stranger, "SELECT * FROM " + past, "42501");
      assertFails(stranger, "VACUUM customers RETAIN '0 hours'", "42501");
    }

    other.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM " + past);
    sql.run("VACUUM customers RETAIN '0 hours'");
    assertThat(dataFiles()).containsAll(files);
    other.run("COMMIT");
    collect();

    assertThat(dataFiles()).doesNotContainAnyElementsOf(files);
    assertFails(sql, "SELECT * FROM " + past, "22023");
    assertThat(other.number("SELECT sum(id) FROM customers")).isEqualTo(45);
  }

  @Test
  void aClockSteppedBackFailsNoWrite() throws Exception {
    sql.run(
        "CREATE TABLE steps AS SELECT 1 AS n; COMMIT; BEGIN; INSERT INTO steps SELECT generate_series(2, 2)");
    other.run("INSERT INTO steps VALUES (4)");

    clock.jump(Duration.ofMinutes(-10), sql);
    sql.run("ALTER TABLE steps ADD note text; INSERT INTO steps VALUES (8); COMMIT");
    other.run("DELETE FROM steps WHERE n = 1");

    assertThat(sql.number("SELECT sum(n) FROM steps")).isEqualTo(14);
    clock.jump(Duration.ofMinutes(10), sql);
  }

  @Test
  void midnightRenewsADailyLimitAndAnswersExpire() throws Exception {
    Duration toEvening =
        Duration.between(
            clock.now(), clock.now().truncatedTo(ChronoUnit.DAYS).plus(Duration.ofHours(47)));
    clock.jump(toEvening, sql);
    sql.run("CREATE USER ana PASSWORD 'p'; GRANT USAGE ON MODEL small TO ana");
    sql.run("ALTER USER ana SET daily_model_cost = 0.002");
    String kept = "SELECT ai_summarize('[tag:kept] text')";
    sql.run(kept);
    try (Sql ana = new Sql(DriverManager.getConnection(cluster.nodes().jdbcUrl(1), "ana", "p"))) {
      assertFails(
          ana, "SELECT count(ai_summarize('day ' || n)) FROM generate_series(1, 9000) n", "53400");
      String more = "SELECT count(ai_summarize('night ' || n)) FROM generate_series(1, 60) n";
      assertFails(ana, more, "53400");

      clock.jump(Duration.ofHours(2), ana);

      assertThat(ana.number(more)).isEqualTo(60);
    }
    sql.run(kept);
    assertThat(cluster.gateway().stats().tag("kept").answered).isEqualTo(1);

    clock.jump(Duration.ofDays(31), sql);

    sql.run(kept);
    assertThat(cluster.gateway().stats().tag("kept").answered).isEqualTo(2);
  }
}
