package dev.lanternfish.engine.query;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.engine.activity.Purpose;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.PlannedQuery;
import dev.lanternfish.planner.RecallSite;
import dev.lanternfish.planner.explain.InputSample;
import dev.lanternfish.planner.refresh.UnstoredCalls;
import io.trino.spi.Page;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** For EXPLAIN, looks up a sample of a call site's inputs among the stored answers. */
record StoredAnswers(StatementScope scope, Executions executions) {
  private static final String SOURCE = "the sampled inputs";
  private static final int PAGE_ROWS = 256;

  /** A count reads every text, so beyond this many calls a sample must do. */
  private static final long MOST_COUNTED = 10_000_000;

  /** Empty if the statement would use none, or if the workers cannot tell now. */
  OptionalDouble share(InputSample sample) {
    if (scope.caller().settings().models().cache() == ModelSettings.Cache.OFF) {
      return OptionalDouble.empty();
    }
    Iterator<Page> pages =
        Lists.partition(sample.arguments(), PAGE_ROWS).stream()
            .map(rows -> Values.page(sample.types(), rows))
            .iterator();
    long[] stored = {0};
    try {
      executions
          .start(
              executions.plan(query(sample), null, Long.MAX_VALUE),
              Map.of(SOURCE, pages),
              Purpose.LOOK_UP)
          .forEach(
              page ->
                  stored[0] +=
                      IntStream.range(0, page.getPositionCount())
                          .filter(row -> !page.getBlock(0).isNull(row))
                          .count());
    } catch (SqlException _) {
      scope.tracked().detach();
      scope.tracked().checkNotCancelled();
      return OptionalDouble.empty();
    }
    return OptionalDouble.of((double) stored[0] / sample.arguments().size());
  }

  /**
   * How many calls each of a plan's sites would buy, by a look-up of all its inputs. Empty if there
   * are too many for that, or if the workers cannot tell now.
   *
   * @param firstAlike as in {@link UnstoredCalls#of}
   */
  Map<Integer, Double> countMissing(PlannedQuery plan, IntUnaryOperator firstAlike) {
    if (scope.caller().settings().models().cache() == ModelSettings.Cache.OFF
        || !plan.showsRows()
        || plan.estimatedCalls() > MOST_COUNTED
        || RecallSite.of(plan).isPresent()) {
      return Map.of();
    }
    try {
      return UnstoredCalls.of(
          plan,
          firstAlike,
          count ->
              (Long)
                  requireNonNull(
                      new Queries(scope).collect(count, Purpose.LOOK_UP).getFirst().getFirst()));
    } catch (SqlException _) {
      scope.tracked().detach();
      scope.tracked().checkNotCancelled();
      return Map.of();
    }
  }

  private static Query query(InputSample sample) {
    CallSite site = sample.site();
    List<SqlType> types = sample.types();
    List<Integer> positions = IntStream.range(0, types.size()).boxed().toList();
    List<Column> columns = positions.stream().map(i -> new Column("a" + i, types.get(i))).toList();
    List<Variable> arguments =
        columns.stream().map(column -> new Variable(column.name(), column.type())).toList();
    return new Query(
        new Rel.Scan(new ScanSource.Coordinator(SOURCE, columns), arguments, positions),
        List.of(
            new Term.ModelAnswer(
                site.function(), site.model(), List.copyOf(arguments), 0, site.agreement())));
  }
}
