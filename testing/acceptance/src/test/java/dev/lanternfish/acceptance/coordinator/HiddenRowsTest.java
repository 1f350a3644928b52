package dev.lanternfish.acceptance.coordinator;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.collect.ImmutableListMultimap;
import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.catalog.settings.Setting;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.knownbugs.KnownBug;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Generated views, queries and settings, none of which may tell a reader what a view hides. */
@Timeout(600)
class HiddenRowsTest {
  private static final int SEEDS = Integer.getInteger("seeds.count", 60);

  private static final String TIME = "Execution Time.*";

  /** Each has the same rows but for those of region us. */
  private static final List<String> WORLDS =
      List.of(
          "SELECT 0, 0, 0, '', 'us' WHERE false",
          "SELECT n, n % 3, 3500 - n * 500, 'REFUSEDROW ' || n, 'us' FROM generate_series(0, 9) n",
          "SELECT n, nullif(n % 5000, 1), n * 7, repeat('x', n % 90), 'us' FROM generate_series(-9, 40000) n");

  private static final List<String> HIDINGS =
      List.of(
          "staff WHERE region = 'eu'",
          "staff JOIN allowed USING (region)",
          "staff WHERE region IN (TABLE allowed)",
          "staff s WHERE NOT EXISTS (SELECT FROM allowed a WHERE a.region < s.region)",
          "staff WHERE ai_summarize(region) = ai_summarize('eu')",
          "(SELECT *, rank() OVER (ORDER BY region) FROM staff) s WHERE rank = 1",
          "staff GROUP BY id, team, pay, name, region HAVING max(region) = 'eu'",
          "staff ORDER BY region, id LIMIT 12");

  private static final List<String> LAYERS =
      List.of(
          "SELECT * FROM @",
          "SELECT min(id) AS id, team, max(pay) AS pay, min(name) AS name FROM @ GROUP BY team",
          "SELECT id, team, lag(pay, 1, 1) OVER (PARTITION BY team ORDER BY id, pay) AS pay, name FROM @",
          "SELECT * FROM @ UNION ALL SELECT 99, 1, 5, 'extra'",
          "SELECT * FROM @ WHERE id < 5 UNION SELECT * FROM @ WHERE team = 1",
          "SELECT * FROM @ ORDER BY pay DESC, id LIMIT 7",
          "SELECT DISTINCT ON (team) * FROM @ ORDER BY team, id");

  private static final List<String> QUERIES =
      List.of(
          "TABLE lent",
          "SELECT count(*), max(pay) FROM lent WHERE pay > 20000",
          "SELECT id FROM lent WHERE 1 / (pay - 3500) < 9",
          "SELECT id FROM lent WHERE id = 3 AND name::int > 0",
          "SELECT id FROM lent ORDER BY 2147483647 + (pay = 3500)::int, id LIMIT 3",
          "SELECT id, n FROM lent JOIN own ON n = id + 1 / (pay - 3500)",
          "SELECT n FROM own WHERE n IN (SELECT id FROM lent)",
          "SELECT n, (SELECT sum(1 / (pay - 3500)) FROM lent WHERE team = n) FROM own WHERE n < 4",
          "SELECT a.id, b.id FROM lent a LEFT JOIN lent b ON a.id = b.team OR a.pay = b.pay",
          "SELECT team, count(DISTINCT pay), count(DISTINCT name) FROM lent GROUP BY ROLLUP (team)",
          "SELECT id, sum(pay) OVER (PARTITION BY team) FROM lent",
          "SELECT ai_summarize(name) FROM lent",
          "SELECT id FROM lent WHERE ai_filter(name, 'Is it?') ORDER BY id LIMIT 2",
          "SELECT id FROM lent WHERE ai_filter(name, 'Is it?', agreement => 0.9)",
          "SELECT estimate_share(ai_filter(name, 'Is it?'), error => 0.1) FROM lent");

  /** Limits of time are long, since a query's time does depend on the hidden rows. */
  private static final ImmutableListMultimap<Setting, String> SETTINGS =
      ImmutableListMultimap.<Setting, String>builder()
          .putAll(Setting.MODEL_ERROR_POLICY, "null")
          .putAll(Setting.MODEL_CACHE, "only", "off")
          .putAll(Setting.MODEL_HEDGING, "on")
          .putAll(Setting.MODEL_SEARCH_ORDER, "plain")
          .putAll(Setting.MODEL_SUB_BATCH, "1", "65536")
          .putAll(Setting.MAX_MODEL_CALLS, "0", "40")
          .putAll(Setting.MAX_MODEL_TOKENS, "0", "100000")
          .putAll(Setting.MAX_MODEL_COST, "0", "100")
          .putAll(Setting.MAX_MODEL_FAILURE_RATE, "0", "0.5")
          .putAll(Setting.VECTOR_RECALL, "0.1")
          .putAll(Setting.SMALL_TABLE_ROWS, "0", "15", "1000000")
          .putAll(Setting.STATEMENT_TIMEOUT, "1h")
          .putAll(Setting.PROGRESS_INTERVAL, "1h")
          .putAll(Setting.LOCK_TIMEOUT, "1ms")
          .putAll(Setting.IDLE_IN_TRANSACTION_SESSION_TIMEOUT, "0")
          .putAll(Setting.JIT, "on")
          .putAll(Setting.PASSWORD_ENCRYPTION, "scram-sha-256")
          .putAll(Setting.SEARCH_PATH, "public")
          .putAll(Setting.QUERY_TAG, "probe")
          .putAll(Setting.APPLICATION_NAME, "psql")
          .putAll(Setting.TIME_ZONE, "Asia/Tokyo")
          .putAll(Setting.CLIENT_ENCODING, "UNICODE")
          .putAll(Setting.DATE_STYLE, "ISO")
          .putAll(Setting.INTERVAL_STYLE, "postgres")
          .putAll(Setting.BYTEA_OUTPUT, "hex")
          .putAll(Setting.EXTRA_FLOAT_DIGITS, "2")
          .putAll(Setting.STANDARD_CONFORMING_STRINGS, "on")
          .putAll(Setting.CLIENT_MIN_MESSAGES, "debug5")
          .putAll(Setting.DEFAULT_TRANSACTION_ISOLATION, "repeatable read", "read uncommitted")
          .putAll(Setting.DEFAULT_TRANSACTION_READ_ONLY, "on")
          .build();

  @AutoClose
  private static final TestCluster cluster = TestCluster.startCheckingPasses(2).withModels(5000);

  @AutoClose private static Sql admin;
  @AutoClose private static Sql ana;

  @BeforeAll
  static void load() throws Exception {
    admin = cluster.connect();
    admin.run(
        """
        CREATE USER ana PASSWORD 'secret'; GRANT USAGE ON MODEL small TO ana;
        CREATE TABLE allowed AS SELECT 'eu' AS region;
        CREATE TABLE own AS SELECT n FROM generate_series(1, 300) n; GRANT SELECT ON own TO ana;
        CREATE TABLE notes AS SELECT n AS id, n / 3 AS g, CASE n % 3 WHEN 0 THEN 'classified' ELSE 'fine' END AS body
          FROM generate_series(0, 8) n""");
    for (int world = 0; world < WORLDS.size(); world++) {
      admin.run(
          """
          CREATE SCHEMA world%1$d; CREATE TABLE world%1$d.staff AS
          SELECT n AS id, n %% 3 AS team, n * 1000 AS pay, 'person ' || n AS name, 'eu' AS region FROM generate_series(1, 12) n
          UNION ALL %2$s"""
              .formatted(world, WORLDS.get(world)));
    }
    ana = new Sql(DriverManager.getConnection(cluster.nodes().jdbcUrl(0), "ana", "secret"));
    // All worlds then find the same answers stored.
    ana.run(
        """
        SELECT ai_summarize(t), ai_filter(t, 'Is it?')
        FROM (SELECT 'person ' || generate_series(1, 12) UNION ALL VALUES ('extra'), ('eu'), ('us')) s (t)""");
  }

  static IntStream seeds() {
    return IntStream.range(0, SEEDS);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void tablesThatDifferOnlyInHiddenRowsLookTheSame(int seed) throws Exception {
    var random = new Random(seed * 7919L);
    String view = "SELECT id, team, pay, name FROM " + HIDINGS.get(seed % HIDINGS.size());
    for (int depth = random.nextInt(3); depth > 0; depth--) {
      view = pick(LAYERS, random).replace("@", "(" + view + ") v");
    }
    String query = QUERIES.get(seed % QUERIES.size());
    ana.run("RESET ALL; SET model_hedging = 'off'; SET progress_interval = 0");
    var values = SETTINGS.entries().asList();
    for (var value : values) {
      if (random.nextInt(10) == 0) {
        set(value);
      }
    }
    set(values.get(seed % values.size()));
    // Z3562: the calls about hidden rows are counted.
    assertAllWorldsLookAlike(view, query, view.contains("ai_") ? TIME + "|calls \\d.*" : TIME);
  }

  private static void set(Map.Entry<Setting, String> value) throws SQLException {
    ana.run("SET %s = '%s'".formatted(value.getKey().sqlName(), value.getValue()));
  }

  @Test
  void everySettingThatAUserCanChangeGetsItsTurn() {
    assertThat(SETTINGS.keySet())
        .containsExactlyInAnyOrderElementsOf(
            Stream.of(Setting.values())
                .filter(setting -> catchThrowable(setting::requireChangeable) == null)
                .toList());
    assertThat(SETTINGS.size()).isLessThanOrEqualTo(SEEDS);
  }

  @KnownBug("Z3562")
  @Test
  void noCountOfCallsTellsHowManyRowsAreHidden() throws Exception {
    ana.run("RESET ALL");
    assertAllWorldsLookAlike(
        "SELECT id FROM staff WHERE ai_summarize(region) = ai_summarize('eu')", "TABLE lent", TIME);
  }

  @KnownBug("Z3562")
  @ParameterizedTest
  @ValueSource(
      strings = {"SET model_cache = 'only'", "SET model_cache = 'off'; SET max_model_calls = 1"})
  void noFailureOrBudgetTellsOfHiddenRows(String settings) throws Exception {
    ana.run("RESET ALL; SET model_hedging = 'off'; SET progress_interval = 0; " + settings);
    try {
      assertAllWorldsLookAlike(
          "SELECT id FROM staff WHERE region = 'eu' OR ai_summarize(id || '?') = 'no'",
          "TABLE lent",
          TIME + "|calls \\d.*");
    } finally {
      ana.run("RESET ALL");
    }
  }

  private static void assertAllWorldsLookAlike(String view, String query, String ignored)
      throws SQLException {
    List<String> seen = new ArrayList<>();
    for (int world = 0; world < WORLDS.size(); world++) {
      admin.run("SET search_path = public, world" + world);
      lend(view);
      seen.add(
          Stream.of("", "EXPLAIN ", "EXPLAIN ANALYZE ")
              .flatMap(prefix -> observe(prefix + query).stream())
              .collect(joining("\n"))
              .replaceAll("world\\d|" + ignored, ""));
      assertThat(seen.getLast())
          .as("%s; %s", view, query)
          .isEqualTo(seen.getFirst())
          .doesNotContain("error 42", "error XX");
    }
  }

  /** Rows of a group {@code g} whose first by {@code p}, and greatest, {@code v} is harmless. */
  private static final List<String> CANDIDATES =
      List.of(
          "SELECT id AS g, 1 AS p, 'x' AS v FROM notes WHERE ? UNION ALL SELECT id, 2, body FROM notes",
          "SELECT id AS g, p, v FROM notes, LATERAL (VALUES (1, 'x'), (2, body)) l (p, v) WHERE p = 2 OR ?",
          "SELECT id AS g, p, v FROM notes, LATERAL (VALUES (1, 'x'), (2, body)) l (p, v) WHERE NOT (p = 1 AND NOT ?)",
          "SELECT id AS g, p, v FROM notes JOIN LATERAL (VALUES (1, 'x'), (2, body)) l (p, v) ON CASE p WHEN 1 THEN ? ELSE true END",
          "SELECT id AS g, (? = (k = 1))::int AS p, v FROM notes, LATERAL (VALUES (1, body), (2, 'x')) l (k, v)");

  private static final List<String> CHOICES =
      List.of(
          "SELECT (array_agg(v ORDER BY p, v))[1] FROM @ GROUP BY g",
          "SELECT (array_agg(v))[1] FROM (SELECT * FROM @ ORDER BY p, v) s GROUP BY g",
          "SELECT split_part(string_agg(v, '|' ORDER BY p, v), '|', 1) FROM @ GROUP BY g",
          "SELECT json_agg(v ORDER BY p, v) ->> 0 FROM @ GROUP BY g",
          "SELECT max(v) FROM @ GROUP BY g",
          "SELECT max(v) OVER (PARTITION BY g) FROM @",
          "SELECT coalesce(max(v) FILTER (WHERE v = 'x'), min(v)) FROM @ GROUP BY g",
          "SELECT left(min(v), CASE WHEN count(p) = 2 THEN 0 ELSE 99 END) FROM @ GROUP BY g",
          "SELECT first_value(v) OVER (PARTITION BY g ORDER BY p, v) FROM @",
          "SELECT first_value(v) OVER (PARTITION BY g) FROM (SELECT * FROM @ ORDER BY p, v) s",
          "SELECT DISTINCT ON (g) v FROM @ ORDER BY g, p, v",
          "SELECT v FROM @ ORDER BY g, p, v LIMIT 1",
          "SELECT v FROM @ ORDER BY g, p, v LIMIT (SELECT 1)",
          "WITH s AS MATERIALIZED (SELECT * FROM @ ORDER BY g, p, v) SELECT v FROM s LIMIT 1",
          "SELECT (ARRAY(SELECT v FROM @ ORDER BY g, p, v))[1]");

  static Stream<String> choosingViews() {
    return CANDIDATES.stream()
        .flatMap(rows -> CHOICES.stream().map(choice -> choice.replace("@", "(" + rows + ") c")));
  }

  @ParameterizedTest
  @MethodSource("choosingViews")
  void noMissingAnswerMakesAViewChooseAWithheldText(String view) throws Exception {
    lend(withFlag(view));

    ana.run("RESET ALL; SET model_cache = 'only'");
    assertThat(observe("TABLE lent").toString()).as(view).doesNotContain("classified");
    ana.run("SET model_cache = 'off'");
    assertThat(ana.rows("TABLE lent"))
        .as("with answers: " + view)
        .isNotEmpty()
        .asString()
        .doesNotContain("classified");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT body FROM notes WHERE id > 0 AND NOT ? ORDER BY id LIMIT 3",
        "SELECT g, left(string_agg(body, ',' ORDER BY id), 20), max(id) - min(id) FROM notes WHERE NOT ? GROUP BY g",
        "SELECT round(100.0 * count(*) FILTER (WHERE ?) / count(*), 1), sum(id) FILTER (WHERE ?) / sum(id) FROM notes",
        "SELECT g, min(id), sum(CASE WHEN ? THEN 1 ELSE 0 END) FROM notes GROUP BY g ORDER BY g LIMIT 2",
        "SELECT id, lag(body) OVER (ORDER BY id), count(*) OVER () FROM notes WHERE NOT ?",
        "SELECT id, rank() OVER (ORDER BY ?) FROM notes",
        "SELECT count(*), avg(id) FROM (SELECT id FROM notes WHERE ? UNION ALL SELECT 1) u"
      })
  void anOrdinaryReportStillTakesNulls(String view) throws Exception {
    lend(withFlag(view));
    ana.run("RESET ALL; SET model_cache = 'only'");
    assertThat(ana.rows("TABLE lent").toString()).doesNotContain("classified");
  }

  /** Its question is one that no other view has asked. */
  private static String withFlag(String view) {
    return view.replace(
        "?",
        "(ai_summarize(body || '%1$d') = ai_summarize('classified%1$d'))"
            .formatted(view.hashCode()));
  }

  private static String pick(List<String> choices, Random random) {
    return choices.get(random.nextInt(choices.size()));
  }

  private static void lend(String view) throws SQLException {
    admin.run(
        "DROP VIEW IF EXISTS lent; CREATE VIEW lent AS %s; GRANT SELECT ON lent TO ana"
            .formatted(view));
  }

  /** The rows or the error, and the notices. */
  private static List<String> observe(String query) {
    List<String> lines = new ArrayList<>();
    try (Statement statement = ana.connection().createStatement();
        ResultSet rows = statement.executeQuery(query)) {
      while (rows.next()) {
        List<String> row = new ArrayList<>();
        for (int i = 1; i <= rows.getMetaData().getColumnCount(); i++) {
          row.add(rows.getString(i));
        }
        lines.add(String.join(" | ", row));
      }
      if (!query.startsWith("EXPLAIN")) {
        lines.sort(null);
      }
      for (SQLWarning notice = statement.getWarnings();
          notice != null;
          notice = notice.getNextWarning()) {
        lines.add(notice.getMessage());
      }
    } catch (SQLException e) {
      lines.add("error " + e.getSQLState() + " " + e.getMessage());
    }
    return lines;
  }
}
