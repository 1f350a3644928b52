package dev.lanternfish.acceptance.coordinator;

import static dev.lanternfish.acceptance.coordinator.SqlAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Random;
import java.util.TreeMap;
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
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Boolean> session : threads.invokeAll(sessions)) {
        session.get();
      }
    }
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

  /** What a transaction runs, and what it adds to each key's value if it commits. */
  private record Plan(Deque<String> statements, Map<Integer, Integer> adds) {}

  /** Nothing waits for a lock, so one thread can interleave the sessions as the seed says. */
  @ParameterizedTest
  @ValueSource(longs = 1)
  void randomTransactionsLoseNothing(long seed) throws Exception {
    var random = new Random(seed);
    String schema = "random_" + seed;
    List<Sql> sessions = List.of(first, second);
    first.run("CREATE SCHEMA " + schema);
    for (Sql session : sessions) {
      session.run("SET search_path = " + schema);
    }
    first.run(
        "CREATE TABLE t AS SELECT 0 AS k, 0 AS v; CREATE TABLE archive (k int, v int); CREATE TABLE inbox (k int, v int)");
    Map<Integer, Integer> expected = new TreeMap<>(Map.of(0, 0));
    Map<Sql, Plan> open = new HashMap<>();
    Multiset<String> outcomes = HashMultiset.create();
    int turn = 0;
    for (int step = 0; step < 350; step++) {
      // Runs of steps, so that long transactions sometimes get through.
      turn = random.nextInt(4) == 0 ? 1 - turn : turn;
      Sql session = sessions.get(turn);
      int unique = 1000 + step;
      Plan plan = open.computeIfAbsent(session, _ -> plan(random, unique));
      try {
        session.run(plan.statements().remove());
        if (plan.statements().isEmpty()) {
          open.remove(session).adds().forEach((key, add) -> expected.merge(key, add, Integer::sum));
          outcomes.add("committed");
        }
      } catch (SQLException e) {
        assertThat(e.getSQLState()).as("step %d: %s", step, e).isEqualTo("40001");
        session.run("ROLLBACK");
        open.remove(session);
        outcomes.add("conflicted");
      }
    }
    first.run("ROLLBACK");
    assertThat(contents("SELECT k, v FROM t UNION ALL TABLE inbox UNION ALL TABLE archive"))
        .isEqualTo(Maps.transformValues(expected, List::of));
    assertThat(outcomes.count("committed")).isGreaterThan(30);
    assertThat(outcomes.count("conflicted")).isGreaterThan(5);
  }

  private static Plan plan(Random random, int unique) {
    int key = 1 + unique / 25;
    Plan body =
        switch (random.nextInt(13)) {
          case 0, 1 -> plan("INSERT INTO t (k, v) VALUES (#, 7)", Map.of(unique, 7));
          case 2 -> plan("INSERT INTO inbox VALUES (#, 7)", Map.of(unique, 7));
          case 3 -> plan("UPDATE t SET v = v + 1 WHERE k = 0", Map.of(0, 1));
          case 4, 5 -> plan(UPSERT.formatted("t", key), Map.of(key, 1));
          case 6 ->
              plan(
                  "INSERT INTO t (k, v) SELECT %d, 0 WHERE %<d NOT IN (SELECT k FROM t)"
                      .formatted(key),
                  Map.of(key, 0));
          case 7 ->
              plan(
                  "INSERT INTO inbox SELECT #, 7; SAVEPOINT a; DELETE FROM inbox; ROLLBACK TO a",
                  Map.of(unique, 7));
          case 8 -> plan("INSERT INTO archive TABLE inbox; TRUNCATE inbox", Map.of());
          case 9 ->
              plan(
                  "ALTER TABLE t RENAME TO t#; CREATE TABLE t AS TABLE t#; DROP TABLE t#",
                  Map.of());
          case 10 ->
              plan(
                  "CREATE TABLE t# AS TABLE t; DROP TABLE t; ALTER TABLE t# RENAME TO t", Map.of());
          case 11 ->
              plan(
                  "ALTER TABLE t ADD w int; UPDATE t SET w = v; ALTER TABLE t DROP v; ALTER TABLE t RENAME w TO v",
                  Map.of());
          default -> plan("OPTIMIZE t", Map.of());
        };
    Deque<String> statements = new ArrayDeque<>();
    statements.add(random.nextBoolean() ? "BEGIN" : "BEGIN ISOLATION LEVEL REPEATABLE READ");
    body.statements().forEach(each -> statements.add(each.replace("#", String.valueOf(unique))));
    statements.add("COMMIT");
    return new Plan(statements, body.adds());
  }

  private static Plan plan(String script, Map<Integer, Integer> adds) {
    return new Plan(new ArrayDeque<>(Splitter.on(';').splitToList(script)), adds);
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
