package dev.lanternfish.acceptance.coordinator;

import static dev.lanternfish.acceptance.coordinator.SqlAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.PGStatement;

/** Transactions that overlap, on two coordinators. No acknowledged write may go missing. */
@Timeout(180)
class ConflictsTest {
  private static final String UPSERT =
      """
      MERGE INTO %s AS t USING (VALUES (%d)) AS n (k) ON t.k = n.k
      WHEN MATCHED THEN UPDATE SET v = v + 1 WHEN NOT MATCHED THEN INSERT (k, v) VALUES (n.k, 1)""";

  @AutoClose private static final TestCluster cluster = TestCluster.start(1, 2);

  @AutoClose private final Sql first = connect(0);
  @AutoClose private final Sql second = connect(1);

  ConflictsTest() throws Exception {}

  private static Sql connect(int coordinator) throws Exception {
    return new Sql(cluster.nodes().connect(coordinator));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          TRUNCATE t                              | SELECT 1
          DROP TABLE t                            | SELECT 1
          ALTER TABLE t RENAME TO u               | SELECT 1
          ALTER TABLE t DROP v                    | SELECT 1
          ALTER TABLE t RENAME v TO w             | SELECT 1
          CREATE TABLE u AS SELECT * FROM t       | TRUNCATE t
          CREATE TABLE u AS SELECT * FROM t       | DROP TABLE t
          ALTER TABLE t ADD w int; UPDATE t SET w = v | ALTER TABLE t DROP v
          MERGE INTO t USING (VALUES (2)) n (k) ON t.k = n.k WHEN NOT MATCHED THEN INSERT VALUES (2, 0) | SELECT 1
          INSERT INTO t SELECT 2, 0 WHERE 2 NOT IN (SELECT k FROM t) | SELECT 1
          """)
  void whatMissedAnInsertDoesNotCommit(String before, String after) throws Exception {
    first.run("DROP TABLE IF EXISTS t, u; CREATE TABLE t AS SELECT 1 AS k, 10 AS v");
    first.run("BEGIN; " + before);
    second.run("INSERT INTO t VALUES (2, 20)");
    assertFails(first, after + "; COMMIT", "40001");
    first.run("ROLLBACK");
    assertThat(first.rows("SELECT k, v FROM t ORDER BY k"))
        .containsExactly(List.of("1", "10"), List.of("2", "20"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          true  | MERGE INTO u USING n ON u.k = n.k WHEN MATCHED THEN UPDATE SET v = n.v WHEN NOT MATCHED THEN INSERT VALUES (n.k, n.v)
          true  | MERGE INTO u USING n ON u.v = n.v AND n.k = u.k WHEN NOT MATCHED THEN INSERT VALUES (n.k, n.v)
          true  | INSERT INTO u SELECT * FROM n WHERE k NOT IN (SELECT k FROM u)
          true  | INSERT INTO u SELECT * FROM n WHERE NOT EXISTS (SELECT FROM u WHERE u.k = n.k)
          true  | INSERT INTO u SELECT n.* FROM n LEFT JOIN u USING (k) WHERE u.k IS NULL
          false | MERGE INTO u USING n ON u.k = n.k OR u.v = n.v WHEN NOT MATCHED THEN INSERT VALUES (n.k, n.v)
          false | MERGE INTO u USING n ON u.k % 10 = n.k WHEN NOT MATCHED THEN INSERT VALUES (n.k, n.v)
          false | INSERT INTO u SELECT * FROM n WHERE k NOT IN (SELECT k FROM u) AND v NOT IN (SELECT v FROM u)
          false | INSERT INTO u SELECT max(k) + 1, 'b' FROM u
          true  | WITH m AS (SELECT DISTINCT * FROM n WHERE NOT EXISTS (SELECT FROM u WHERE u.k = n.k)) INSERT INTO u SELECT * FROM m RETURNING k
          true  | INSERT INTO u SELECT * FROM n WHERE k NOT IN (SELECT k FROM u) UNION SELECT * FROM n WHERE NOT EXISTS (SELECT FROM u WHERE u.k = n.k)
          true  | INSERT INTO u SELECT DISTINCT ON (k) * FROM n WHERE k NOT IN (SELECT k FROM u) ORDER BY k, v
          true  | INSERT INTO u SELECT * FROM n WHERE k NOT IN (SELECT DISTINCT ON (k) k FROM u)
          false | INSERT INTO u SELECT * FROM n WHERE k NOT IN (SELECT DISTINCT ON (v) k FROM u)
          true  | INSERT INTO u SELECT 2, 'b' WHERE NOT EXISTS (SELECT FROM u WHERE k = 2)
          """)
  void anUpsertConflictsOnlyWithRowsThatMayBeItsOwn(boolean commits, String upsert)
      throws Exception {
    first.run("DROP TABLE IF EXISTS u, n; CREATE TABLE u AS SELECT 1 AS k, 'a' AS v");
    first.run("CREATE TABLE n AS SELECT 2::bigint AS k, 'b' AS v");
    first.run("BEGIN; " + upsert);
    second.run("INSERT INTO u VALUES (12, 'b')");
    if (commits) {
      first.run("COMMIT");
      assertThat(first.number("SELECT sum(k) FROM u")).isEqualTo(15);
    } else {
      assertFails(first, "COMMIT", "40001");
    }
  }

  /** The other writer adds the same key with another value of {@code v}. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "MERGE INTO w USING s ON w.k = s.k WHEN MATCHED THEN UPDATE SET v = (SELECT k FROM s other WHERE other.v = w.v) WHEN NOT MATCHED THEN INSERT VALUES (s.k, s.v)",
        "MERGE INTO w USING s ON w.k = s.k WHEN MATCHED AND w.v IN (SELECT s.v) THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (s.k, s.v)",
        "INSERT INTO w SELECT * FROM s WHERE NOT EXISTS (SELECT FROM w JOIN teams ON teams.id = w.v WHERE w.k = s.k)",
        "INSERT INTO w SELECT * FROM s WHERE k NOT IN (SELECT k FROM w LEFT JOIN teams ON w.v = s.v)",
        "WITH n AS (TABLE s) INSERT INTO w SELECT * FROM n a WHERE NOT EXISTS (SELECT FROM w, n b WHERE w.k = a.k AND w.v = b.v)",
        "INSERT INTO w SELECT k + 1, v FROM s WHERE k NOT IN (SELECT k FROM w)",
        "MERGE INTO w USING s ON true WHEN MATCHED THEN UPDATE SET v = 0 WHEN NOT MATCHED THEN INSERT VALUES (s.k, s.v)"
      })
  void anUpsertLosesToEveryRowThatItWouldHaveFound(String upsert) throws Exception {
    first.run("DROP TABLE IF EXISTS w, s, teams; CREATE TABLE w (k int NOT NULL, v int)");
    first.run("CREATE TABLE s AS SELECT 7 AS k, 1 AS v");
    first.run("CREATE TABLE teams AS SELECT generate_series(1, 2) AS id");
    first.run("BEGIN; " + upsert);
    second.run("INSERT INTO w VALUES (7, 2)");
    assertFails(first, "COMMIT", "40001");
  }

  @Test
  void aKeyThatMayNotBeNullStillTellsUpsertsApart() throws Exception {
    first.run("CREATE TABLE keyed (k int NOT NULL, v int)");
    first.run("BEGIN; " + UPSERT.formatted("keyed", 1));
    second.run(UPSERT.formatted("keyed", 2));
    first.run("COMMIT");
    assertThat(first.number("SELECT sum(k) FROM keyed")).isEqualTo(3);
  }

  @Test
  void changesOfRowsAndANewColumnAllCommit() throws Exception {
    first.run("CREATE TABLE widened AS SELECT 1 AS k");
    first.run("BEGIN; UPDATE widened SET k = 2; INSERT INTO widened SELECT 3");
    second.run("ALTER TABLE widened ADD note text; INSERT INTO widened VALUES (4, 'x')");
    first.run("COMMIT");
    first.run("BEGIN; ALTER TABLE widened ADD more text");
    second.run("INSERT INTO widened VALUES (5, 'y')");
    first.run("COMMIT");
    assertThat(first.rows("SELECT string_agg(concat(k, note, more), ' ' ORDER BY k) FROM widened"))
        .containsExactly(List.of("2 3 4x 5y"));

    first.run("BEGIN; INSERT INTO widened SELECT 6");
    second.run("ALTER TABLE widened ADD filled int NOT NULL DEFAULT 0");
    assertFails(first, "COMMIT", "40001");
  }

  @ParameterizedTest
  @ValueSource(strings = {"simple", "extended"})
  void outsideBeginEveryChangeCommitsOnce(String protocol) throws Exception {
    String table = "busy_" + protocol;
    first.run("CREATE TABLE " + table + " AS SELECT 0 AS k, 0 AS v");
    String password = cluster.nodes().clientEnvironment(0).get("PGPASSWORD");
    List<Callable<Boolean>> sessions = new ArrayList<>();
    for (int i = 0; i < 6; i++) {
      String url = cluster.nodes().jdbcUrl(i % 2);
      var options = new Properties();
      options.putAll(Map.of("user", "admin", "password", password, "preferQueryMode", protocol));
      sessions.add(
          () -> {
            try (var sql = new Sql(DriverManager.getConnection(url, options))) {
              for (int key = 1; key <= 3; key++) {
                sql.run(UPSERT.formatted(table, key));
                sql.run(
                    "UPDATE # SET v = v + 1 WHERE k = 0; UPDATE # SET v = v + 1 WHERE k = 0"
                        .replace("#", table));
              }
            }
            return true;
          });
    }
    runAll(sessions);

    assertThat(contents("SELECT k, v FROM " + table))
        .isEqualTo(Map.of(0, List.of(36), 1, List.of(6), 2, List.of(6), 3, List.of(6)));
  }

  @Test
  void aPreparedStatementNeverPutsValuesUnderOtherNames() throws Exception {
    first.run("CREATE TABLE swapped AS SELECT 1 AS id, 100 AS refund");
    try (PreparedStatement select = first.connection().prepareStatement("SELECT * FROM swapped")) {
      select.unwrap(PGStatement.class).setPrepareThreshold(1);
      select.executeQuery().close();
      second.run("DROP TABLE swapped; CREATE TABLE swapped AS SELECT 100 AS refund, 1 AS id");
      first.run("BEGIN");
      assertThatThrownBy(select::executeQuery).hasFieldOrPropertyWithValue("SQLState", "0A000");
    }
  }

  @Test
  void aSessionThatLosesItsTemporaryTableEndsBeforeItFindsThePermanentOne() throws Exception {
    first.run("CREATE TABLE scratch AS SELECT 1; CREATE TEMPORARY TABLE scratch AS SELECT 2");
    int processId = first.connection().unwrap(PGConnection.class).getBackendPID();
    second.run("DROP TABLE pg_temp_" + processId + ".scratch");
    assertFails(first, "DELETE FROM scratch", "57P01");
    assertThat(second.number("SELECT * FROM scratch")).isEqualTo(1);
  }

  /** The lanes share only the catalog, so their commits also race for its next entry. */
  @Test
  void randomTransactionsLoseNothing() throws Exception {
    long seed = Long.getLong("seed", 1);
    List<Meetings.Meeting> meetings = Meetings.all(new Random(seed));
    List<Callable<Boolean>> lanes = new ArrayList<>();
    for (var share : Lists.partition(meetings, Math.ceilDiv(meetings.size(), 3))) {
      String schema = "lane_" + lanes.size();
      lanes.add(
          () -> {
            try (Sql slow = connect(0);
                Sql quick = connect(1)) {
              new Meetings(slow, quick, schema).hold(share);
            }
            return true;
          });
    }
    runAll(lanes);
  }

  private static void runAll(List<Callable<Boolean>> tasks) throws Exception {
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Boolean> task : threads.invokeAll(tasks)) {
        task.get();
      }
    }
  }

  /** The values of each key, of which there should be one. */
  private Map<Integer, List<Integer>> contents(String query) throws SQLException {
    return first.rows(query).stream()
        .collect(
            Collectors.groupingBy(
                row -> Integer.valueOf(row.get(0)),
                Collectors.mapping(row -> Integer.valueOf(row.get(1)), Collectors.toList())));
  }
}
