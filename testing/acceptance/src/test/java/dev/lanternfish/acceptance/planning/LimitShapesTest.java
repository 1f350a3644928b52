package dev.lanternfish.acceptance.planning;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multisets;
import com.google.common.collect.Streams;
import dev.lanternfish.acceptance.TestCluster;
import dev.lanternfish.acceptance.planning.LimitShape.Ending;
import dev.lanternfish.acceptance.planning.LimitShape.Operator;
import dev.lanternfish.cli.demo.Sql;
import dev.lanternfish.planner.calls.Obstacle;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * Stacks of up to three operators under a LIMIT, against plain SQL's rows and the promise's calls.
 * It runs every single operator, and a sample of the deeper stacks. {@code -Dshapes.count=50000}
 * runs them all, and {@code -Dshapes.seed=N} another sample.
 */
class LimitShapesTest {
  private static final int SAMPLE = Integer.getInteger("shapes.count", 30);
  private static final long SEED = Long.getLong("shapes.seed", 1);

  /** Two workers' sub-batches. */
  private static final int SLACK = 16;

  /** What one shape did wrong, in words. */
  private record Verdict(List<String> wrongRows, List<String> spareCalls) {}

  private static final Map<LimitShape, Verdict> VERDICTS = new HashMap<>();

  @AutoClose
  private static final TestCluster CLUSTER = TestCluster.startCheckingPasses(2).withModels(20_000);

  @AutoClose private static Sql sql;

  @BeforeAll
  static void createTables() throws Exception {
    CLUSTER.gateway().configure(Map.of("true_percent", 100, "median", "1ms", "tail_share", 0));
    sql = CLUSTER.connect();
    sql.run("CREATE MODEL warm WITH (gateway = 'main', temperature = 0.7)");
    sql.run(
        "CREATE TABLE items AS SELECT id FROM generate_series(1, %d) id"
            .formatted(LimitShape.ITEMS));
    sql.run("SET model_hedging = 'off'; SET model_sub_batch = 8; SET statement_timeout = '60s'");
  }

  private static Stream<Verdict> verdicts() {
    return Streams.concat(LimitShape.ofDepth(1), sample(2), sample(3))
        .map(LimitShapesTest::verdict);
  }

  private static Stream<LimitShape> sample(int depth) {
    List<LimitShape> all = new ArrayList<>(LimitShape.ofDepth(depth).toList());
    Collections.shuffle(all, new Random(SEED));
    return all.stream().limit(SAMPLE);
  }

  private static Verdict verdict(LimitShape shape) {
    return VERDICTS.computeIfAbsent(
        shape,
        _ -> {
          String run = "s" + VERDICTS.size();
          try {
            return judge(shape, run);
          } catch (SQLException e) {
            return new Verdict(List.of(shape + ": " + e + " in " + shape.limited(run)), List.of());
          }
        });
  }

  private static Verdict judge(LimitShape shape, String run) throws SQLException {
    CLUSTER.gateway().reset();
    List<List<String>> rows = sql.rows(shape.limited(run));
    OptionalInt last =
        rows.size() == LimitShape.COUNT && rows.getLast().getFirst() instanceof String id
            ? OptionalInt.of(Integer.parseInt(id))
            : OptionalInt.empty();
    var stats = CLUSTER.gateway().stats();
    List<String> spareCalls = new ArrayList<>();
    for (int level = 0; level < shape.operators().size(); level++) {
      long calls = stats.tag(LimitShape.tag(run, level)).arrivals;
      long most = shape.mostCalls(level, last, SLACK);
      if (calls > most) {
        spareCalls.add(
            "%s: operator %d made %d calls for %d".formatted(shape, level + 1, calls, most));
      }
    }
    return new Verdict(
        areRight(shape.ending(), rows, sql.rows(shape.plain(run)))
            ? List.of()
            : List.of(shape + ": " + rows + " from " + shape.limited(run)),
        spareCalls);
  }

  /** Rows that tie, or that have no order, may be any of them. */
  private static boolean areRight(Ending ending, List<List<String>> rows, List<List<String>> all) {
    List<List<String>> page = all.stream().skip(ending.offset).limit(LimitShape.COUNT).toList();
    return rows.size() == page.size()
        && Multisets.containsOccurrences(HashMultiset.create(all), HashMultiset.create(rows))
        && (ending == Ending.UNORDERED
            || Lists.transform(rows, List::getFirst).equals(Lists.transform(page, List::getFirst)));
  }

  private static void assertKeepsToTheBound(Ending ending, Operator... operators) {
    assertThat(verdict(new LimitShape(List.of(operators), ending)).spareCalls()).isEmpty();
  }

  @Test
  void everyShapeGivesThePlainRows() {
    assertThat(verdicts().flatMap(verdict -> verdict.wrongRows().stream()).toList()).isEmpty();
  }

  @Test
  void everyShapeKeepsToTheBound() {
    assertThat(verdicts().flatMap(verdict -> verdict.spareCalls().stream()).collect(joining("\n")))
        .isEmpty();
  }

  @Test
  void explainNamesNoObstacleThatThePromiseDoesNotExcuse() throws SQLException {
    String[] bugs =
        Stream.of(Obstacle.values())
            .filter(obstacle -> !obstacle.isExcused())
            .map(obstacle -> obstacle.describe(""))
            .toArray(String[]::new);
    for (LimitShape shape : Streams.concat(LimitShape.ofDepth(1), sample(2), sample(3)).toList()) {
      assertThat(sql.rows("EXPLAIN " + shape.limited("plan")).toString())
          .as("%s", shape)
          .doesNotContain(bugs);
    }
  }

  @Test
  void aFullJoinStopsWhereNullsComeFirst() {
    assertKeepsToTheBound(Ending.NULLS_FIRST, Operator.FULL_JOIN);
  }

  @Test
  void exceptAsksNothingAboutTheRowsThatItRemoves() {
    assertKeepsToTheBound(Ending.ASCENDING, Operator.FILTER, Operator.EXCEPT);
  }

  @Test
  void aRareBranchStopsAtTheLastRow() {
    assertKeepsToTheBound(Ending.ASCENDING, Operator.EXISTS, Operator.RARE_BRANCH);
  }

  @Test
  void joinedGroupsThatAnOffsetSkipsCostNothing() {
    assertKeepsToTheBound(Ending.LATER_PAGE, Operator.JOINED_GROUP);
  }

  @Test
  void aSubqueryStopsUnderAKeyThatCanFail() {
    assertKeepsToTheBound(Ending.QUOTIENT, Operator.EXISTS);
  }

  @Test
  void lagOfAnAnswerStopsInAnotherOrder() {
    assertKeepsToTheBound(Ending.NULLS_FIRST, Operator.LAG);
  }
}
