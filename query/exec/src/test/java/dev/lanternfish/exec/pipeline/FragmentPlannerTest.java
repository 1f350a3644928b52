package dev.lanternfish.exec.pipeline;

import static dev.lanternfish.core.type.SqlType.BIGINT;
import static dev.lanternfish.core.type.SqlType.INTEGER;
import static dev.lanternfish.core.type.SqlType.TEXT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.exec.TestTask;
import dev.lanternfish.exec.stream.StreamingOperator;
import dev.lanternfish.expr.library.Functions;
import dev.lanternfish.plan.GroupingSets;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.Project;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.SortKey;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class FragmentPlannerTest {
  private static final int DRIVERS = 4;
  private static final Scan NUMBERS = TestTask.scan(BIGINT);

  private TestTask task;

  /** Each driver reads the numbers from 0, in so many pages of 100. */
  private TestTask reading(long pages) {
    task =
        new TestTask(
            ModelSettings.DEFAULT,
            DRIVERS,
            _ ->
                LongStream.range(0, pages)
                    .mapToObj(
                        page ->
                            Values.page(
                                NUMBERS.types(),
                                LongStream.range(page * 100, page * 100 + 100)
                                    .mapToObj(List::of)
                                    .toList()))
                    .iterator());
    return task;
  }

  @AfterEach
  void everythingIsFreed() {
    task.close();
    await().until(() -> task.memory.usedBytes() == 0);
  }

  @Test
  void aMergeKeepsTheOrder() throws Exception {
    reading(50)
        .startThen(
            NUMBERS,
            (rows, planner) ->
                planner.merge(rows, NUMBERS.types(), List.of(new SortKey(0, false, false))));
    assertThat(task.readAll())
        .isEqualTo(
            LongStream.range(0, 5000 * DRIVERS).mapToObj(i -> List.of(i / DRIVERS)).toList());
  }

  @Test
  void equalKeysMeetInOneDriver() throws Exception {
    Map<Object, Set<Integer>> driversByKey = new ConcurrentHashMap<>();
    reading(300)
        .startThen(
            NUMBERS,
            (rows, planner) ->
                planner
                    .partition(rows, NUMBERS.types(), List.of(0))
                    .then(
                        context ->
                            StreamingOperator.mapping(
                                page -> {
                                  for (Object key : Values.readAll(BIGINT, page.getBlock(0))) {
                                    driversByKey
                                        .computeIfAbsent(key, _ -> ConcurrentHashMap.newKeySet())
                                        .add(context.driver());
                                  }
                                  return page;
                                })));
    assertThat(task.readAll()).hasSize(30_000 * DRIVERS);
    assertThat(Set.copyOf(driversByKey.values()))
        .containsExactlyInAnyOrder(Set.of(0), Set.of(1), Set.of(2), Set.of(3));
  }

  @Test
  void aLimitEndsAnEndlessInput() throws Exception {
    assertThat(reading(Long.MAX_VALUE).start(new Limit(NUMBERS, 150, 333)).readAll()).hasSize(333);
  }

  @Test
  void aFailureUpstreamDoesNotLookLikeTheEnd() {
    Expr divide =
        Functions.call("/", List.of(new Expr.Constant(BIGINT, 1L), new Expr.ColumnRef(0, BIGINT)));
    reading(1).start(new Project(NUMBERS, List.of(divide)));
    assertThatThrownBy(task::readAll).rootCause().hasMessage("division by zero");
  }

  @Test
  void longValuesAreMadeAndPassedOnAFewRowsAtATime() throws Exception {
    Expr text = new Expr.Special(Expr.Form.CAST, List.of(new Expr.ColumnRef(0, BIGINT)), TEXT);
    Expr computed = Functions.call("repeat", List.of(text, new Expr.Constant(INTEGER, 100_000L)));
    Expr constant = new Expr.Constant(TEXT, "x".repeat(1_000_000));
    for (Expr value : List.of(computed, constant)) {
      LongAccumulator mostRows = new LongAccumulator(Math::max, 0);
      reading(2)
          .startThen(
              new Project(NUMBERS, List.of(value)),
              (rows, _) ->
                  rows.then(
                      _ ->
                          StreamingOperator.mapping(
                              page -> {
                                mostRows.accumulate(page.getPositionCount());
                                return page.getRegion(0, 0);
                              })));
      assertThat(task.readAll()).isEmpty();
      assertThat(mostRows.get()).isBetween(1L, value == constant ? 4L : 40L);
      task.close();
    }
  }

  @Test
  void eachGroupingSetGetsEachRow() throws Exception {
    reading(1).start(new GroupingSets(NUMBERS, List.of(0), List.of(List.of(0), List.of())));
    assertThat(task.readAll())
        .hasSize(200 * DRIVERS)
        .contains(List.of(7L, 7L, 0L), Arrays.asList(7L, null, 1L));
  }
}
