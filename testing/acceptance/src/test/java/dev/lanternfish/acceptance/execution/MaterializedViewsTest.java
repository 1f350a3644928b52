package dev.lanternfish.acceptance.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.base.Splitter;
import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.store.DirectoryStore;
import dev.lanternfish.store.ObjectStore;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class MaterializedViewsTest {
  @AutoClose private static final TestCluster cluster = TestCluster.start(2, 1).withModels(2000);
  private static final Rig rig = new Rig(cluster);

  @AutoClose private Sql sql;

  @BeforeEach
  void connect() throws Exception {
    sql = cluster.connect();
    sql.run("SET model_hedging = off; CLEAR MODEL CACHE");
    sql.run("DROP TABLE IF EXISTS tickets, regions CASCADE");
    rig.createTickets("tickets", 4, 50);
    sql.run(
        "CREATE TABLE regions AS SELECT n, 'region ' || n AS region FROM generate_series(0, 2) AS n");
  }

  private long callsOf(String statement) throws SQLException {
    long before = rig.calls();
    sql.run(statement);
    return rig.calls() - before;
  }

  private long rowsScanned(String statement) throws SQLException {
    return sql.rows("EXPLAIN ANALYZE " + statement).stream()
        .map(List::getFirst)
        .filter(line -> line.contains("Scan tickets"))
        .mapToLong(line -> Long.parseLong(line.replaceAll(".*actual rows (\\d+).*", "$1")))
        .sum();
  }

  private void assertShows(String view, String query) throws SQLException {
    assertThat(sql.rows("SELECT * FROM " + view))
        .containsExactlyInAnyOrderElementsOf(sql.rows(query));
  }

  private void assertFails(String statement, String state) {
    assertThatThrownBy(() -> sql.run(statement))
        .as(statement)
        .hasFieldOrPropertyWithValue("SQLState", state);
  }

  @Test
  void aRefreshPaysOnlyForNewTextsWhateverElseHasChanged() throws Exception {
    String query = "SELECT id, region, ai_summarize(body) FROM tickets JOIN regions ON n = id % 3";
    String refresh = "REFRESH MATERIALIZED VIEW digest";
    assertThat(callsOf("CREATE MATERIALIZED VIEW digest AS " + query)).isEqualTo(200);
    assertThat(callsOf(refresh)).isZero();

    sql.run("INSERT INTO tickets VALUES (201, 'new'), (202, 'newer')");
    assertThat(sql.rows("EXPLAIN " + refresh).getFirst().getFirst())
        .startsWith("Refresh: incremental");
    assertThat(callsOf(refresh)).isEqualTo(2);
    assertShows("digest", query);

    sql.run("CLEAR MODEL CACHE");
    sql.run("UPDATE tickets SET body = 'changed' WHERE id = 7; DELETE FROM tickets WHERE id = 60");
    assertThat(callsOf("SUBMIT JOB once AS " + refresh + "; WAIT FOR JOB once")).isEqualTo(1);
    assertShows("digest", query);

    sql.run("CLEAR MODEL CACHE; UPDATE regions SET region = 'north' WHERE n = 1");
    assertThat(sql.rows("EXPLAIN " + refresh).getFirst().getFirst())
        .startsWith("Refresh: in full this time");
    assertThat(callsOf(refresh)).isZero();
    assertShows("digest", query);

    sql.run("CLEAR MODEL CACHE; OPTIMIZE tickets; OPTIMIZE digest");
    assertThat(callsOf(refresh)).isZero();
    assertShows("digest", query);
  }

  @ParameterizedTest
  @ValueSource(strings = {"VACUUM", "OPTIMIZE"})
  void aViewKeepsItsSamplesWhenItIsCompacted(String command) throws Exception {
    sql.run("CREATE MODEL IF NOT EXISTS sampler WITH (gateway = 'main', temperature = 0.7)");
    sql.run(
        "CREATE MATERIALIZED VIEW jokes AS SELECT id, ai_complete(body, model => 'sampler') FROM tickets");
    sql.run("INSERT INTO tickets VALUES (201, 'new')");
    assertThat(callsOf("REFRESH MATERIALIZED VIEW jokes")).isEqualTo(1);

    sql.run(command + " jokes");

    assertThat(callsOf("REFRESH MATERIALIZED VIEW jokes")).as("samples bought again").isZero();
  }

  @Test
  void aViewKeepsItsRandomAnswersWhenItsTableIsCompacted() throws Exception {
    sql.run("CREATE MODEL IF NOT EXISTS sampler WITH (gateway = 'main', temperature = 0.7)");
    sql.run("INSERT INTO tickets VALUES (201, 'new')");
    sql.run(
        "CREATE MATERIALIZED VIEW jokes AS SELECT id, ai_complete(body, model => 'sampler') FROM tickets");

    sql.run("OPTIMIZE tickets");

    assertThat(callsOf("REFRESH MATERIALIZED VIEW jokes")).isZero();
  }

  @Test
  void rowsKeepTheirDrawsAndRandomAnswersThroughAnyRewriteOfTheirFiles() throws Exception {
    sql.run("CREATE MODEL IF NOT EXISTS sampler WITH (gateway = 'main', temperature = 0.7)");
    String joke = "ai_complete('Tell a joke', model => 'sampler')";
    String create =
        "CREATE MATERIALIZED VIEW pairs AS SELECT id, region, %s AS a, %s AS b FROM tickets JOIN regions ON n = id %% 3";
    assertThat(callsOf(create.formatted(joke, joke)))
        .as("a call for each row and site")
        .isEqualTo(400);
    String answers = "SELECT id, a, b FROM pairs WHERE id % 10 > 0 ORDER BY id";
    String sample =
        "SELECT id FROM tickets TABLESAMPLE BERNOULLI (50) REPEATABLE (1) WHERE id % 10 > 0 ORDER BY id";
    var firstAnswers = sql.rows(answers);
    var firstSample = sql.rows(sample);
    List<Map.Entry<String, Integer>> changesAndCalls =
        new ArrayList<>(
            List.of(
                Map.entry("UPDATE tickets SET body = 'changed' WHERE id IN (10, 160)", 4),
                Map.entry("DELETE FROM tickets WHERE id IN (20, 70)", 0),
                Map.entry(
                    "MERGE INTO tickets USING (VALUES (30), (210)) s(k) ON id = k WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (k, 'new')",
                    2),
                Map.entry("INSERT INTO tickets VALUES (220, 'new'); OPTIMIZE tickets", 2),
                Map.entry("VACUUM tickets RETAIN '0 hours'; OPTIMIZE pairs", 0),
                Map.entry("ALTER TABLE tickets ADD COLUMN priority int DEFAULT 1", 0),
                Map.entry(
                    "INSERT INTO regions SELECT n, 'far' FROM generate_series(3, 5000) n; OPTIMIZE regions",
                    0)));
    Collections.shuffle(changesAndCalls);

    for (Map.Entry<String, Integer> change : changesAndCalls) {
      for (String statement : Splitter.on("; ").split(change.getKey())) {
        sql.run(statement);
      }
      String step = change + " of " + changesAndCalls;
      assertThat(callsOf("REFRESH MATERIALIZED VIEW pairs"))
          .as(step)
          .isEqualTo((long) change.getValue());
      assertThat(sql.rows(answers)).as(step).isEqualTo(firstAnswers);
      assertThat(sql.rows(sample)).as(step).isEqualTo(firstSample);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"ai_summarize", "ai_embed"})
  void aViewAndOtherStatementsPayOnceBetweenThem(String function) throws Exception {
    String query = "SELECT id, %s(body)::text FROM tickets".formatted(function);
    cluster.gateway().reset();
    sql.run(query + " WHERE id <= 120");
    sql.run("CREATE MATERIALIZED VIEW %s AS %s".formatted(function, query));
    assertShows(function, query);
    long paid = cluster.gateway().reset().inputTokens;

    sql.run("CLEAR MODEL CACHE; UPDATE tickets SET id = -id");
    assertThat(callsOf("REFRESH MATERIALIZED VIEW " + function)).isZero();
    sql.run(query);
    // Each request's tokens are rounded.
    assertThat(paid)
        .isPositive()
        .isCloseTo(cluster.gateway().stats().inputTokens, withinPercentage(10));
  }

  @Test
  void aRefreshReadsOnlyWhatIsNewAndWhatFailed() throws Exception {
    String refresh = "REFRESH MATERIALIZED VIEW small";
    sql.run("SET model_error_policy = 'null'");
    sql.run("CREATE MATERIALIZED VIEW small AS SELECT id, ai_summarize(body) FROM tickets");
    sql.run("INSERT INTO tickets VALUES (201, 'REFUSEDROW'), (202, 'fine')");

    assertThat(rowsScanned(refresh)).isEqualTo(2);
    assertThat(callsOf(refresh)).isEqualTo(1);
    assertThat(sql.rows("SELECT count(*), count(DISTINCT id) FROM small"))
        .containsExactly(List.of("202", "202"));
  }

  @Test
  void aRefreshJoinsTheAnswersThatItGetsNow() throws Exception {
    sql.run("SET model_error_policy = 'null'; SET model_cache = 'only'");
    sql.run(
        "CREATE MATERIALIZED VIEW joined AS SELECT id, ai_summarize(body) FROM tickets WHERE id % 3 IN (SELECT n FROM regions WHERE ai_complete(region) <> '')");
    assertThat(sql.rows("TABLE joined")).isEmpty();

    sql.run("RESET model_cache; REFRESH MATERIALIZED VIEW joined");

    assertThat(sql.rows("TABLE joined")).hasSize(200);
  }

  /** No call fails in the pieces of the large table, so only the joined input tells them apart. */
  @Test
  void aRefreshAddsTheRowsWhoseJoinedCallHadFailed() throws Exception {
    sql.run("SELECT ai_complete(region) FROM regions WHERE n > 0");
    sql.run("SET model_error_policy = 'null'; SET model_cache = 'only'; SET small_table_rows = 10");
    sql.run(
        "CREATE MATERIALIZED VIEW joined AS SELECT id FROM tickets JOIN regions ON id % 3 = n + 0 * length(ai_complete(region))");
    assertThat(sql.rows("TABLE joined")).hasSize(134);

    sql.run("RESET model_cache; REFRESH MATERIALIZED VIEW joined");

    assertThat(sql.rows("TABLE joined")).hasSize(200);
  }

  @Test
  void aRefreshDoesNotKeepADroppedColumnsValues() throws Exception {
    String through = "CREATE OR REPLACE VIEW through AS SELECT id, %s AS body FROM tickets";
    sql.run(through.formatted("body"));
    sql.run(
        "CREATE MATERIALIZED VIEW copied AS SELECT id, body, ai_summarize('' || id) FROM through");
    sql.run(through.formatted("''::text"));
    sql.run("ALTER TABLE tickets DROP body; ALTER TABLE tickets ADD body text");
    sql.run(through.formatted("body"));

    sql.run("REFRESH MATERIALIZED VIEW copied");

    assertThat(sql.rows("SELECT count(*), count(body) FROM copied"))
        .containsExactly(List.of("200", "0"));
  }

  @Test
  void aViewThatJoinsAWithQueryToItselfUnderALimitHasAllItsRows() throws Exception {
    sql.run("INSERT INTO tickets SELECT generate_series(201, 30000)");
    sql.run(
        """
        CREATE MATERIALIZED VIEW pairs AS WITH x AS (SELECT id FROM tickets ORDER BY id LIMIT 30000)
        SELECT * FROM (SELECT x.id, y.id AS other FROM x JOIN x y ON y.id = ascii(substr(ai_complete('note ' || x.id % 100), 2, 1)) LIMIT 100000) s
        UNION ALL SELECT 0, 0""");
    assertThat(sql.number("SELECT count(*) FROM pairs")).isEqualTo(30001);
  }

  @Test
  void aCastOfTextToATimeRedoesOnlyThePiecesWhoseTextNamedThePresent() throws Exception {
    String refresh = "REFRESH MATERIALIZED VIEW dated";
    String latest = "SELECT max(at)::text FROM dated";
    sql.run("UPDATE tickets SET body = '2020-01-01'");
    sql.run(
        "CREATE MATERIALIZED VIEW dated AS SELECT body::timestamptz AS at, ai_summarize('' || id) FROM tickets");
    assertThat(rowsScanned(refresh)).isZero();

    sql.run("INSERT INTO tickets VALUES (201, 'now')");
    sql.run(refresh);
    List<List<String>> before = sql.rows(latest);

    assertThat(rowsScanned(refresh)).isEqualTo(1);
    assertThat(sql.rows(latest)).isNotEqualTo(before);
  }

  @Test
  void aRefreshThatFailsLeavesNoStagedRows() throws Exception {
    assertFails(
        "CREATE MATERIALIZED VIEW broken AS SELECT region, ai_summarize(CASE id WHEN 7 THEN 'REFUSEDROW' ELSE body END) FROM tickets JOIN regions ON n = id % 3",
        "38000");
    try (ObjectStore store = new DirectoryStore(cluster.dir().resolve("store"))) {
      assertThat(store.list("views/")).noneMatch(file -> file.key().contains("/rows-"));
    }
  }

  @Test
  void aViewWithNoDataIsPlannedButNotReadUntilARefreshCommits() throws Exception {
    sql.run(
        """
        CREATE MATERIALIZED VIEW lower AS TABLE regions WITH NO DATA;
        CREATE MATERIALIZED VIEW upper AS TABLE lower WITH NO DATA""");
    sql.run("EXPLAIN TABLE lower; EXPLAIN REFRESH MATERIALIZED VIEW upper");
    sql.run("VACUUM lower");
    sql.run("BEGIN; REFRESH MATERIALIZED VIEW lower; TABLE lower; ROLLBACK");
    sql.run("ALTER TABLE regions RENAME region TO name");
    assertFails("REFRESH MATERIALIZED VIEW upper", "55000");
    assertFails("DELETE FROM regions WHERE n NOT IN (SELECT n FROM lower)", "55000");
    sql.run("SUBMIT JOB early AS REFRESH MATERIALIZED VIEW upper");
    assertFails("WAIT FOR JOB early", "55000");
    sql.run("DROP JOB early");

    sql.run("REFRESH MATERIALIZED VIEW lower; REFRESH MATERIALIZED VIEW upper");
    assertShows("upper", "TABLE regions");

    sql.run("REFRESH MATERIALIZED VIEW upper WITH NO DATA");
    assertFails("TABLE upper", "55000");
  }

  @Test
  void otherQueriesAreComputedAgain() throws Exception {
    String totals = "SELECT max(ai_summarize(body)) FROM tickets GROUP BY id % 3";
    sql.run("CREATE MATERIALIZED VIEW totals AS " + totals + " WITH NO DATA");
    sql.run(
        "CREATE MATERIALIZED VIEW timed (id, a, at) AS SELECT id, ai_summarize(body), now() FROM tickets");
    assertFails("TABLE totals", "55000");
    assertThat(sql.rows("EXPLAIN REFRESH MATERIALIZED VIEW totals").getFirst().getFirst())
        .startsWith("Refresh: in full,");

    sql.run("REFRESH MATERIALIZED VIEW totals");
    sql.run("BEGIN; REFRESH MATERIALIZED VIEW timed");
    assertThat(sql.number("SELECT count(*) FROM timed WHERE at = now()")).isEqualTo(200);
    sql.run("COMMIT");
    assertShows("totals", totals);
  }

  @Test
  void ofTwoRefreshesAtOnceOnlyOneAddsTheNewRows() throws Exception {
    String query = "SELECT id, ai_summarize(body) FROM tickets";
    sql.run("CREATE MATERIALIZED VIEW raced AS " + query);
    sql.run("INSERT INTO tickets VALUES (201, 'new')");
    try (Sql other = cluster.connect()) {
      sql.run("BEGIN; REFRESH MATERIALIZED VIEW raced");
      assertThat(other.number("SELECT count(*) FROM raced")).isEqualTo(200);
      other.run("REFRESH MATERIALIZED VIEW raced");
      assertFails("COMMIT", "40001");
    }
    assertShows("raced", query);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aJobsRefreshThatLosesToAnotherGoesOn(boolean otherAddsRows) throws Exception {
    String query = "SELECT id, ai_summarize(body) FROM tickets WHERE id > 0";
    sql.run("CREATE MATERIALIZED VIEW raced AS " + query);
    sql.run("INSERT INTO tickets VALUES (%d, 'new')".formatted(otherAddsRows ? 201 : -1));
    try (Sql other = cluster.connect()) {
      other.run("BEGIN; REFRESH MATERIALIZED VIEW raced");
      sql.run("INSERT INTO tickets VALUES (202, 'newer')");
      cluster.gateway().configure(Map.of("stalled", true));
      try {
        sql.run("SUBMIT JOB loser AS REFRESH MATERIALIZED VIEW raced");
        other.run("COMMIT");
      } finally {
        cluster.gateway().configure(Map.of("stalled", false));
      }
    }
    try {
      sql.run("WAIT FOR JOB loser");
    } finally {
      sql.run("DROP JOB loser");
    }
    assertShows("raced", query);
  }

  @Test
  void aRefreshFollowsTheFieldsOfAnExternalStruct(@TempDir Path lake) throws Exception {
    String query = "SELECT customer::text, ai_summarize(body) FROM theirs";
    inPyIceberg(
        lake,
        """
        rows = pyarrow.table({"body": ["hello"], "customer": [{"email": "a@test", "plan": "free"}]})
        lake.create_namespace("d")
        lake.create_table("d.t", rows.schema).append(rows)""");
    sql.run(
        "CREATE TABLE theirs () WITH (external_location = '%s/d/t', external_version = 'newest')"
            .formatted(lake));
    try {
      sql.run("CREATE MATERIALIZED VIEW customers AS " + query);
      inPyIceberg(
          lake, "lake.load_table('d.t').update_schema().delete_column('customer.email').commit()");

      sql.run("REFRESH MATERIALIZED VIEW customers");

      assertShows("customers", query);
    } finally {
      sql.run("DROP TABLE theirs CASCADE");
    }
  }

  private static void inPyIceberg(Path lake, String script) throws Exception {
    String start =
        """
        import pyarrow, sys
        from pyiceberg.catalog.sql import SqlCatalog
        lake = SqlCatalog("lake", uri=f"sqlite:///{sys.argv[1]}/catalog.db", warehouse=f"file://{sys.argv[1]}")
        """;
    Python.run(start + script, lake.toString());
  }

  @Test
  void onlyItsOwnersRefreshChangesIt() throws Exception {
    sql.run("CREATE MATERIALIZED VIEW kept AS SELECT * FROM tickets");
    for (String change :
        List.of(
            "INSERT INTO kept VALUES (1, '')",
            "UPDATE kept SET id = 1",
            "DELETE FROM kept",
            "TRUNCATE kept",
            "COPY kept FROM '/nowhere.csv'",
            "ALTER TABLE kept ADD COLUMN more int",
            "ALTER TABLE kept DROP COLUMN body",
            "DROP TABLE kept",
            "DROP VIEW kept",
            "REFRESH MATERIALIZED VIEW tickets")) {
      assertFails(change, "42809");
    }
    assertFails("DROP TABLE tickets", "2BP01");
    sql.run("ALTER TABLE tickets ADD COLUMN more int; ALTER TABLE tickets RENAME body TO text");
    sql.run("ALTER MATERIALIZED VIEW kept RENAME TO moved; REFRESH MATERIALIZED VIEW moved");
    assertShows("moved", "SELECT id, text FROM tickets");
    assertThat(sql.rows("SELECT matviewname FROM pg_matviews")).containsExactly(List.of("moved"));

    sql.run("CREATE USER ana PASSWORD 'a long password'; GRANT ALL ON moved TO ana");
    String url = cluster.nodes().jdbcUrl(0);
    try (Sql ana = new Sql(DriverManager.getConnection(url, "ana", "a long password"))) {
      assertThat(ana.number("SELECT count(*) FROM moved")).isEqualTo(200);
      assertThatThrownBy(() -> ana.run("REFRESH MATERIALIZED VIEW moved"))
          .hasFieldOrPropertyWithValue("SQLState", "42501");
      sql.run("ALTER MATERIALIZED VIEW moved OWNER TO ana");
      assertThatThrownBy(() -> ana.run("REFRESH MATERIALIZED VIEW moved"))
          .hasMessageContaining("tickets");

      ana.run(
          """
          CREATE MATERIALIZED VIEW seen AS
            SELECT user_name FROM system.audit UNION SELECT user_name FROM system.queries
            UNION SELECT current_user UNION SELECT url FROM system.gateways WHERE url IS NOT NULL""");
      sql.run("REFRESH MATERIALIZED VIEW seen");
      assertThat(ana.rows("TABLE seen")).containsExactly(List.of("ana"));
    }
    sql.run("DROP MATERIALIZED VIEW moved, seen");
  }
}
