package dev.lanternfish.acceptance.coordinator;

import static dev.lanternfish.acceptance.coordinator.SqlAssertions.assertFails;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.acceptance.execution.Rig;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.cli.local.LocalNode;
import dev.lanternfish.cluster.Member.Role;
import dev.lanternfish.knownbugs.KnownBug;
import dev.lanternfish.store.DirectoryStore;
import dev.lanternfish.store.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What {@code VACUUM ... RETAIN} erases, and what it must leave. */
@Timeout(120)
class VacuumTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  @AutoClose private static final TestCluster cluster = TestCluster.start(1, 2).withModels(1000);

  private final int leader = leader();
  @AutoClose private final Sql sql = new Sql(cluster.nodes().connect(leader));

  VacuumTest() throws Exception {}

  private static int leader() throws Exception {
    try (Sql any = cluster.connect()) {
      String first = cluster.nodes().nodes(Role.COORDINATOR).getFirst().name();
      List<List<String>> leaders =
          await()
              .atMost(PATIENCE)
              .until(
                  () -> any.rows("SELECT name FROM system.nodes WHERE keeper"),
                  rows -> !rows.isEmpty());
      return leaders.getFirst().contains(first) ? 0 : 1;
    }
  }

  private String now() throws SQLException {
    return Sql.literal(sql.rows("SELECT clock_timestamp()").getFirst().getFirst());
  }

  /** Returns its warning, or an empty text. */
  private String vacuum(String table) throws SQLException {
    try (Statement statement = sql.connection().createStatement()) {
      statement.execute("VACUUM " + table + " RETAIN '0 hours'");
      return statement.getWarnings() == null ? "" : statement.getWarnings().getMessage();
    }
  }

  /** A coordinator's own short transactions may hold back a first try. */
  private void erasePastOf(String table) {
    await().atMost(PATIENCE).until(() -> vacuum(table).isEmpty());
  }

  /** Each update marks a row of a file that the VACUUM is writing again. */
  @Test
  void itEndsBesideUpdatesThatNeverPauseAndLosesNoneOfThem() throws Exception {
    sql.run(
        "CREATE TABLE busy WITH (auto_optimize = 'off') AS SELECT n AS id, 0 AS seen, md5(n::text) AS body FROM generate_series(1, 300000) n");
    sql.run("CREATE TABLE twin WITH (auto_optimize = 'off') AS TABLE busy");
    var updates = new AtomicInteger();
    var done = new AtomicBoolean();
    var updater =
        new FutureTask<>(
            () -> {
              try (Sql other = new Sql(cluster.nodes().connect(1 - leader))) {
                while (!done.get()) {
                  for (String table : List.of("busy", "twin")) {
                    other.run(
                        "UPDATE %s SET seen = seen + 1 WHERE id = %d"
                            .formatted(table, 1 + updates.get()));
                  }
                  updates.incrementAndGet();
                }
                return true;
              }
            });
    Thread.ofPlatform().start(updater);
    try {
      for (String upkeep :
          List.of("VACUUM busy RETAIN '0 hours'", "OPTIMIZE busy; OPTIMIZE twin")) {
        int before = updates.get();
        await().atMost(PATIENCE).until(() -> updates.get() > before + 1 || updater.isDone());
        sql.run(upkeep);
      }
    } finally {
      done.set(true);
    }

    assertThat(updater.get()).isTrue();
    assertThat(sql.rows("SELECT count(*), sum(seen) FROM busy"))
        .containsExactly(List.of("300000", updates.toString()));
  }

  @Test
  void itErasesThePastOfTheTableThatHadTheNameWhenItRan() throws Exception {
    sql.run("CREATE TABLE live AS SELECT 1 AS id; CREATE TABLE staged AS SELECT 2 AS id");
    sql.run("CREATE TABLE bystander (id int)");
    String before = now();
    sql.run("TRUNCATE live; TRUNCATE staged");

    sql.run(
        """
        BEGIN; VACUUM live RETAIN '0 hours';
        ALTER TABLE live RENAME TO former; ALTER TABLE staged RENAME TO live; COMMIT""");
    erasePastOf("bystander");

    assertThat(sql.number("SELECT id FROM live FOR SYSTEM_TIME AS OF " + before)).isEqualTo(2);
    assertFails(sql, "SELECT id FROM former FOR SYSTEM_TIME AS OF " + before, "22023");
  }

  @Test
  void aSessionThatWaitsForAJobHoldsBackNoOtherTable() throws Exception {
    sql.run("CREATE TABLE visitors AS SELECT 1 AS id");
    cluster.gateway().configure(Map.of("stalled", true));
    try (Sql waiter = cluster.connect()) {
      waiter.run("SUBMIT JOB slow AS CREATE TABLE digest AS SELECT ai_summarize('slow') AS a");
      var waiting = SqlAssertions.inBackground(waiter, "WAIT FOR JOB slow");
      await()
          .atMost(PATIENCE)
          .until(
              () ->
                  sql.number(
                          "SELECT count(*) FROM system.queries WHERE sql LIKE 'WAIT FOR JOB slow%'")
                      > 0);
      sql.run("DELETE FROM visitors");

      erasePastOf("visitors");

      cluster.gateway().configure(Map.of("stalled", false));
      assertThat(waiting.join()).isNull();
    } finally {
      cluster.gateway().configure(Map.of("stalled", false));
    }
    assertThat(sql.rows("TABLE digest")).hasSize(1);
  }

  @Test
  void noFileHasAValueThatWasUpdatedAndThenErased() throws Exception {
    sql.run("CREATE TABLE people (id int, secret text); INSERT INTO people VALUES (1, 'kept')");
    sql.run("INSERT INTO people VALUES (11, 'zz-' || 'erase-me')");
    sql.run("UPDATE people SET id = 12 WHERE id = 11");
    sql.run("DELETE FROM people WHERE id = 12 RETURNING *");
    assertThat(filesWith("zz-erase-me")).isNotEmpty();

    erasePastOf("people");

    assertThat(filesWith("zz-erase-me")).isEmpty();
    assertThat(sql.rows("SELECT secret FROM people")).containsExactly(List.of("kept"));
  }

  @Test
  @KnownBug(value = "Z6942", failure = "files with the erased value. Expecting empty but was")
  void noFileOfAnInsertThatWasRolledBackHasAnErasedValue() throws Exception {
    sql.run("CREATE TABLE members AS SELECT 1 AS id, 'zz-' || 'undone' AS secret");
    sql.run("CREATE TABLE alumni (LIKE members)");
    sql.run("BEGIN; INSERT INTO alumni TABLE members");
    sql.run("ROLLBACK");
    sql.run("DELETE FROM members");

    erasePastOf("members");

    assertThat(filesWith("zz-undone")).as("files with the erased value").isEmpty();
  }

  /** A Parquet file has its least and greatest values in its footer, uncompressed. */
  private static List<Path> filesWith(String text) throws IOException {
    List<Path> found = new ArrayList<>();
    Path root = cluster.dir().resolve("store");
    try (ObjectStore store = new DirectoryStore(root)) {
      for (ObjectStore.Listed each : store.list("tables/")) {
        Path file = root.resolve(each.key());
        if (each.key().endsWith(".parquet") && Files.readString(file, ISO_8859_1).contains(text)) {
          found.add(file);
        }
      }
    }
    return found;
  }

  @Test
  void aHeldCursorKeepsItsFilesUntilItIsClosed() throws Exception {
    sql.run("CREATE TABLE browsed AS SELECT generate_series(1, 10) AS id");
    String before = now();
    try (Sql reader = cluster.connect()) {
      reader.run("DECLARE pages CURSOR WITH HOLD FOR SELECT id FROM browsed");
      sql.run("TRUNCATE browsed");

      String warning = vacuum("browsed");

      assertThat(sql.rows("SELECT id FROM browsed FOR SYSTEM_TIME AS OF " + before)).hasSize(10);
      assertThat(warning).contains("cursor");
      assertThat(reader.rows("FETCH 3 FROM pages")).hasSize(3);
      reader.run("CLOSE pages");
      erasePastOf("browsed");
    }
    assertFails(sql, "SELECT id FROM browsed FOR SYSTEM_TIME AS OF " + before, "22023");
  }

  @Test
  void aLostCoordinatorKeepsItsFilesUntilItIsKnownToHaveEnded() throws Exception {
    sql.run("CREATE TABLE frozen AS SELECT generate_series(1, 100000) AS id");
    LocalNode node = cluster.nodes().nodes(Role.COORDINATOR).get(1 - leader);
    try (Sql reader = new Sql(cluster.nodes().connect(1 - leader))) {
      reader.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM pg_namespace");
      Rig.signal("STOP", node);
      String warning;
      try {
        awaitCoordinators(1);
        sql.run("TRUNCATE frozen");
        warning = vacuum("frozen");
      } finally {
        Rig.signal("CONT", node);
      }
      awaitCoordinators(2);
      await()
          .atMost(PATIENCE)
          .ignoreExceptions()
          .until(
              () -> {
                cluster.nodes().connect(1 - leader).close();
                return true;
              });
      assertThat(reader.number("SELECT max(id) FROM frozen")).isEqualTo(100_000);
      assertThat(warning).contains("does not answer");

      node.kill();
      erasePastOf("frozen");
    } finally {
      cluster.nodes().up();
    }
  }

  private void awaitCoordinators(int count) {
    await()
        .atMost(PATIENCE)
        .ignoreExceptions()
        .until(
            () ->
                sql.number("SELECT count(*) FROM system.nodes WHERE role = 'coordinator'")
                    == count);
  }

  @Test
  void itErasesTheListsOfAViewsPiecesWithTheirFiles() throws Exception {
    sql.run("CREATE TABLE customers AS SELECT generate_series(1, 9) AS id");
    for (String view : List.of("erased", "untouched")) {
      // With a WITH query, it is refreshed in pieces.
      sql.run(
          "CREATE MATERIALIZED VIEW %s AS WITH c AS (TABLE customers) SELECT id, ai_complete('c' || id) FROM c"
              .formatted(view));
    }
    sql.run("DELETE FROM customers WHERE id = 9");
    sql.run("REFRESH MATERIALIZED VIEW erased; REFRESH MATERIALIZED VIEW untouched");
    var store = new DirectoryStore(cluster.dir().resolve("store"));
    assertThat(store.list("views/")).hasSize(4);

    erasePastOf("erased");

    // A list has the least and the greatest value of each column of its files.
    assertThat(store.list("views/")).hasSize(3);
    assertThat(sql.rows("EXPLAIN REFRESH MATERIALIZED VIEW erased").getFirst().getFirst())
        .startsWith("Refresh: incremental");
  }
}
