package dev.lanternfish.acceptance.planning;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.acceptance.Postgres;
import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.cli.demo.Sql;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/**
 * Generated queries must give the rows of a naive, lazy, row-at-a-time reference, and make no more
 * calls than it makes distinct ones. The reference is PostgreSQL, with the fake model written as
 * functions that report each call. Run more with {@code -Dseeds.first=N -Dseeds.count=M}.
 */
class RandomCallsTest {
  private static final int FIRST_SEED = Integer.getInteger("seeds.first", 1);
  private static final int SEEDS = Integer.getInteger("seeds.count", 150);

  @AutoClose private static final TestCluster CLUSTER = TestCluster.start(2, 1).withModels(20_000);
  @AutoClose private static final Postgres POSTGRES = Postgres.start();
  @AutoClose private static Sql ours;
  @AutoClose private static Sql reference;

  @BeforeAll
  static void createTables() throws Exception {
    CLUSTER.gateway().configure(Map.of("true_percent", 50));
    ours = CLUSTER.connect();
    ours.run(Scripts.read("uniform-tables.sql"));
    ours.run("SET model_cache = 'off'; SET model_hedging = 'off'; SET statement_timeout = '60s'");
    reference = new Sql(POSTGRES.connect());
    reference.run(Scripts.read("uniform-tables.sql") + Scripts.read("reference-model.sql"));
  }

  @TestFactory
  Stream<DynamicTest> agreesWithTheReference() {
    return seeds(QueryGenerator::next);
  }

  @TestFactory
  Stream<DynamicTest> stoppingEarlyLosesNoRow() {
    return seeds(EarlyStopGenerator::nextWithEarlyStop);
  }

  @TestFactory
  Stream<DynamicTest> limitingPartnersLosesNoRow() {
    return seeds(EarlyStopGenerator::nextOverPartners);
  }

  @TestFactory
  Stream<DynamicTest> searchingTogetherLosesNoRow() {
    return seeds(EarlyStopGenerator::nextWithSearches);
  }

  @TestFactory
  Stream<DynamicTest> pacingWindowsLosesNoRow() {
    return seeds(EarlyStopGenerator::nextOverWindows);
  }

  @TestFactory
  Stream<DynamicTest> pacingRowByRowLosesNoRow() {
    return seeds(EarlyStopGenerator::nextByRow);
  }

  private static Stream<DynamicTest> seeds(
      Function<EarlyStopGenerator, QueryGenerator.Generated> kind) {
    return IntStream.range(FIRST_SEED, FIRST_SEED + SEEDS)
        .mapToObj(
            seed ->
                DynamicTest.dynamicTest(
                    "seed " + seed, () -> check(seed, kind.apply(new EarlyStopGenerator(seed)))));
  }

  private static void check(int seed, QueryGenerator.Generated query) throws SQLException {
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
    if (query.comparable()) {
      assertThat(CLUSTER.gateway().stats().rows)
          .as("calls of %s", description)
          .isLessThanOrEqualTo(referenceCalls(query.sql()));
    }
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
