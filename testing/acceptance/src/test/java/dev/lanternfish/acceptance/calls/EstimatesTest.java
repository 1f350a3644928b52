package dev.lanternfish.acceptance.calls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.knownbugs.KnownBug;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Estimates, against what the fake model's rule gives for every row. */
class EstimatesTest {
  private static final String ANGRY = "ai_filter(body, 'Is it angry?')";
  private static final String SCORE = "ai_score(body, 'How urgent?')";
  private static final String LABEL = "ai_classify(body, ARRAY['a', 'b', 'c'])";
  private static final String SHARE = "estimate_share(" + ANGRY + ", error => 0.05)";
  private static final String GROWING =
      "SELECT estimate_share(" + ANGRY + ", relative_error => 0.3) FROM tickets";
  private static final long SAMPLE = 405;

  /** The number from which the fake model derives its answers. */
  private static final String N =
      "(SELECT sum(get_byte(sha256(convert_to(body, 'utf8')), i)::bigint << 24 - 8 * i) FROM generate_series(0, 3) i)::bigint";

  @AutoClose
  private static final TestCluster cluster = TestCluster.startCheckingPasses(3).withModels(20_000);

  @AutoClose private Sql sql;

  @BeforeAll
  static void load() throws Exception {
    try (Sql admin = cluster.connect()) {
      // The table is sorted by the answer, and three tenths of it are one form letter.
      admin.run(
          """
          CREATE TABLE tickets AS SELECT *, @N AS n FROM (
            SELECT id, CASE WHEN id <= 50 THEN 'tiny' WHEN id % 4 = 0 THEN 'eu' WHEN id % 4 > 1 THEN 'us' END AS region,
              CASE WHEN id % 10 < 3 THEN 'Dear sir' ELSE 'ticket ' || id END AS body
            FROM generate_series(1, 30000) id) t
          ORDER BY n % 100
          """
              .replace("ORDER BY n", "ORDER BY @N")
              .replace("@N", N));
      admin.run(
          "CREATE TABLE teams AS SELECT k, 'team ' || k % 2 AS team FROM generate_series(0, 6) k");
      admin.run(
          "CREATE VIEW moods AS SELECT *, %s AS angry, %s AS score FROM tickets"
              .formatted(ANGRY, SCORE));
      admin.run(
          "COPY tickets TO '%s' WITH (FORMAT csv, HEADER)"
              .formatted(cluster.dir().resolve("t.csv")));
    }
  }

  @BeforeEach
  void connect() throws Exception {
    sql = cluster.connect();
    sql.run("SET model_hedging = 'off'");
  }

  private static String interval(String estimate) {
    return "estimate_low(%1$s) AS low, %1$s AS estimate, estimate_high(%1$s) AS high"
        .formatted(estimate);
  }

  private long coldCalls(String query) throws Exception {
    sql.run("CLEAR MODEL CACHE");
    return calls(query);
  }

  private long calls(String query) throws Exception {
    cluster.gateway().reset();
    sql.run(query);
    return cluster.gateway().stats().arrivals;
  }

  private List<Double> numbers(String query) throws SQLException {
    return sql.rows(query).getFirst().stream().map(Double::valueOf).toList();
  }

  private String notices(String query) throws SQLException {
    try (Statement statement = sql.connection().createStatement()) {
      statement.execute(query);
      StringBuilder all = new StringBuilder();
      for (SQLWarning notice = statement.getWarnings();
          notice != null;
          notice = notice.getNextWarning()) {
        all.append(notice.getMessage()).append('\n');
      }
      return all.toString();
    }
  }

  private static String withModel(String text) {
    return text.replace("ANGRY", ANGRY)
        .replace("SCORE", SCORE)
        .replace("LABEL", LABEL)
        .replace("CSV", "read_csv('%s')".formatted(cluster.dir().resolve("t.csv")));
  }

  private static String withRule(String text) {
    return withModel(
        text.replace("ANGRY", "(n % 100 < 20)")
            .replace("SCORE", "(n % 100)")
            .replace("LABEL", "chr(97 + (n % 3)::int)")
            .replace("angry", "(n % 100 < 20)")
            .replace("score", "(n % 100)"));
  }

  /**
   * A table's files have new names in each run, and so its rows have new draws. Each estimate must
   * therefore be within three of its errors, which fails by chance once in 100 million times.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          region | estimate_share(ANGRY, error => 0.05) | avg(ANGRY::int) | 0.05 | tickets
          region | estimate_share(ANGRY, error => 0.05) FILTER (WHERE id % 7 = 0) | avg(ANGRY::int) FILTER (WHERE id % 7 = 0) | 0.05 | tickets
          region | estimate_share(ANGRY OR SCORE BETWEEN 50 AND 79, error => 0.05) | avg((ANGRY OR SCORE BETWEEN 50 AND 79)::int) | 0.05 | tickets
          region | estimate_share(ANGRY, relative_error => 0.2) | avg(ANGRY::int) | 0.2 * estimate | tickets
          region | estimate_share(angry, error => 0.05) | avg(angry::int) | 0.05 | moods WHERE id > 9
          region | estimate_share(ANGRY, error => 0.05) | avg(ANGRY::int) | 0.05 | CSV
          LABEL | estimate_share(ANGRY, error => 0.05) | avg(ANGRY::int) | 0.05 | tickets
          team | estimate_share(ANGRY, error => 0.05) | avg(ANGRY::int) | 0.05 | tickets JOIN teams ON k = id % 7
          team | estimate_share(ANGRY IS NOT FALSE, error => 0.1) | avg((ANGRY IS NOT FALSE)::int) | 0.1 | (SELECT id AS k, region AS team FROM tickets WHERE id > 50) a LEFT JOIN tickets ON k = 2 * id
          team | estimate_share(ANGRY IS NOT FALSE, error => 0.1) | avg((ANGRY IS NOT FALSE)::int) | 0.1 | tickets FULL JOIN (SELECT id AS k, region AS team FROM tickets WHERE id > 50) a ON k = 2 * id
          region | estimate_avg(SCORE, error => 5) | avg(SCORE) | 5 | tickets
          region | estimate_avg(score, error => 8) | avg(score) | 8 | moods WHERE angry
          region | estimate_avg(CASE LABEL WHEN 'a' THEN 1 WHEN 'b' THEN 3 END, error => 0.2, bounds => ARRAY[1, 3]) | avg(CASE LABEL WHEN 'a' THEN 1 WHEN 'b' THEN 3 END) | 0.2 | tickets
          LABEL | estimate_count(error => 0.05) | count(*) | 1500 | tickets
          LABEL | estimate_count(relative_error => 0.1) | count(*) | 0.1 * estimate | tickets
          region | estimate_count(error => 0.05) | count(*) | 750 | tickets WHERE ANGRY
          region | estimate_count(error => 0.05) FILTER (WHERE ANGRY) | count(*) FILTER (WHERE ANGRY) | 750 | tickets
          region | estimate_count() | count(*) | 0 | tickets
          LABEL | estimate_count(error => 0.05) | count(*) | 3000 | (TABLE tickets UNION ALL TABLE tickets) t
          LABEL | estimate_count(error => 0.05) | count(*) | 250 | (SELECT * FROM tickets ORDER BY id LIMIT 5000) t
          LABEL | estimate_count(error => 0.05) | count(*) | 1050 | tickets WHERE id % 10 IN (SELECT k FROM teams)
          region | estimate_count(error => 0.05) | count(*) | 525 | tickets WHERE SCORE > (SELECT max(k) FROM teams) AND id % 10 IN (SELECT k FROM teams)
          """)
  void eachGroupIsNearItsTrueValueAndWithinItsError(
      String key, String estimate, String exact, String error, String rows) throws Exception {
    String estimated =
        withModel(
            "SELECT %s AS key, %s FROM %s GROUP BY 1".formatted(key, interval(estimate), rows));
    String counted =
        withRule("SELECT %s AS key, %s AS truth FROM %s GROUP BY 1".formatted(key, exact, rows));
    assertThat(
            sql.rows(
                """
                SELECT low <= estimate AND estimate <= high AND (high - low) / 2 <= %3$s
                  AND abs(estimate - truth) <= 3 * %3$s, *
                FROM (%1$s) e FULL JOIN (%2$s) c ON coalesce(e.key, '') = coalesce(c.key, '')
                """
                    .formatted(estimated, counted, error)))
        .hasSizeGreaterThan(1)
        .allMatch(row -> "t".equals(row.getFirst()));
  }

  @Test
  void eachGroupCostsOneSampleAndARepeatIsFree() throws Exception {
    String query =
        "SELECT region, %s FROM tickets WHERE id %% 10 >= 3 GROUP BY 1 ORDER BY 1"
            .formatted(interval(SHARE));
    assertThat(coldCalls("EXPLAIN " + query)).isZero();
    assertThat(sql.rows("EXPLAIN " + query))
        .asString()
        .contains("total: calls " + (3 * SAMPLE + 35) + ",");
    assertThat(calls(query)).isEqualTo(3 * SAMPLE + 35);
    var first = sql.rows(query);
    assertThat(calls(query)).isZero();

    sql.run("CLEAR MODEL CACHE");
    sql.run("SELECT count(*) FROM tickets WHERE n % 100 < 5 AND " + ANGRY);
    assertThat(sql.rows(query)).as("with only passing answers stored").isEqualTo(first);
    assertThat(notices(query))
        .contains("from a sample of about 1,250 of the 21,000 rows")
        .doesNotContain("lucky");
    assertThat(notices(query.replace("ORDER BY 1", "ORDER BY 3"))).contains("lucky");
  }

  /** Each run's rows have draws of their own, since the run is a part of their origin. */
  @Test
  void intervalsCoverTheTruthIn2000Runs() throws Exception {
    sql.run("CLEAR MODEL CACHE");
    sql.run("SELECT count(*) FROM tickets WHERE id <= 1500 AND n % 100 < 20 AND " + ANGRY);
    double truth = sql.number(withRule("SELECT avg(ANGRY::int) FROM tickets WHERE id <= 1500"));
    List<Double> runs =
        numbers(
            "SELECT avg((%s BETWEEN low AND high)::int), avg(estimate) FROM (SELECT %s FROM tickets, generate_series(1, 2000) run WHERE id <= 1500 GROUP BY run) r"
                .formatted(truth, interval(SHARE.replace("0.05", "0.1"))));
    assertThat(runs.getFirst()).isBetween(0.935, 0.995);
    assertThat(runs.getLast()).isCloseTo(truth, within(0.006));
  }

  /** A volatile condition keeps the drawn rows from being listed beforehand. */
  @Test
  void listingTheDrawnRowsOfAJoinChangesNoEstimate() throws Exception {
    String query =
        "SELECT team, %s, count(*) FROM tickets LEFT JOIN teams ON k = id %% 8 WHERE @ GROUP BY 1 ORDER BY 1"
            .formatted(
                interval(
                    "estimate_avg(id + length(body), error => 6000, bounds => ARRAY[0, 40000])"));
    assertThat(sql.rows(query.replace("@", "true")))
        .hasSize(3)
        .isEqualTo(sql.rows(query.replace("@", "random() < 2")));
  }

  @Test
  void aViewOfEstimatesDoesNotTellHowManyRowsItHides() throws Exception {
    sql.run(
        """
        CREATE VIEW anger AS SELECT %s FROM tickets;
        CREATE VIEW odd AS SELECT estimate_share(id %% 2 = 1, error => 0.05) FROM tickets;
        CREATE USER ana PASSWORD 'a-long-password';
        GRANT SELECT ON anger, odd TO ana; GRANT USAGE ON MODEL small TO ana"""
            .formatted(SHARE));
    String url = sql.connection().getMetaData().getURL();
    sql.close();
    sql = new Sql(DriverManager.getConnection(url, "ana", "a-long-password"));
    assertThatThrownBy(() -> sql.run("TABLE anger"))
        .hasFieldOrPropertyWithValue("SQLState", "42501");
    assertThat(notices("TABLE odd")).contains("from a sample").doesNotContain("30,000");
    assertThat(sql.rows("EXPLAIN TABLE odd"))
        .asString()
        .doesNotContain("30,000", "30000", "0.0185");
  }

  @Test
  void smallGroupsAndPlainAggregatesAreExact() throws Exception {
    assertThat(
            sql.rows(
                "SELECT region, size, ids FROM (SELECT region, count(*) AS size, sum(id) AS ids, %s AS e FROM tickets GROUP BY 1) t WHERE e >= 0 ORDER BY 1"
                    .formatted(SHARE)))
        .isEqualTo(sql.rows("SELECT region, count(*), sum(id) FROM tickets GROUP BY 1 ORDER BY 1"));
    String few = " FROM tickets WHERE id <= " + SAMPLE;
    assertThat(numbers("SELECT " + interval(SHARE) + few))
        .containsOnly(sql.number(withRule("SELECT avg(ANGRY::int::float8)" + few)));
    assertThat(numbers(withModel("SELECT " + interval("estimate_avg(SCORE)") + few)))
        .containsOnly(sql.number(withRule("SELECT avg(SCORE::float8)" + few)));
    assertThat(
            numbers(
                withModel(
                    "SELECT "
                        + interval("estimate_count(relative_error => 0.1)")
                        + few
                        + " AND ANGRY")))
        .containsOnly(sql.number(withRule("SELECT count(*)" + few + " AND ANGRY")));
    assertThat(
            sql.rows(
                withModel(
                    "SELECT estimate_share(ANGRY), estimate_count() FILTER (WHERE ANGRY), count(*) FROM tickets WHERE id < 0")))
        .containsExactly(Arrays.asList(null, "0", "0"));
  }

  @Test
  void nullAndBlankTextsTakeNoPlaceInTheSample() throws Exception {
    assertThat(
            coldCalls(
                "SELECT %s FROM (SELECT CASE id %% 9 WHEN 0 THEN id::text WHEN 1 THEN ' ' END AS body FROM tickets) t"
                    .formatted(SHARE)))
        .isEqualTo(SAMPLE);
  }

  /** A write takes the pilot and the rounds, and a query first tries without them. */
  @ParameterizedTest
  @CsvSource({"0, true", "2, true", "60, false", "97, false", "100, false"})
  void aFirstTryGivesWhatTheRoundsGiveForTheSameCalls(int percentNull, boolean enough)
      throws Exception {
    String query =
        "SELECT count(*), %s FROM (SELECT CASE WHEN id %% 100 >= %d THEN 'text ' || id END AS body FROM tickets) t"
            .formatted(interval(SHARE), percentNull);
    sql.run("SET model_cache = 'off'");
    long calls = calls("CREATE TABLE by_rounds_%d AS %s".formatted(percentNull, query));

    assertThat(calls(query)).isEqualTo(calls).isEqualTo(percentNull < 100 ? SAMPLE : 0);
    assertThat(sql.rows(query)).isEqualTo(sql.rows("TABLE by_rounds_" + percentNull));
    sql.run("SET report_time = on");
    String notices = notices(query);
    assertThat(notices).containsOnlyOnce("estimate: from a sample");
    assertThat(notices.contains(" in 2 runs")).as(notices).isEqualTo(enough);
  }

  @Test
  void anAnswerThatWasNeverMetIsBounded() throws Exception {
    String never =
        withModel(interval("estimate_count(error => 0.05)") + " FROM tickets WHERE SCORE > 100");
    List<Double> ends = numbers("SELECT " + never);
    assertThat(ends.subList(0, 2)).containsOnly(0.0);
    assertThat(ends.getLast())
        .isCloseTo(30_000 * (1 - Math.pow(0.025, 1.0 / SAMPLE)), within(0.01));
    assertThat(sql.rows("SELECT " + never + " GROUP BY region")).isEmpty();
    assertThat(notices("SELECT " + never + " GROUP BY region"))
        .contains("has no row", "under 0.74%");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "100 * @estimate_share(ANGRY)@ FROM t",
        "100 * @estimate_share(CASE WHEN ANGRY THEN true ELSE false END)@ FROM t",
        "@estimate_avg(CASE WHEN ANGRY THEN 100 ELSE 0 END, bounds => ARRAY[0, 100])@ FROM t",
        "@estimate_count()@ FROM t WHERE ANGRY",
        "@estimate_count(relative_error => 0.1)@ FROM t WHERE ANGRY",
        "@estimate_count() FILTER (WHERE ANGRY)@ FROM t",
        "@estimate_count()@ FROM t GROUP BY ANGRY HAVING ANGRY"
      })
  void aFailedRowCountsAgainstBothEnds(String shape) throws Exception {
    String rows =
        "WITH t AS (SELECT CASE WHEN id <= 5 THEN 'REFUSEDROW ' || id ELSE body END AS body FROM tickets WHERE id <= 100) SELECT ";
    UnaryOperator<String> end = name -> withModel(rows + shape.replaceAll("@(.*)@", name + "($1)"));
    assertThatThrownBy(() -> sql.run(end.apply("estimate_low")))
        .isInstanceOfSatisfying(
            SQLException.class, e -> assertThat(e.getSQLState()).startsWith("38"));
    sql.run("SET model_error_policy = 'null'");
    double sure =
        sql.number(withRule("SELECT count(*) FROM tickets WHERE id BETWEEN 6 AND 100 AND ANGRY"));
    assertThat(sql.number(end.apply("estimate_low"))).isCloseTo(sure, within(1e-9));
    assertThat(sql.number(end.apply("estimate_high"))).isCloseTo(sure + 5, within(1e-9));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT CASE WHEN SCORE > 100 THEN 1 END, estimate_share(ANGRY, error => 0.05) FROM tickets GROUP BY 1",
        "SELECT LABEL, CASE WHEN SCORE > 100 THEN 1 END, estimate_count(relative_error => 0.2) FROM tickets GROUP BY 1, 2"
      })
  void aLabelThatIsAlwaysNullDoesNotMakeTheSampleGrow(String query) throws Exception {
    assertThat(coldCalls(withModel(query))).isLessThan(3000);
  }

  /** In the shape, @ is a query of an estimate by region. */
  private void assertAsksOnlyAboutEurope(String shape) throws Exception {
    coldCalls(
        shape.replace(
            "@",
            """
            SELECT region, estimate_share(ai_filter(id || ' [tag:' || coalesce(region, 'none') || ']', 'Is it?'),
              relative_error => 0.3) AS share
            FROM tickets GROUP BY 1"""));
    assertThat(cluster.gateway().stats().tags).containsOnlyKeys("eu");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "@ HAVING region = 'eu'",
        "SELECT * FROM (@ ORDER BY 1) e (place) WHERE place IN ('eu', 'mars') AND share > 0",
        "WITH e AS (@) SELECT share FROM e WHERE region = 'eu'"
      })
  void aGrowingSampleSkipsTheGroupsWhoseKeysAnOuterFilterDrops(String shape) throws Exception {
    assertAsksOnlyAboutEurope(shape);
  }

  @Test
  @KnownBug(value = "Z1448", failure = "keys not expected")
  void aGrowingSampleSkipsTheGroupsThatALimitDrops() throws Exception {
    assertAsksOnlyAboutEurope("@ ORDER BY 1 LIMIT 1");
  }

  @Test
  void explainPricesOnlyTheGroupsThatAnOuterFilterKeeps() throws Exception {
    String query = "SELECT region, %s FROM tickets WHERE id %% 10 >= 3 GROUP BY 1".formatted(SHARE);
    String one = query + " HAVING region = 'eu'";
    assertThat(sql.rows("EXPLAIN " + one)).asString().contains("total: calls " + SAMPLE + ",");
    assertThat(sql.rows(one)).hasSize(1).isSubsetOf(sql.rows(query));
  }

  @Test
  void explainAnalyzeCountsTheCallsOfAGrowingSample() throws Exception {
    sql.run("CLEAR MODEL CACHE");
    cluster.gateway().reset();
    assertThat(sql.rows("EXPLAIN ANALYZE " + GROWING))
        .asString()
        .contains("total: calls " + cluster.gateway().stats().arrivals + ",");
  }

  @Test
  @KnownBug(value = "Z1449", failure = "0.0 to be greater than")
  void aGrowingSampleIsBoughtInBatchesUnderADeadline() throws Exception {
    sql.run("ALTER GATEWAY main SET (batch = 'on', batch_poll = '1s')");
    sql.run("CLEAR MODEL CACHE");
    sql.run("SUBMIT JOB patient DEADLINE '8 hours' AS CREATE TABLE patient AS " + GROWING);
    sql.run("WAIT FOR JOB patient");
    assertThat(sql.number("SELECT batched_calls FROM system.jobs WHERE name = 'patient'"))
        .isPositive();
  }

  @Test
  void aSampleThatGrowsPaysForNoRowTwice() throws Exception {
    sql.run("SET model_cache = 'off'; SET model_error_policy = 'null'");
    long calls =
        calls(
            "SELECT estimate_count(relative_error => 0.2) FROM (SELECT id || CASE WHEN id % 50 = 0 THEN ' REFUSEDROW' ELSE '' END AS body FROM tickets) t WHERE "
                + SCORE
                + " < 5");
    assertThat(calls).isBetween(1000L, 8000L).isEqualTo(cluster.gateway().stats().distinctInputs);
  }

  @Test
  void aJobAViewAndMergedFilesGiveTheSameEstimates() throws Exception {
    sql.run(
        "CREATE TABLE parts WITH (auto_optimize = 'off') AS SELECT * FROM tickets WHERE id % 3 = 0");
    sql.run("INSERT INTO parts SELECT * FROM tickets WHERE id % 3 = 1");
    String query =
        "SELECT region, %s AS label, %s FROM parts GROUP BY 1, 2"
            .formatted(LABEL, interval("estimate_count(relative_error => 0.3)"));
    sql.run("CLEAR MODEL CACHE");
    sql.run("SET max_model_calls = 300");
    sql.run("SUBMIT JOB counted AS CREATE TABLE counted AS " + query);
    assertThatThrownBy(() -> sql.run("WAIT FOR JOB counted"))
        .hasMessageContaining("max_model_calls");
    sql.run("RESET max_model_calls");
    sql.run("RESUME JOB counted");
    sql.run("WAIT FOR JOB counted");
    var ofJob = sql.rows("TABLE counted");
    assertThat(sql.rows("TABLE system.provenance")).asString().contains("estimate: from a sample");

    sql.run("CREATE MATERIALIZED VIEW kept AS " + query);
    assertThat(sql.rows("TABLE kept")).hasSameElementsAs(ofJob);
    sql.run("OPTIMIZE parts");
    assertThat(calls(query)).isZero();
    assertThat(sql.rows(query)).hasSameElementsAs(ofJob);

    sql.run("INSERT INTO parts SELECT * FROM tickets WHERE id % 3 = 2");
    sql.run("REFRESH MATERIALIZED VIEW kept");
    assertThat(sql.rows("TABLE kept")).containsExactlyInAnyOrderElementsOf(sql.rows(query));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          0A000 | estimate_share(DISTINCT ANGRY) FROM tickets
          0A000 | estimate_share(ANGRY) OVER () FROM tickets
          0A000 | estimate_share(ANGRY), max(SCORE) FROM tickets
          0A000 | estimate_count(), count(*) FROM tickets WHERE ANGRY
          0A000 | estimate_share(ANGRY) FROM tickets GROUP BY ROLLUP (region)
          0A000 | estimate_share(ai_filter(body, 'a', agreement => 0.9)) FROM tickets
          0A000 | estimate_share(ANGRY AND random() < 0.5) FROM tickets
          0A000 | estimate_count() FROM (SELECT DISTINCT LABEL FROM tickets) t
          0A000 | (SELECT estimate_share(ANGRY) FROM tickets WHERE id > k) FROM teams
          0A000 | estimate_avg(SCORE, relative_error => 0.1) FROM tickets
          0A000 | estimate_low(e) FROM (SELECT estimate_share(ANGRY) AS e FROM tickets) t
          22023 | estimate_avg(SCORE * 2) FROM tickets
          22023 | estimate_avg(SCORE, bounds => ARRAY[5, 1]) FROM tickets
          22023 | estimate_share(ANGRY, error => 0) FROM tickets
          22023 | estimate_share(ANGRY, error => 0.1, relative_error => 0.1) FROM tickets
          22003 | estimate_avg(id, bounds => ARRAY[0, 10]) FROM tickets
          42883 | estimate_share(body) FROM tickets
          42803 | 1 FROM tickets WHERE estimate_share(ANGRY) > 0
          """)
  void whatCannotKeepThePromiseIsRefusedWithoutACall(String state, String query) {
    cluster.gateway().reset();
    assertThatThrownBy(() -> sql.run("SELECT " + withModel(query)))
        .isInstanceOfSatisfying(
            SQLException.class,
            e -> assertThat(e.getSQLState()).as(e.getMessage()).isEqualTo(state));
    assertThat(cluster.gateway().stats().arrivals).isZero();
  }

  @Test
  void filesOfOneNameAreDrawnApart() throws Exception {
    Path first = cluster.dir().resolve("part-0.parquet");
    sql.run(
        "COPY (SELECT 'note ' || n AS body, n < 2 AS early FROM generate_series(1, 2) n) TO '%s' (FORMAT parquet)"
            .formatted(first));
    for (int day = 0; day < 600; day++) {
      Files.copy(
          first,
          Files.createDirectories(cluster.dir().resolve("days/d" + day))
              .resolve(first.getFileName()));
    }
    assertThat(
            sql.number(
                "SELECT estimate_share(early AND %s IS NOT NULL, error => 0.07) FROM read_parquet('%s/days/*/*.parquet')"
                    .formatted(ANGRY, cluster.dir())))
        .isBetween(0.29, 0.71);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "nullif(greatest(SCORE, 89), 89) > 94",
        "substring(SCORE::text FROM '^9(.)')::int > 4",
        "ai_score(CASE WHEN id % 10 = 5 THEN body END, 'How urgent?') > 49 OR id < 0",
        "ai_score(CASE WHEN id % 10 = 5 THEN body END, 'How urgent?') > 49 AND id > 0",
        "ai_score(body, CASE WHEN id % 10 = 5 THEN 'How urgent?' END) > 49"
      })
  void aSampleGrowsUntilEnoughRowsHaveAValue(String sparse) throws Exception {
    List<Double> ends =
        numbers(
            withModel(
                "SELECT %s FROM tickets WHERE id %% 10 > 2"
                    .formatted(interval("estimate_share(" + sparse + ", error => 0.1)"))));
    assertThat(ends.getLast() - ends.getFirst()).isLessThanOrEqualTo(0.2);
  }

  @Test
  void theNoticeTellsOfTheSmallerOfTwoSamples() throws Exception {
    assertThat(
            notices(
                "SELECT %s, estimate_avg(%s) FROM tickets WHERE id < 900".formatted(SHARE, SCORE)))
        .contains("from a sample of about 405 of the 899 rows");
  }

  @Test
  void anEstimateThatNothingReadsCostsNothing() throws Exception {
    assertThat(
            coldCalls(
                "SELECT a FROM (SELECT %s AS a, estimate_share(%s > 97, relative_error => 0.3) FROM tickets) both_"
                    .formatted(SHARE, SCORE)))
        .isLessThanOrEqualTo(SAMPLE);
  }
}
