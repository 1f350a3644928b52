package dev.lanternfish.operators.aggregate;

import dev.lanternfish.expr.Functions;
import dev.lanternfish.expr.aggregate.Accumulator;
import dev.lanternfish.expr.vector.Vector;
import dev.lanternfish.operators.stage.Pages;
import dev.lanternfish.plan.Aggregate;
import dev.lanternfish.plan.AggregateCall;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import java.time.ZoneId;
import java.util.Iterator;
import java.util.List;

/** A call that takes rows as they come. */
final class DirectCall implements GroupedCall {
  private final AggregateCall call;
  private final Aggregate.Step step;
  private final int stateColumn;
  private final Accumulator accumulator;

  DirectCall(AggregateCall call, Aggregate.Step step, int stateColumn, ZoneId zone) {
    this.call = call;
    this.step = step;
    this.stateColumn = stateColumn;
    this.accumulator =
        Functions.aggregate(call.function(), call.argumentTypes())
            .accumulator(call.argumentTypes(), call.type(), zone);
  }

  @Override
  public Iterator<Page> add(List<Vector> columns, int[] groups, int groupCount) {
    accumulator.growTo(groupCount);
    if (step == Aggregate.Step.FINAL) {
      accumulator.merge(groups, columns.get(stateColumn));
    } else {
      accumulator.add(
          groups, call.arguments().stream().map(columns::get).toList(), 0, groups.length);
    }
    return Pages.none();
  }

  @Override
  public Iterator<Page> prepare(int from, int to) {
    accumulator.growTo(to);
    return Pages.none();
  }

  @Override
  public Block results(int from, int to) {
    return step == Aggregate.Step.PARTIAL
        ? accumulator.states(call.stateType(), from, to)
        : accumulator.results(call.type(), from, to);
  }

  @Override
  public long bytes() {
    return accumulator.bytes();
  }

  @Override
  public long resultBytes() {
    return accumulator.bytes();
  }
}
