package dev.lanternfish.acceptance.clients;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.acceptance.Postgres;
import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** The clients that analysts use, each run for real. */
@Timeout(180)
class ClientsTest {
  @AutoClose private static final TestCluster cluster = TestCluster.start(2, 1).withModels(1000);
  @AutoClose private static final Postgres postgres = Postgres.start();

  private static Program start(String tool, String... arguments) throws IOException {
    return Program.start(cluster.dir(), cluster.nodes().clientEnvironment(0), tool, arguments);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "transactions.sql",
        "definitions.sql",
        "view-columns.sql",
        "catalogs.sql",
        "policies.sql",
        "dbt.sql"
      })
  void psqlPrintsWhatItDoesForPostgres(String script) throws Exception {
    String[] arguments = {"-XaA", "-v", "VERBOSITY=sqlstate", "-f", Program.resource(script)};
    String expected =
        Program.start(cluster.dir(), postgres.clientEnvironment(), "psql", arguments).finish(0);
    assertThat(comparable(start("psql", arguments).finish(0)))
        .containsExactlyElementsOf(comparable(expected));
  }

  /** Notices are worded and coded in our own way, and the administrators' names differ. */
  private static List<String> comparable(String output) {
    return output
        .lines()
        .filter(line -> !line.contains("NOTICE:"))
        .map(line -> line.replace("|reference", "|admin"))
        .toList();
  }

  @Test
  void psqlCopiesAFileAndListsWhatExists() throws Exception {
    Path file =
        Files.writeString(cluster.dir().resolve("in.csv"), "id,body\n1,\"two\nlines\"\n2,\n");
    Path copy = cluster.dir().resolve("out.csv");
    String output =
        start(
                "psql",
                "-XA",
                "-v",
                "ON_ERROR_STOP=1",
                "-c",
                "CREATE TABLE copied_in (id int, body text)",
                "-c",
                "\\copy copied_in FROM '" + file + "' csv header",
                "-c",
                "\\copy (SELECT * FROM copied_in ORDER BY id) TO '" + copy + "' csv header",
                "-c",
                "\\dt+",
                "-c",
                "\\d+ copied_in",
                "-c",
                "\\dn",
                "-c",
                "\\du",
                "-c",
                "\\l",
                "-c",
                "\\di")
            .finish(0);
    assertThat(copy).hasSameTextualContentAs(file);
    assertThat(output)
        .contains(
            "public|copied_in|table|admin|permanent",
            "body|text",
            "admin|Superuser",
            "lanternfish|admin|UTF8");
  }

  @Test
  void psqlListsPrivilegesAndPartitioning() throws Exception {
    try (Sql sql = cluster.connect()) {
      sql.run("CREATE TABLE granted (at date) WITH (partitioning = 'month(at)')");
      sql.run("CREATE ROLE team; CREATE USER bo; GRANT team TO bo");
      sql.run("GRANT SELECT, INSERT ON granted TO team; GRANT USAGE ON MODEL small TO team");
    }
    String models =
        "SELECT role_name, name, privileges FROM system.privileges WHERE kind = 'model'";
    assertThat(
            start(
                    "psql",
                    "-XA",
                    "-c",
                    "\\dp granted",
                    "-c",
                    "\\d+ granted",
                    "-c",
                    "\\drg",
                    "-c",
                    models)
                .finish(0))
        .contains("team=ar/admin", "partitioning=month(\"at\")", "bo|team|", "bo|small|{USAGE}")
        .doesNotContain("bo|vectors", "ERROR");
  }

  @Test
  void psqlListsTheFunctionsThatCanBeCalled() throws Exception {
    assertThat(
            start(
                    "psql",
                    "-XA",
                    "-c",
                    "\\df+ ai_*",
                    "-c",
                    "\\da percentile_cont",
                    "-c",
                    "\\df to_tsvector")
                .finish(0))
        .contains(
            "ai_classify|text|text, text[]|func",
            "ai_agg|text|text, text|agg",
            "ai_similarity|double precision",
            "double precision ORDER BY double precision")
        .doesNotContain("to_tsvector", "ERROR");
  }

  @Test
  void aLoadThatDoesNotFitItsTableSaysWhy() throws Exception {
    try (Sql sql = cluster.connect()) {
      sql.run("CREATE TABLE narrow (id int NOT NULL)");
      Path file = Files.writeString(cluster.dir().resolve("wide.csv"), "id,body\n1,a\n");
      assertThatThrownBy(() -> sql.run("INSERT INTO narrow SELECT * FROM read_csv('" + file + "')"))
          .hasFieldOrPropertyWithValue("SQLState", "42601")
          .hasMessageContaining("INSERT has more expressions than target columns");
      var copies = sql.connection().unwrap(PGConnection.class).getCopyAPI();
      assertThatThrownBy(
              () -> copies.copyIn("COPY narrow FROM STDIN", new StringReader("1\n\\N\n")))
          .hasFieldOrPropertyWithValue("SQLState", "23502")
          .hasMessageContaining("line 2, column \"id\"");
      assertThat(sql.number("SELECT count(*) FROM narrow")).isZero();
    }
  }

  @Test
  void psqlShowsProgressAndCancelsOnCtrlC() throws Exception {
    cluster.gateway().configure(Map.of("stalled", true));
    try {
      Program psql =
          start(
              "psql",
              "-X",
              "-c",
              "SET progress_interval = '200ms'",
              "-c",
              "SELECT ai_complete('[tag:ctrl-c]')");
      await().atMost(30, SECONDS).until(() -> cluster.gateway().stats().tag("ctrl-c").inFlight > 0);
      await().until(() -> Files.readString(psql.output()).contains("NOTICE:  progress:"));
      new ProcessBuilder("bash", "-c", "kill -INT " + psql.process().pid()).start().waitFor();
      assertThat(psql.finish(1)).contains("canceling statement due to user request");
      await().until(() -> cluster.gateway().stats().tag("ctrl-c").inFlight == 0);
    } finally {
      cluster.gateway().configure(Map.of("stalled", false));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"psycopg", "asyncpg", "pandas", "pyiceberg"})
  void pythonClientsWork(String client) throws Exception {
    assertThat(start("python", Program.resource("python_clients.py"), client).finish(0)).isEmpty();
  }

  @Test
  void adbcAndPgcliWork() throws Exception {
    assertThat(
            Program.start(
                    cluster.dir(),
                    cluster.nodes().clientEnvironment(0),
                    TestCluster.tool("office", "python"),
                    Program.resource("office_clients.py"))
                .finish(0))
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"ibis", "superset"})
  void analyticsToolsPassTheirScripts(String tool, @TempDir Path home) throws Exception {
    var _ =
        Program.start(
                cluster.dir(),
                cluster.nodes().clientEnvironment(0),
                TestCluster.tool(tool, "python"),
                Program.resource(tool + "_client.py"),
                home.toString())
            .finish(0);
  }

  @Test
  void aTableWhoseNumbersOtherEnginesReadAsStringsSaysSo() throws Exception {
    try (Sql sql = cluster.connect();
        var statement = sql.connection().createStatement()) {
      for (String create :
          List.of(
              "CREATE TABLE mean1",
              "CREATE MATERIALIZED VIEW mean2",
              "SUBMIT JOB mean AS CREATE TABLE mean3")) {
        statement.execute(create + " AS SELECT avg(1) AS mean, avg(1)::numeric(9, 2) AS fixed");
        assertThat(statement.getWarnings().getMessage())
            .contains("\"mean\"", "numeric(38, 6)")
            .doesNotContain("fixed");
      }
      sql.run("WAIT FOR JOB mean");
      statement.execute("CREATE TABLE mean4 AS SELECT avg(1)::float8 AS mean");
      assertThat((Throwable) statement.getWarnings()).isNull();
      sql.run("DROP MATERIALIZED VIEW mean2; DROP TABLE mean1, mean3, mean4");
    }
  }

  @Test
  void aCopyThatFailsEarlyLeavesTheConnectionUsable() throws Exception {
    try (Sql sql = cluster.connect()) {
      sql.run("CREATE TABLE strict (id int NOT NULL)");
      var copies = sql.connection().unwrap(PGConnection.class).getCopyAPI();
      String rows = "\\N\n" + "1\n".repeat(1_000_000);
      for (int run = 0; run < 5; run++) {
        assertThatThrownBy(() -> copies.copyIn("COPY strict FROM STDIN", new StringReader(rows)))
            .hasFieldOrPropertyWithValue("SQLState", "23502");
        assertThat(sql.number("SELECT count(*) FROM strict")).isZero();
      }
    }
  }

  @Test
  void jdbcReadsMetadata() throws Exception {
    try (Sql sql = cluster.connect()) {
      sql.run("CREATE TABLE described (id bigint NOT NULL, price numeric(8, 2), at timestamptz)");
      sql.run("COMMENT ON TABLE described IS 'A remark'");
      DatabaseMetaData catalog = sql.connection().getMetaData();
      assertThat(
              read(
                  catalog.getTables(null, "public", "descr%", null),
                  "TABLE_NAME",
                  "TABLE_TYPE",
                  "REMARKS"))
          .containsExactly("described TABLE A remark");
      assertThat(
              read(
                  catalog.getColumns(null, null, "described", "%"),
                  "COLUMN_NAME",
                  "TYPE_NAME",
                  "COLUMN_SIZE",
                  "IS_NULLABLE"))
          .containsExactly("id int8 19 NO", "price numeric 8 YES", "at timestamptz 35 YES");
      assertThat(read(catalog.getSchemas(), "TABLE_SCHEM")).contains("public", "system");
      assertThat(read(catalog.getCatalogs(), "TABLE_CAT")).containsExactly("lanternfish");
      assertThat(read(catalog.getFunctions(null, null, "ai_emb%"), "FUNCTION_NAME"))
          .containsExactly("ai_embed");
      assertThat(read(catalog.getTypeInfo(), "TYPE_NAME")).contains("jsonb");
      assertThat(read(catalog.getImportedKeys(null, "public", "described"), "FK_NAME")).isEmpty();
      assertThat(read(catalog.getPrimaryKeys(null, "public", "described"), "PK_NAME")).isEmpty();
      assertThat(read(catalog.getIndexInfo(null, "public", "described", false, true), "INDEX_NAME"))
          .isEmpty();
      assertThat(sql.connection().getTransactionIsolation())
          .isEqualTo(Connection.TRANSACTION_READ_COMMITTED);
      assertThat(sql.connection().getSchema()).isEqualTo("public");
      assertThat(sql.connection().isValid(10)).isTrue();
      assertThat(catalog.getSQLKeywords()).contains("ilike");
    }
  }

  @Test
  void jdbcRunsBatchesAndFetchesInParts() throws Exception {
    try (Sql sql = cluster.connect()) {
      sql.run("CREATE TABLE batched (id int, vector real[])");
      sql.connection().setAutoCommit(false);
      try (var insert = sql.connection().prepareStatement("INSERT INTO batched VALUES (?, ?)");
          var select =
              sql.connection()
                  .prepareStatement("SELECT * FROM batched WHERE id >= ? ORDER BY id")) {
        for (int id = 0; id < 8; id++) {
          insert.setInt(1, id);
          insert.setObject(2, new float[] {id, 0.5f}, Types.ARRAY);
          insert.addBatch();
        }
        assertThat(insert.executeBatch()).hasSize(8).containsOnly(1);
        select.setFetchSize(3);
        for (int from = 0; from < 8; from++) {
          select.setInt(1, from);
          assertThat(read(select.executeQuery(), "id")).hasSize(8 - from).endsWith("7");
        }
        sql.connection().commit();
        sql.connection().setAutoCommit(true);
        sql.run("ALTER TABLE batched ADD COLUMN added text DEFAULT 'x'");
        assertThat(read(select.executeQuery(), "id", "added")).containsExactly("7 x");
      }
    }
  }

  private static List<String> read(ResultSet result, String... columns) throws SQLException {
    List<String> rows = new ArrayList<>();
    try (result) {
      while (result.next()) {
        var row = new StringJoiner(" ");
        for (String column : columns) {
          row.add(result.getString(column));
        }
        rows.add(row.toString());
      }
    }
    return rows;
  }
}
