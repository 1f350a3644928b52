package dev.lanternfish.acceptance.job;

import static dev.lanternfish.acceptance.coordinator.SqlAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Quarantined files, FORGET FILES and dated exports. In the statements, @ stands for the call. */
@Timeout(180)
class PipelineFilesTest {
  @AutoClose private static final Receiver receiver = new Receiver();

  @AutoClose
  private static final TestCluster cluster =
      TestCluster.start(1, 1, shape -> shape, Map.of("ONCALL_WEBHOOK", receiver.url()))
          .withModels(1000);

  @AutoClose private final Sql sql = cluster.connect();
  private final Path drop = Files.createTempDirectory(cluster.dir(), "drop");

  PipelineFilesTest() throws Exception {
    cluster.gateway().configure(Map.of("stalled", false));
    sql.run("CREATE NOTIFIER IF NOT EXISTS oncall WITH (url_env = 'ONCALL_WEBHOOK')");
    sql.run("DROP TABLE IF EXISTS t; CREATE TABLE t (id int, body text)");
  }

  private String load(String statement) {
    return statement.replace(
        "@", "read_json('" + drop + "/*.json', only_new => true, on_error => 'quarantine')");
  }

  private void arrive(String name, String content) throws IOException {
    Files.writeString(drop.resolve(name + ".json"), content);
  }

  private String one(String query) throws SQLException {
    return String.valueOf(sql.rows(query).getFirst().getFirst());
  }

  private String ids() throws SQLException {
    return one("SELECT coalesce(string_agg(id::text, ' ' ORDER BY id), '') FROM t");
  }

  private List<String> files() throws SQLException {
    return sql
        .rows(
            "SELECT concat_ws(' ', path, state, error_code, (loaded_at > now() - interval '1 hour')::text) FROM system.loaded_files WHERE table_name = 't' ORDER BY 1")
        .stream()
        .map(row -> String.valueOf(row.getFirst()).replace(drop + "/", ""))
        .toList();
  }

  private String warningOf(String statement) throws SQLException {
    try (Statement running = sql.connection().createStatement()) {
      running.execute(statement);
      return running.getWarnings() == null ? "" : running.getWarnings().getMessage();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t SELECT * FROM @",
        "INSERT INTO t (id) SELECT key FROM (SELECT id AS key, absent FROM @) n",
        "MERGE INTO t USING @ n ON t.id = n.id WHEN NOT MATCHED THEN INSERT (id) VALUES (n.id)"
      })
  void aMalformedFileWaitsUntilItIsMended(String statement) throws Exception {
    String row = statement.contains("absent") ? "{\"id\": %d, \"absent\": 0}" : "{\"id\": %d}";
    arrive("a", row.formatted(1) + "{\"id\": \"private");
    sql.run("EXPLAIN " + load(statement));
    assertThat(files()).isEmpty();
    assertThat(warningOf(load(statement))).contains("1 file was quarantined", "a.json");
    assertThat(one("SELECT error FROM system.loaded_files"))
        .contains("line 1")
        .doesNotContain("private");

    arrive("b", row.formatted(2));
    assertThat(warningOf(load(statement))).isEmpty();
    assertThat(files()).containsExactly("a.json quarantined 22P04 true", "b.json loaded true");
    assertThat(ids()).isEqualTo("2");

    arrive("a", row.formatted(1));
    sql.run(load(statement));
    assertThat(files()).containsExactly("a.json loaded true", "b.json loaded true");
    assertThat(ids()).isEqualTo("1 2");
  }

  @Test
  void aLoadThatFailsRecordsNothing() throws Exception {
    arrive("a", "{");
    assertFails(sql, load("CREATE TABLE u AS SELECT * FROM @"), "58P01")
        .hasMessageContaining("a.json\", line 1");
    arrive("b", "{\"id\": 0}");
    assertFails(sql, load("INSERT INTO t SELECT 1 / id FROM @"), "22012");
    assertFails(sql, "SELECT * FROM read_json('" + drop + "', on_error => 'quarantine')", "22023");
    assertThat(files()).isEmpty();
  }

  @Test
  void aRunTellsOfItsQuarantineOnceAndThePipelineGoesOn() throws Exception {
    sql.run(
        load(
            "SUBMIT JOB load "
                + PipelinesTest.NEVER
                + " NOTIFY oncall AS INSERT INTO t SELECT * FROM @"));
    sql.run("SUBMIT JOB copy AFTER load AS COPY t TO '" + drop + "/t.csv'");
    arrive("a", "{");
    arrive("b", "{\"id\": 2}");
    receiver.status = 503;
    sql.run("RUN JOB load");
    assertThat(warningOf("WAIT FOR JOB load")).contains("1 file was quarantined");
    sql.run("WAIT FOR JOB copy");
    assertThat(drop.resolve("t.csv")).hasContent("2,");
    sql.run("RUN JOB load");
    sql.run("WAIT FOR JOB copy");
    assertThat(one("SELECT unsent FROM system.notifiers")).isEqualTo("1");
    receiver.status = 200;
    await()
        .atMost(Duration.ofMinutes(2))
        .until(() -> receiver.taken("load").equals(List.of("quarantined 22P04")));
  }

  @Test
  void forgettingIsTransactionalAndWaitsForNoJob() throws Exception {
    String forget = "FORGET FILES '" + drop + "/a*' FOR TABLE t";
    String insert = load("INSERT INTO t SELECT * FROM @");
    arrive("a", "{\"id\": 1}");
    arrive("b", "{\"id\": 2}");
    sql.run(insert);
    sql.run("BEGIN; " + forget);
    assertThat(files()).containsExactly("b.json loaded true");
    sql.run("ROLLBACK; " + insert);
    assertThat(ids()).isEqualTo("1 2");
    sql.run("BEGIN; %s; UPDATE t SET id = -1 WHERE id = 1; %s; COMMIT".formatted(forget, insert));
    sql.run(insert);
    assertThat(ids()).isEqualTo("-1 1 2");
    assertFails(sql, "BEGIN READ ONLY; " + forget, "25006");
    sql.run("ROLLBACK");

    arrive("c", "{\"id\": 3}");
    cluster.gateway().configure(Map.of("stalled", true));
    try (Sql early = cluster.connect()) {
      early.run("BEGIN; " + forget);
      sql.run(load("SUBMIT JOB slow AS INSERT INTO t SELECT id, ai_summarize('n' || id) FROM @"));
      assertFails(early, "COMMIT", "55006");
    }
    sql.run("CANCEL JOB slow");
    assertFails(sql, forget, "55006");
    sql.run("CREATE SCHEMA other; CREATE TABLE other.t (id int)");
    sql.run(forget.replace("TABLE t", "TABLE other.t"));
    cluster.gateway().configure(Map.of("stalled", false));
    sql.run("RESUME JOB slow");
    sql.run("WAIT FOR JOB slow");
    sql.run(forget);
    assertThat(files()).containsExactly("b.json loaded true", "c.json loaded true");
    assertThat(ids()).isEqualTo("-1 1 2 3");

    sql.run("CREATE USER ann PASSWORD 'long enough'; GRANT SELECT ON t TO ann");
    try (var ann =
        new Sql(DriverManager.getConnection(cluster.nodes().jdbcUrl(0), "ann", "long enough"))) {
      assertThat(ann.rows("SELECT * FROM system.loaded_files")).isEmpty();
    }
  }

  /** Another session's load comes between the two statements, whichever is first. */
  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void loadingFilesAfreshLosesAndDoublesNoRow(boolean deletesFirst, boolean anyIsLoaded)
      throws Exception {
    String insert = load("INSERT INTO t SELECT * FROM @");
    List<String> steps = List.of("DELETE FROM t", "FORGET FILES '" + drop + "/*' FOR TABLE t");
    arrive("a", "{\"id\": 1}");
    if (anyIsLoaded) {
      sql.run(insert);
    }
    try (Sql other = cluster.connect()) {
      other.run("BEGIN; " + steps.get(deletesFirst ? 0 : 1));
      arrive("b", "{\"id\": 2}");
      sql.run(insert);
      assertFails(other, steps.get(deletesFirst ? 1 : 0) + "; COMMIT", "40001");
      other.run("ROLLBACK");

      other.run("BEGIN; " + steps.get(deletesFirst ? 0 : 1));
      sql.run("INSERT INTO t VALUES (0)");
      other.run(steps.get(deletesFirst ? 1 : 0) + "; COMMIT");
    }
    sql.run("DELETE FROM t WHERE id = 0");
    sql.run(insert);
    assertThat(ids()).isEqualTo("1 2");
  }

  @Test
  void theManualsLoadOfABacklogPassesADayThatGivesNoRow() throws Exception {
    Path page = Path.of(System.getProperty("lanternfish.home"), "docs/guide/loading-files.md");
    String where =
        Files.readString(page)
            .replaceFirst("(?s).*\\| a backlog[^`]*`(.*?)`.*", "$1")
            .replace("/data/drop/orders", drop.toString())
            .replace("target", "t");
    for (int day = 1; day <= 3; day++) {
      Files.createDirectory(drop.resolve("day=2027-01-0" + day));
      arrive("day=2027-01-0" + day + "/a", "{\"id\": " + day + "}");
    }
    sql.run("CREATE SCHEMA trial");
    sql.run(
        "CREATE TABLE trial.t AS SELECT id FROM read_json('%s/**', only_new => true)"
            .formatted(drop));
    for (String loaded : List.of("1", "1", "1 3", "1 3")) {
      sql.run(
          "INSERT INTO t SELECT id FROM read_json('%s/**', only_new => true) %s AND id <> 2"
              .formatted(drop, where));
      assertThat(ids()).isEqualTo(loaded);
    }
    sql.run("DROP SCHEMA trial CASCADE");
  }

  @Test
  void anExportIsNamedByItsRunsTimeEvenWhenResumed() throws Exception {
    String stamp = "to_char(now(), 'YYYY-MM-DD\"_\"HH24MISS')";
    sql.run("SET TimeZone = 'Pacific/Kiritimati'");
    sql.run("COPY (SELECT %s) TO '%s/{date}_{time}.csv'".formatted(stamp, drop));
    cluster.gateway().configure(Map.of("stalled", true));
    sql.run(
        "SUBMIT JOB dated AS COPY (SELECT %s WHERE ai_summarize('dated') <> '') TO '%s/{date}_{time}.txt'"
            .formatted(stamp, drop));
    sql.run("CANCEL JOB dated");
    await()
        .atMost(Duration.ofMinutes(2))
        .until(
            () ->
                one("SELECT now() > submitted_at + interval '1 s' FROM system.jobs WHERE name = 'dated'")
                    .equals("t"));
    cluster.gateway().configure(Map.of("stalled", false));
    sql.run("SET TimeZone = 'UTC'");
    sql.run("RESUME JOB dated");
    sql.run("WAIT FOR JOB dated");
    try (Stream<Path> files = Files.list(drop)) {
      assertThat(files)
          .hasSize(2)
          .allSatisfy(
              file -> assertThat(file).hasContent(file.getFileName().toString().substring(0, 17)));
    }
  }
}
