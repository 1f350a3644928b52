package dev.lanternfish.acceptance.planning;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multisets;
import dev.lanternfish.acceptance.Postgres;
import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.acceptance.planning.LimitedQueries.Limited;
import dev.lanternfish.cli.demo.Sql;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Generated queries under a LIMIT must give PostgreSQL's rows, and each must make calls in
 * proportion to its LIMIT, not to its tables. Run more with {@code -Dseeds.first=N
 * -Dseeds.count=M}.
 */
class RandomLimitsTest {
  private static final int FIRST_SEED = Integer.getInteger("seeds.first", 1);
  private static final int SEEDS = Integer.getInteger("seeds.count", 12);

  /** Two workers' sub-batches. */
  private static final int SLACK = 4;

  /**
   * A result row is made of up to two rows from each of three sources, and half of all rows are
   * rejected.
   */
  private static final int CALLS_FOR_A_ROW = 12;

  @AutoClose
  private static final TestCluster CLUSTER = TestCluster.startCheckingPasses(2).withModels(20_000);

  @AutoClose private static final Postgres POSTGRES = Postgres.start();
  @AutoClose private static Sql ours;
  @AutoClose private static Sql reference;

  @BeforeAll
  static void createTables() throws Exception {
    ours = ComparedSessions.ours(CLUSTER, "limited-tables.sql");
    reference = ComparedSessions.reference(POSTGRES, "limited-tables.sql");
    ours.run("CREATE MODEL warm WITH (gateway = 'main', temperature = 0.7)");
    reference.run("CREATE INDEX ON replies (post); ANALYZE; SET jit = off");
  }

  static Stream<Arguments> shapes() {
    return Stream.of(
        shape("one source", LimitedQueries::alone),
        shape("unions", LimitedQueries::union),
        shape("joins", LimitedQueries::join),
        shape("random answers", LimitedQueries::randomAnswers),
        shape("a count for each row", LimitedQueries::countOfEachRow));
  }

  private static Arguments shape(String name, Function<LimitedQueries, Limited> shape) {
    return Arguments.of(name, shape);
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("shapes")
  void aLimitGivesItsRowsForFewCalls(String name, Function<LimitedQueries, Limited> shape) {
    SoftAssertions softly = new SoftAssertions();
    for (int seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
      Limited query = shape.apply(new LimitedQueries(seed));
      String description = "%s, seed %d: %s".formatted(name, seed, query.sql());
      try {
        check(query, description, softly);
      } catch (SQLException e) {
        softly.fail("error in " + description + ": " + e.getMessage(), e);
      }
    }
    softly.assertAll();
  }

  private static void check(Limited query, String description, SoftAssertions softly)
      throws SQLException {
    List<List<String>> all =
        reference.rows(query.all().replace(LimitedQueries.WARM, "") + query.order());
    CLUSTER.gateway().reset();
    int wanted = checkRows(query, all, softly);
    softly
        .assertThat(CLUSTER.gateway().stats().rows)
        .as("calls of %s", description)
        .isLessThanOrEqualTo((long) CALLS_FOR_A_ROW * (wanted + SLACK));
    if (query.count() % 3 == 0) {
      // Rows without a partner may come last, where only a large LIMIT reaches.
      checkRows(new Limited(query.all(), query.order(), all.size() + 1), all, softly);
    }
  }

  /** Returns how many there should be. */
  private static int checkRows(Limited query, List<List<String>> all, SoftAssertions softly)
      throws SQLException {
    int wanted = query.count() < 0 ? all.size() : Math.min(query.count(), all.size());
    List<List<String>> rows = ours.rows(query.sql());
    if (query.order().isEmpty()) {
      softly.assertThat(rows).as("rows of %s", query.sql()).hasSize(wanted);
      softly
          .assertThat(Multisets.difference(HashMultiset.create(rows), HashMultiset.create(all)))
          .as("rows of %s", query.sql())
          .isEmpty();
    } else {
      softly.assertThat(rows).as("rows of %s", query.sql()).isEqualTo(all.subList(0, wanted));
    }
    return wanted;
  }

  /** Each is a corner of a rewrite that saves calls. */
  @ParameterizedTest
  @MethodSource
  void aLimitChangesNoRow(String query) throws SQLException {
    List<List<String>> all =
        reference.rows(query.replace(LimitedQueries.WARM, "") + " ORDER BY 1, 2");
    SoftAssertions softly = new SoftAssertions();
    for (int count : List.of(3, 1000)) {
      checkRows(new Limited(query, "", count), all, softly);
      checkRows(new Limited(query, " ORDER BY 1, 2", count), all, softly);
    }
    checkRows(new Limited(query, "", -1), all, softly);
    softly.assertAll();
  }

  static Stream<String> aLimitChangesNoRow() throws Exception {
    return Scripts.read("limited-corners.sql").lines().filter(line -> !line.startsWith("--"));
  }
}
