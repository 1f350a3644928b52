package dev.lanternfish.acceptance.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.fakemodel.FakeModel;
import dev.lanternfish.fakemodel.Stats;
import dev.lanternfish.knownbugs.KnownBug;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A deadline changes no row, and never costs more than none. Each generated query runs as a job
 * without one, and then as one or two jobs with one. {@code -Dseeds=500} searches further.
 */
class GeneratedDeadlinesTest {
  /** Each takes a relation of an id and a body, and gives one. */
  private static final List<String> CALLS =
      List.of(
          "SELECT id, ai_summarize(body) AS body FROM (%s) t",
          "SELECT id, ai_classify(body, ARRAY['a', 'b', 'c']) || id %% 7 AS body FROM (%s) t",
          "SELECT id, CASE WHEN id %% 3 = 0 THEN ai_sentiment(body) ELSE body END AS body FROM (%s) t",
          "SELECT * FROM (%s) t WHERE ai_filter(body, 'Urgent?')",
          "SELECT * FROM (%s) t WHERE id %% 2 = 0 OR ai_filter(body, 'Polite?')");

  /**
   * These may take a second relation. None stops calls early, as a LIMIT or an EXISTS does: such
   * jobs send no batch, and their calls vary with timing (Z3960).
   */
  private static final List<String> OPERATORS =
      List.of(
          "SELECT t.id, t.body || u.body AS body FROM (%s) t JOIN (%s) u ON t.id = u.id",
          "SELECT t.* FROM (%s) t JOIN (%s) u ON length(t.body) %% 5 = u.id",
          "SELECT u.id, coalesce(t.body, '-') AS body FROM (%s) t RIGHT JOIN (%s) u ON length(t.body) %% 5 = u.id",
          "SELECT t.id, coalesce(u.body, t.body) AS body FROM (%s) t LEFT JOIN (%s) u ON t.id = u.id",
          "SELECT * FROM (%s) t WHERE length(body) %% 5 IN (SELECT id FROM (%s) u)",
          "SELECT * FROM (%s) t WHERE body NOT IN (SELECT body FROM (%s) u)",
          "SELECT * FROM (%s) t UNION ALL SELECT * FROM (%s) u",
          "SELECT * FROM (%s) t INTERSECT SELECT * FROM (%s) u",
          "SELECT * FROM (%s) t WHERE (SELECT sum(id) FROM (%s) u) > 0",
          "SELECT id %% 9 AS id, max(body) AS body FROM (%s) t GROUP BY 1",
          "SELECT id, lag(body, 1, '-') OVER (ORDER BY id, body) AS body FROM (%s) t");

  private static final List<String> TABLES =
      List.of(
          "SELECT * FROM tickets WHERE body LIKE '%x%'",
          "SELECT * FROM watched WHERE body LIKE '%x%'",
          "SELECT * FROM watched",
          "SELECT * FROM tickets WHERE id < 100");

  @AutoClose static final TestCluster CLUSTER = TestCluster.start(2, 1);

  @AutoClose
  static final FakeModel PROVIDER =
      FakeModel.start(Map.of("median", "2ms", "sigma", 0, "tail_share", 0, "batch_median", "20ms"));

  @AutoClose private final Sql sql = CLUSTER.connect();

  private record Result(List<List<String>> rows, long lines, long sold, double bill) {}

  GeneratedDeadlinesTest() throws Exception {}

  @BeforeAll
  static void load() throws Exception {
    try (Sql sql = CLUSTER.connect()) {
      sql.run(
          """
          CREATE TABLE tickets AS SELECT id, 'ticket ' || id %% 150 AS body FROM generate_series(1, 200) id;
          CREATE TABLE watched AS SELECT id, 'ticket ' || id AS body FROM generate_series(1, 4) id;
          CREATE GATEWAY patient WITH (url = '%s', requests_per_second = 10000, http = '2',
            batch = 'on', batch_poll = '50ms');
          CREATE MODEL quill WITH (gateway = 'patient', served_as = 'quill', input_price = 0.15, output_price = 0.6);
          ALTER MODEL quill SET DEFAULT"""
              .formatted(PROVIDER.url()));
    }
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 24));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aDeadlineGivesTheSameRowsForNoMore(int seed) throws SQLException {
    compare(seed, OPERATORS, 0.25);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  @KnownBug(value = "Z3960", failure = "to be less than or equal to", intermittent = true)
  void soItDoesBesideACountThatStopsItsCalls(int seed) throws SQLException {
    compare(seed, List.of("SELECT * FROM (%s) t WHERE (SELECT count(*) FROM (%s) u) > 0"), 1);
  }

  /** Takes the share of the operators' second relations that have calls. */
  private void compare(int seed, List<String> operators, double asked) throws SQLException {
    var random = new SplittableRandom(seed);
    String query = pick(random, CALLS).formatted("SELECT * FROM tickets");
    for (int steps = random.nextInt(1, 3); steps > 0; steps--) {
      String other = maybeAsked(random, asked, pick(random, TABLES));
      query = maybeAsked(random, 0.4, pick(random, operators).formatted(query, other));
    }
    sql.run(
        "SET model_hedging = off; SET small_table_rows = " + (random.nextBoolean() ? 1 : 10_000));
    // A failed line is bought live, and a live call waits for no other job's batch.
    int jobs = random.nextInt(1, 3);
    PROVIDER.client().configure(Map.of("share_lines_failed", jobs == 1 ? 0.1 : 0));

    Result live = run(query, "", 1);
    Result patient = run(query, "DEADLINE '1 hour'", jobs);

    assertThat(patient.rows).as("%s", query).isEqualTo(live.rows);
    assertThat(patient.lines).as("%s", query).isLessThanOrEqualTo(live.sold);
    // Z3524: beside an empty table, how many live calls either job makes is a matter of timing.
    if (!query.contains("'%x%'")) {
      assertThat(patient.sold).as("%s", query).isLessThanOrEqualTo(live.sold);
      assertThat(patient.bill).as("%s", query).isLessThanOrEqualTo(live.bill + 1e-9);
    }
  }

  @Test
  @KnownBug(value = "Z3524", failure = "expected: 0L but was", intermittent = true)
  void noLiveCallGoesOutBeforeAJoinFindsItsOtherSideEmpty() throws SQLException {
    String slowlyEmpty = "SELECT id FROM generate_series(1, 3000000) id WHERE md5(id::text) = ''";
    String query =
        OPERATORS
            .get(2)
            .formatted(CALLS.getFirst().formatted("SELECT * FROM tickets"), slowlyEmpty);
    sql.run("SET small_table_rows = 1");
    assertThat(run(query, "DEADLINE '1 hour'", 1).sold).isZero();
  }

  /** Z6609. Without its checks, each of these jobs buys all its answers in batches. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aTargetThatChecksItsRowsCostsNoBatch(int seed) throws SQLException {
    String answers =
        pick(new SplittableRandom(seed), CALLS.subList(0, 3)).formatted("TABLE tickets");
    String write =
        List.of(
                "INSERT INTO checked " + answers,
                "UPDATE checked SET id = id + 1, body = ai_summarize(body)",
                "MERGE INTO checked c USING tickets t ON c.id = t.id + 1000 WHEN NOT MATCHED THEN INSERT VALUES (t.id, ai_summarize(t.body))")
            .get(seed);
    PROVIDER.client().configure(Map.of("share_lines_failed", 0));
    List<Long> lines = new ArrayList<>();
    for (String check : List.of("DROP", "SET")) {
      sql.run("CREATE TABLE checked AS TABLE tickets");
      sql.run(
          "ALTER TABLE checked ALTER id %1$s NOT NULL, ALTER body %1$s NOT NULL".formatted(check));
      sql.run("CLEAR MODEL CACHE");
      PROVIDER.client().reset();
      sql.run("SUBMIT JOB checking DEADLINE '1 hour' AS " + write);
      sql.run("WAIT FOR JOB checking");
      lines.add(PROVIDER.client().stats().batches.billedLines);
      sql.run("DROP JOB checking");
      sql.run("DROP TABLE checked");
    }
    assertThat(lines.getLast()).as(write).isEqualTo(lines.getFirst()).isPositive();
  }

  private static String maybeAsked(SplittableRandom random, double share, String rows) {
    return random.nextDouble() < share ? pick(random, CALLS).formatted(rows) : rows;
  }

  private static String pick(SplittableRandom random, List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /**
   * With no answer stored. It checks that the jobs agree, and that their bill is the provider's.
   */
  private Result run(String query, String deadline, int jobs) throws SQLException {
    sql.run("CLEAR MODEL CACHE");
    PROVIDER.client().reset();
    for (int job = 0; job < jobs; job++) {
      sql.run(
          "SUBMIT JOB j%1$d %2$s AS CREATE TABLE j%1$d AS %3$s".formatted(job, deadline, query));
    }
    List<List<List<String>>> results = new ArrayList<>();
    double cost = 0;
    for (int job = 0; job < jobs; job++) {
      sql.run("WAIT FOR JOB j" + job);
      results.add(sql.rows("SELECT * FROM j%d ORDER BY 1, 2".formatted(job)));
      cost += sql.number("SELECT cost FROM system.jobs WHERE name = 'j%d'".formatted(job));
      sql.run("DROP JOB j" + job);
      sql.run("DROP TABLE j" + job);
    }
    Stats sold = PROVIDER.client().stats();
    assertThat(results.getLast()).as("%s", query).isEqualTo(results.getFirst());
    assertThat(cost).as("%s %s", deadline, query).isCloseTo(sold.bill, within(1e-9));
    return new Result(
        results.getFirst(),
        sold.batches.billedLines,
        sold.arrivals + sold.batches.billedLines,
        sold.bill);
  }
}
