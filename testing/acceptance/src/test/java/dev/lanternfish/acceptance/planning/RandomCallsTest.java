package dev.lanternfish.acceptance.planning;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.acceptance.Postgres;
import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.knownbugs.KnownBug;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Generated queries must give the rows of a naive, lazy, row-at-a-time reference, and make no more
 * calls than it makes distinct ones. The reference is PostgreSQL, with the fake model written as
 * functions that report each call. Run more with {@code -Dseeds.first=N -Dseeds.count=M}.
 */
class RandomCallsTest {
  private static final int FIRST_SEED = Integer.getInteger("seeds.first", 1);
  private static final int SEEDS = Integer.getInteger("seeds.count", 150);

  @AutoClose
  private static final TestCluster CLUSTER = TestCluster.startCheckingPasses(2).withModels(20_000);

  @AutoClose private static final Postgres POSTGRES = Postgres.start();
  @AutoClose private static Sql ours;
  @AutoClose private static Sql reference;

  @BeforeAll
  static void createTables() throws Exception {
    ours = ComparedSessions.ours(CLUSTER, "uniform-tables.sql");
    reference = ComparedSessions.reference(POSTGRES, "uniform-tables.sql");
  }

  @TestFactory
  Stream<DynamicTest> agreesWithTheReference() {
    // These once made more calls. The first has a left join to groups that nothing reads, and the
    // last a costly subquery in ON and cheap ones in WHERE.
    return IntStream.concat(IntStream.of(583, 11_559, 91_865), seeds())
        .mapToObj(seed -> DynamicTest.dynamicTest("seed " + seed, () -> checkAlone(seed)));
  }

  /** In these, answers leave one side of a join without rows, so the other need never start. */
  @ParameterizedTest
  @ValueSource(ints = {10_326, 10_404, 10_926})
  @KnownBug(
      value = "K31",
      failure = "calls of seed .* to be less than or equal to",
      intermittent = true)
  void aJoinWithAnEmptySideAsksNothingAboutTheOther(int seed) throws SQLException {
    checkAlone(seed);
  }

  /**
   * In these, answers leave one side of a join without rows, and PostgreSQL then never starts the
   * other. Here the two run at once, which must cost no more than it does today.
   */
  @ParameterizedTest
  @ValueSource(ints = {10_326, 10_404, 10_926})
  void bothSidesOfAJoinAreAskedAbout(int seed) throws SQLException {
    QueryGenerator.Generated query = new QueryGenerator(seed).next();
    assertThat(reference.rows(query.sql())).isEmpty();
    assertThat(check(seed, query)).isLessThanOrEqualTo(referenceCalls(query.sql()) + 3);
  }

  /**
   * Which rows are asked about before a LIMIT is met depends on the plan, and on slack. So here the
   * bound is on the calls of all the seeds together.
   */
  @ParameterizedTest(name = "{0}")
  @MethodSource
  void stoppingEarlyLosesNoRowAndSavesCalls(
      String family, Function<EarlyStopGenerator, QueryGenerator.Generated> kind)
      throws SQLException {
    long calls = 0;
    long theirs = 0;
    for (int seed : seeds().toArray()) {
      QueryGenerator.Generated query = kind.apply(new EarlyStopGenerator(seed));
      calls += check(seed, query);
      theirs += referenceCalls(query.sql());
    }
    System.out.printf("%s: %d calls, and the reference %d%n", family, calls, theirs);
    assertThat(calls).isBetween(1L, theirs);
  }

  /** The client's row limit paces the same shapes as the LIMIT that is taken off them. */
  @ParameterizedTest(name = "{0}")
  @MethodSource("stoppingEarlyLosesNoRowAndSavesCalls")
  void fetchingInPartsLosesNoRow(
      String family, Function<EarlyStopGenerator, QueryGenerator.Generated> kind)
      throws SQLException {
    for (int seed : seeds().limit(SEEDS / 10).toArray()) {
      QueryGenerator.Generated query = kind.apply(new EarlyStopGenerator(seed));
      String sql = query.sql().replaceFirst(" LIMIT \\d+( OFFSET \\d+)?$", "");
      List<List<String>> rows = new ArrayList<>();
      try {
        ours.run("BEGIN; DECLARE parts CURSOR FOR " + sql);
        for (int wanted = 1; rows.addAll(ours.rows("FETCH " + wanted + " FROM parts")); ) {
          wanted *= 3;
        }
      } finally {
        ours.run("ROLLBACK");
      }
      assertThat(comparable(rows, query))
          .as("%s, seed %d: %s", family, seed, sql)
          .isEqualTo(comparable(reference.rows(sql), query));
    }
  }

  static Stream<Arguments> stoppingEarlyLosesNoRowAndSavesCalls() {
    return Stream.of(
        family("early stops", EarlyStopGenerator::nextWithEarlyStop),
        family("partners", EarlyStopGenerator::nextOverPartners),
        family("searches", EarlyStopGenerator::nextWithSearches),
        family("windows", EarlyStopGenerator::nextOverWindows),
        family("row by row", EarlyStopGenerator::nextByRow),
        family("limits and sets", EarlyStopGenerator::nextThroughLimitsAndSets),
        family("many parts", EarlyStopGenerator::nextOverManyParts));
  }

  private static Arguments family(
      String name, Function<EarlyStopGenerator, QueryGenerator.Generated> kind) {
    return Arguments.of(name, kind);
  }

  private static IntStream seeds() {
    return IntStream.range(FIRST_SEED, FIRST_SEED + SEEDS);
  }

  private static void checkAlone(int seed) throws SQLException {
    QueryGenerator.Generated query = new QueryGenerator(seed).next();
    long calls = check(seed, query);
    if (query.comparable()) {
      assertThat(calls)
          .as("calls of seed %d: %s", seed, query.sql())
          .isLessThanOrEqualTo(referenceCalls(query.sql()));
    }
  }

  /** Compares the rows, and returns the calls. */
  private static long check(int seed, QueryGenerator.Generated query) throws SQLException {
    String description = "seed " + seed + ": " + query.sql();
    List<List<String>> expected = reference.rows(query.sql());
    CLUSTER.gateway().reset();
    List<List<String>> rows;
    try {
      rows = ours.rows(query.sql());
    } catch (SQLException e) {
      throw new AssertionError(description + "\n" + e.getMessage(), e);
    }
    assertThat(comparable(rows, query)).as(description).isEqualTo(comparable(expected, query));
    return CLUSTER.gateway().stats().rows;
  }

  private static List<String> comparable(List<List<String>> rows, QueryGenerator.Generated query) {
    Stream<String> lines = rows.stream().map(String::valueOf);
    return (query.ordered() ? lines : lines.sorted()).toList();
  }

  private static long referenceCalls(String sql) throws SQLException {
    Set<String> calls = new HashSet<>();
    try (Statement statement = reference.connection().createStatement()) {
      statement.execute(
          "SET client_min_messages = notice; " + sql + "; SET client_min_messages = warning");
      for (SQLWarning call = statement.getWarnings(); call != null; call = call.getNextWarning()) {
        calls.add(call.getMessage());
      }
    }
    return calls.size();
  }
}
