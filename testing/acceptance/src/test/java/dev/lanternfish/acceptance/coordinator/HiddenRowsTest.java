package dev.lanternfish.acceptance.coordinator;

import static dev.lanternfish.acceptance.coordinator.SqlAssertions.assertFails;
import static dev.lanternfish.acceptance.coordinator.SqlAssertions.observe;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.collect.ImmutableListMultimap;
import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.catalog.settings.Setting;
import dev.lanternfish.cli.demo.Sql;
import java.sql.DriverManager;
import java.sql.SQLException;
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
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Generated views, queries and settings, none of which may tell a reader what a view hides. */
@Timeout(600)
class HiddenRowsTest {
  private static final int SEEDS = Integer.getInteger("seeds.count", 60);

  private static final String TIME = "Execution Time.*";

  /** Marks a query that pays for all its calls, so that the gateway's requests are compared too. */
  private static final String ALL_PAID = " /* all paid */";

  /** What the engine says of a statement afterwards. */
  private static final String FIGURES =
      """
      SELECT rows, progress, estimated_calls, calls, shared_calls + cache_hits, proxy_answers,
        input_tokens, output_tokens, cost, failed_rows, buffered_bytes, error
      FROM system.queries WHERE sql = %s""";

  /** Each has the same rows but for those of region us, and for the column {@code note}. */
  private static final List<String> WORLDS =
      List.of(
          "SELECT 0, 0, 0, '', 'us' WHERE false",
          "SELECT n, n % 3, 3500 - n * 500, 'REFUSEDROW ' || n, 'us' FROM generate_series(0, 9) n",
          "SELECT n, nullif(n % 5000, 1), n * 7, repeat('x', n % 90), 'us' FROM generate_series(-9, 40000) n",
          "SELECT n % 9000, n % 3, n, 'person ' || n % 50, 'us' FROM generate_series(1, 130000) n");

  /** Only one case uses the last world, whose table is large enough to be counted before a join. */
  private static final int SMALL_WORLDS = WORLDS.size() - 1;

  private static final List<String> HIDINGS =
      List.of(
          "staff WHERE region = 'eu'",
          "staff JOIN allowed USING (region)",
          "staff WHERE region IN (TABLE allowed)",
          "staff s WHERE NOT EXISTS (SELECT FROM allowed a WHERE a.region < s.region)",
          "staff WHERE 2 / (1 + (region = 'us')::int) = 2",
          "(SELECT *, rank() OVER (ORDER BY region) FROM staff) s WHERE rank = 1",
          "staff GROUP BY id, team, pay, name, region HAVING max(region) = 'eu'",
          "staff ORDER BY region, id LIMIT 12");

  /** Each shows the rows of region eu. */
  private static final List<String> POLICIES =
      List.of(
          "USING (region = 'eu')",
          "USING (pg_has_role(region, 'member'))",
          "USING (region IN (TABLE seats))",
          "USING (NOT EXISTS (SELECT FROM seats s WHERE s.region < lent.region))",
          "USING (2 / (1 + (region = 'us')::int) = 2)",
          "USING (true); CREATE POLICY narrow ON lent AS RESTRICTIVE USING (region < 'us')");

  private static final List<String> WRITES =
      List.of(
          "UPDATE lent SET pay = 1 / (pay - 3500) RETURNING id",
          "UPDATE lent SET team = 7 RETURNING 1",
          "UPDATE lent SET name = ai_summarize(name) WHERE id < 4 RETURNING name",
          "UPDATE lent SET region = 'us' WHERE id = 3 RETURNING 1",
          "DELETE FROM lent WHERE 1 / (pay - 3500) < 9 AND id = 2 RETURNING pay",
          "DELETE FROM lent RETURNING 1",
          "INSERT INTO lent SELECT id + 100, team, pay, name, region FROM lent RETURNING id",
          "MERGE INTO lent USING own ON n = id WHEN MATCHED THEN UPDATE SET pay = n WHEN NOT MATCHED AND n < 20 THEN INSERT (id, region) VALUES (n, 'eu') RETURNING n, merge_action()",
          "MERGE INTO lent USING own ON n = id + 295 WHEN NOT MATCHED BY SOURCE THEN DELETE RETURNING id");

  private static final List<String> LAYERS =
      List.of(
          "SELECT * FROM @",
          "SELECT min(id) AS id, team, max(pay) AS pay, min(name) AS name FROM @ GROUP BY team",
          "SELECT id, team, lag(pay, 1, 1) OVER (PARTITION BY team ORDER BY id, pay) AS pay, name FROM @",
          "SELECT * FROM @ UNION ALL SELECT 99, 1, 5, 'extra'",
          "SELECT * FROM @ WHERE id < 5 UNION SELECT * FROM @ WHERE team = 1",
          "SELECT * FROM @ ORDER BY pay DESC, id LIMIT 7",
          "SELECT DISTINCT ON (team) * FROM @ ORDER BY team, id");

  /** Outermost queries whose calls the reader could have written over the other columns. */
  private static final List<String> OPEN_CALLS =
      List.of(
          "SELECT *, ai_summarize(name) FROM @",
          "SELECT *, CASE WHEN ai_filter(name, 'Is it?') THEN '' ELSE name END AS kept FROM @",
          "SELECT *, lower(name), ai_error(ai_summarize(lower(name))) FROM @ ORDER BY lower(name), id LIMIT 5",
          "SELECT *, (SELECT ai_summarize(n) FROM unnest(ARRAY[name]) n) AS summary FROM @",
          "SELECT *, summary_of(name) FROM @");

  /** Their calls count hidden rows, or measure a hidden column. */
  private static final List<String> TELLING_CALLS =
      List.of(
          "SELECT id FROM staff WHERE ai_summarize(region) = ai_summarize('eu')",
          "SELECT id FROM staff WHERE region = 'eu' OR ai_summarize(id || '?') = 'no'",
          "SELECT id, length(ai_summarize(note)) * 0 AS zero FROM staff WHERE region = 'eu'",
          "SELECT id, CASE WHEN ai_filter(note, 'Is it?') THEN '' ELSE '' END FROM staff WHERE region = 'eu'",
          "SELECT id, name, CASE WHEN note < 'note 1' THEN left(ai_summarize(name), 0) ELSE '' END FROM staff WHERE region = 'eu'",
          "SELECT id, left(summary_of(note), 0) FROM staff WHERE region = 'eu'",
          "SELECT id, (SELECT left(max(ai_summarize(s.note)), 0) FROM staff s WHERE s.id = t.id) FROM staff t WHERE region = 'eu'",
          "SELECT id FROM staff WHERE region = 'eu' ORDER BY ai_summarize(note) LIMIT 12",
          "SELECT team, left(ai_agg(note, 'Sum up'), 0) FROM staff WHERE region = 'eu' GROUP BY team",
          "SELECT DISTINCT left(ai_summarize(region), 0) FROM staff",
          "WITH s AS MATERIALIZED (SELECT id, region, ai_summarize(note) AS a FROM staff) SELECT id FROM s WHERE region = 'eu' AND a <> ''",
          "SELECT id, left(summary, 0) FROM summaries WHERE region = 'eu'");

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
          .putAll(Setting.REPORT_TIME, "on")
          .putAll(Setting.RESULT_CACHE, "on", "off")
          .build();

  @AutoClose
  private static final TestCluster cluster = TestCluster.startCheckingPasses(2).withModels(5000);

  @AutoClose private static Sql admin;
  @AutoClose private static Sql ana;
  private static int runs;

  @BeforeAll
  static void load() throws Exception {
    admin = cluster.connect();
    admin.run(
        """
        CREATE USER ana PASSWORD 'secret'; GRANT USAGE ON MODEL small TO ana;
        CREATE TABLE allowed AS SELECT 'eu' AS region;
        CREATE ROLE eu; GRANT eu TO ana; CREATE TABLE seats AS TABLE allowed; GRANT SELECT ON seats TO eu;
        CREATE TABLE own AS SELECT n FROM generate_series(1, 300) n; GRANT SELECT ON own TO ana;
        CREATE FUNCTION summary_of(t text) RETURNS text LANGUAGE sql STABLE RETURN ai_summarize(t)""");
    for (int world = 0; world < WORLDS.size(); world++) {
      admin.run(
          """
          CREATE SCHEMA world%1$d; CREATE TABLE world%1$d.staff AS
          SELECT *, 'note %1$d' || repeat(' and more', 9 * %1$d) AS note FROM (
          SELECT n AS id, n %% 3 AS team, n * 1000 AS pay, 'person ' || n AS name, 'eu' AS region FROM generate_series(1, 12) n
          UNION ALL %2$s) s;
          CREATE TABLE world%1$d.broken (id, pay, word) AS VALUES (1, 50, 'ana'), (2, 100 + 100 * %1$d, 'x' || chr(97 + %1$d));
          CREATE VIEW world%1$d.summaries AS SELECT id, region, note, ai_summarize(note) AS summary FROM world%1$d.staff"""
              .formatted(world, WORLDS.get(world)));
      admin.run(
          """
          CREATE SCHEMA policed%1$d; GRANT USAGE ON SCHEMA policed%1$d TO ana;
          CREATE TABLE policed%1$d.lent AS SELECT id, team, pay, name, region FROM world%1$d.staff;
          ALTER TABLE policed%1$d.lent ENABLE ROW LEVEL SECURITY; GRANT ALL ON policed%1$d.lent TO ana"""
              .formatted(world));
    }
    ana = new Sql(DriverManager.getConnection(cluster.nodes().jdbcUrl(0), "ana", "secret"));
    // All worlds then find the same answers stored.
    ana.run(
        """
        SELECT ai_summarize(t), ai_filter(t, 'Is it?')
        FROM (SELECT 'person ' || generate_series(1, 12) UNION ALL VALUES ('extra')) s (t)""");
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
    if (random.nextInt(3) == 0) {
      view = pick(OPEN_CALLS, random).replace("@", "(" + view + ") v");
    }
    chooseSettings(seed, random);
    assertThat(sameInAllWorlds(view, QUERIES.get(seed % QUERIES.size())))
        .doesNotContain("error 42");
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noCallTellsOfHiddenRowsOrColumns(int seed) throws Exception {
    int kind = seed % (OPEN_CALLS.size() + TELLING_CALLS.size());
    var random = new Random(seed);
    chooseSettings(seed, random);
    if (seed < OPEN_CALLS.size() + TELLING_CALLS.size()) {
      // Each view is also read once with every call paid for, which shows its tokens.
      ana.run(
          "RESET ALL; SET model_hedging = off; SET progress_interval = 0; SET model_cache = off");
    }
    if (kind < OPEN_CALLS.size()) {
      String rows = "(SELECT id, name FROM " + pick(HIDINGS, random) + ") v";
      assertThat(sameInAllWorlds(OPEN_CALLS.get(kind).replace("@", rows), "TABLE lent"))
          .doesNotContain("error 42");
    } else {
      assertThat(sameInAllWorlds(TELLING_CALLS.get(kind - OPEN_CALLS.size()), "TABLE lent"))
          .contains("error 42501", "CREATE MATERIALIZED VIEW");
    }
  }

  static IntStream policySeeds() {
    return IntStream.range(0, Math.max(SEEDS / 3, QUERIES.size() + WRITES.size()));
  }

  @ParameterizedTest
  @MethodSource("policySeeds")
  void tablesThatDifferOnlyInRowsThatAPolicyHidesLookTheSame(int seed) throws Exception {
    var random = new Random(seed * 7919L);
    List<String> statements = Stream.concat(QUERIES.stream(), WRITES.stream()).toList();
    String statement = statements.get(seed % statements.size());
    chooseSettings(seed, random);
    ana.run("RESET default_transaction_read_only");
    assertThat(sameUnderPolicy(pick(POLICIES, random), statement, SMALL_WORLDS))
        .doesNotContainPattern(statement.contains("'us'") ? "permission denied" : "error (42|0A)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT a.id, ai_summarize(b.name) FROM lent a JOIN lent b ON a.team = b.id",
        "SELECT count(*) FROM lent a WHERE pay IN (SELECT pay FROM lent WHERE ai_filter(name, 'Is it?'))"
      })
  void norDoOverAHundredThousandHiddenRowsShow(String join) throws Exception {
    String query = join + ALL_PAID;
    ana.run("RESET ALL; SET model_hedging = off; SET progress_interval = 0; SET model_cache = off");
    String view = "SELECT id, team, pay, name FROM staff WHERE region = 'eu'";
    assertThat(sameInWorlds(WORLDS.size(), view, world -> lend(world, view), query))
        .doesNotContain("error");
    assertThat(sameUnderPolicy(POLICIES.get(1), query, WORLDS.size()))
        .contains("Estimated model calls")
        .containsPattern("requests: [1-9]")
        .doesNotContain("error");
  }

  @Test
  void anErrorInAPolicyTellsNothingOfItsRow() throws Exception {
    ana.run("RESET ALL; SET progress_interval = 0");
    for (int world : List.of(1, 2)) {
      police(world, "USING (region = 'eu' OR name::int > 0)");
      for (String guess : List.of("= 3500", "= 1000", "< -99")) {
        assertFails(ana, "SELECT id FROM lent WHERE pay " + guess, "22P02")
            .hasMessageContaining("details are withheld");
      }
    }
  }

  private static void chooseSettings(int seed, Random random) throws SQLException {
    ana.run("RESET ALL; SET model_hedging = 'off'; SET progress_interval = 0");
    var values = SETTINGS.entries().asList();
    for (var value : values) {
      if (random.nextInt(10) == 0) {
        set(value);
      }
    }
    set(values.get(seed % values.size()));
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

  /** In each world one hidden row fails the view. Neither its words nor its pay may come out. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          42704; SELECT id, pay FROM broken WHERE pg_has_role(word, 'member')
          42P01; SELECT id, pay FROM broken WHERE word = 'ana' OR has_table_privilege(word, 'select')
          22P02; SELECT id, pay FROM (SELECT *, nullif(word, 'ana')::int AS n FROM broken) b WHERE n IS NULL
          22012; SELECT id, pay FROM broken JOIN allowed ON 1 / (word = 'ana')::int = length(region) - 1
          22003; SELECT id, pay FROM broken WHERE 2147483646 + length(word) % 3 * (word <> 'ana')::int > 0
          22003; SELECT id, pay FROM broken WHERE (CASE word WHEN 'ana' THEN id ELSE 99999 END)::smallint = 1
          22011; SELECT id, pay FROM broken WHERE substring(word, 1, length(word) - 3) = ''
          2201B; SELECT id, pay FROM broken WHERE 'ana' ~ replace(word, 'x', '(')
          22025; SELECT id, pay FROM broken WHERE 'ana' LIKE CASE word WHEN 'ana' THEN word ELSE 'a\\' END
          22025; SELECT id, pay FROM broken WHERE word = 'ana' OR word LIKE 'x\\'
          22008; SELECT id, pay FROM broken WHERE make_date(2020, 13 - length(word) / 3, 1) < current_date
          22012; SELECT id, pay FROM broken WHERE word = 'ana' OR id % 0 = 1
          21000; SELECT id, pay FROM broken WHERE (SELECT n FROM own WHERE n <= id) = 1
          22023; SELECT id, pay FROM broken, generate_series(1, 1, CASE word WHEN 'ana' THEN 1 ELSE 0 END) n
          22003; SELECT id, pay FROM broken, (VALUES (1), (2)) v (n) GROUP BY id, pay HAVING sum(CASE word WHEN 'ana' THEN 1 ELSE 1e308::float8 END) < 9
          22014; SELECT id, pay FROM (SELECT *, ntile(CASE word WHEN 'ana' THEN 1 ELSE 0 END) OVER (PARTITION BY pay) FROM broken) b WHERE ntile = 1
          """)
  void anErrorTellsNothingOfAHiddenRow(String state, String view) throws Exception {
    ana.run("RESET ALL; SET progress_interval = 0");
    for (int guess = 100; guess <= 300; guess += 100) {
      for (String query :
          List.of(
              "SELECT id FROM lent WHERE pay = %d",
              "SELECT id FROM lent ORDER BY pay > %d, pay LIMIT 1",
              "SELECT id FROM lent JOIN (SELECT n FROM own WHERE n = %d) o ON n = pay")) {
        assertThat(sameInAllWorlds(view, query.formatted(guess))).contains("error " + state);
      }
    }
    assertFails(admin, "TABLE lent", state).hasMessageNotContaining("withheld");
  }

  /** The reader aims a column that the view computes at a row that would overflow it. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, pay, id * 2000000000 AS big FROM broken JOIN (VALUES ('ana'), ('bo')) v (word) USING (word)",
        "SELECT id, pay, id * 2000000000 AS big FROM broken JOIN (VALUES ('ana'), ('bo')) v (word) USING (word) ORDER BY big",
        "SELECT DISTINCT id, pay, id * 2000000000 AS big FROM broken WHERE word IN (VALUES ('ana'), ('bo'))",
        "SELECT n AS pay, (SELECT max(id * 2000000000) FROM broken WHERE pay = n) AS big FROM own WHERE n < 99",
        "SELECT n AS pay, (SELECT id FROM broken WHERE pay = n AND id * 2000000000 > 0) AS big FROM own WHERE n < 99",
        "SELECT n AS pay, (n IN (SELECT pay FROM broken WHERE id * 2000000000 > 0))::int AS big FROM own WHERE n < 99",
        "SELECT n AS pay, (EXISTS (SELECT FROM broken WHERE pay = n AND id * 2000000000 > 0))::int AS big FROM own WHERE n < 99"
      })
  void aComputedColumnTellsNothingOfAHiddenRow(String view) throws Exception {
    ana.run("RESET ALL; SET progress_interval = 0");
    for (String guess : List.of("= 200", "IN (50, 200)", "< 150")) {
      assertThat(sameInAllWorlds(view, "SELECT big FROM lent WHERE pay " + guess + " AND big > 0"))
          .doesNotContain("error 42");
    }
  }

  @Test
  void anErrorInTheSelectListQuotesNoHiddenColumn() throws Exception {
    ana.run("RESET ALL; SET progress_interval = 0");
    assertThat(sameInAllWorlds("SELECT note::regclass FROM staff", "TABLE lent"))
        .contains("error 42P01");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT rows, bytes, files FROM system.relations WHERE name = '@.staff'",
        "SELECT reltuples, pg_relation_size('@.staff') FROM pg_class WHERE oid = '@.staff'::regclass",
        "SELECT n_live_tup FROM pg_stat_user_tables WHERE schemaname = '@' AND relname = 'staff'"
      })
  void onlyItsReadersSeeATablesSize(String query) throws Exception {
    ana.run("RESET ALL");
    admin.run("RESET search_path; GRANT USAGE ON SCHEMA world0, world2 TO ana");
    String small = query.replace("@", "world0");
    String large = query.replace("@", "world2");
    try {
      assertThat(ana.rows(large)).hasSize(1).isEqualTo(ana.rows(small));
      admin.run("GRANT SELECT ON world2.staff TO ana");
      assertThat(ana.rows(large)).isEqualTo(admin.rows(large)).isNotEqualTo(admin.rows(small));
    } finally {
      admin.run(
          "REVOKE SELECT ON world2.staff FROM ana; REVOKE USAGE ON SCHEMA world0, world2 FROM ana");
    }
  }

  private interface World {
    void enter(int number) throws SQLException;
  }

  private static String sameInAllWorlds(String view, String query) throws SQLException {
    return sameInWorlds(SMALL_WORLDS, view, world -> lend(world, view), query);
  }

  private static String sameUnderPolicy(String policy, String query, int worlds)
      throws SQLException {
    return sameInWorlds(worlds, policy, world -> police(world, policy), query);
  }

  private static void police(int world, String policy) throws SQLException {
    String path = "SET search_path = policed%d, public;".formatted(world);
    admin.run(
        path
            + "DROP POLICY IF EXISTS wide ON lent; DROP POLICY IF EXISTS narrow ON lent; CREATE POLICY wide ON lent "
            + policy);
    ana.run(path);
  }

  /** All that the reader sees of a query and its plans, which must not differ between worlds. */
  private static String sameInWorlds(int worlds, String view, World setting, String query)
      throws SQLException {
    List<String> seen = new ArrayList<>();
    for (int world = 0; world < worlds; world++) {
      setting.enter(world);
      String run = query + " /* run " + ++runs + " */";
      seen.add(
          Stream.of(
                  run,
                  FIGURES.formatted(Sql.literal(run)),
                  "EXPLAIN " + query,
                  "EXPLAIN ANALYZE " + query)
              .flatMap(each -> observeAndUndo(each).stream())
              .collect(joining("\n"))
              .replaceAll("(world|policed)\\d|" + TIME, ""));
      assertThat(seen.getLast())
          .as("%s; %s", view, query)
          .isEqualTo(seen.getFirst())
          .doesNotContain("error XX");
    }
    return seen.getFirst();
  }

  private static String pick(List<String> choices, Random random) {
    return choices.get(random.nextInt(choices.size()));
  }

  private static void lend(int world, String view) throws SQLException {
    admin.run("SET search_path = public, world" + world);
    admin.run(
        "DROP VIEW IF EXISTS lent; CREATE VIEW lent AS %s; GRANT SELECT ON lent TO ana"
            .formatted(view));
  }

  /** Rolls a write back. */
  private static List<String> observeAndUndo(String statement) {
    boolean writes = statement.matches("(EXPLAIN ANALYZE )?(INSERT|UPDATE|DELETE|MERGE).*");
    try {

      long before = cluster.gateway().stats().arrivals;
      if (writes) {
        ana.run("BEGIN");
      }
      List<String> lines = observe(ana, statement);
      if (writes) {
        ana.run("ROLLBACK");
      }
      if (statement.contains(ALL_PAID)) {
        lines.add("requests: " + (cluster.gateway().stats().arrivals - before));
      }
      return lines;
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }
}
