package dev.lanternfish.operators.aggregate;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.exec.OperatorContext;
import dev.lanternfish.expr.aggregate.Accumulator;
import dev.lanternfish.expr.library.Functions;
import dev.lanternfish.expr.vector.Vector;
import dev.lanternfish.operators.sort.Sorter;
import dev.lanternfish.operators.stage.Pages;
import dev.lanternfish.plan.Aggregate;
import dev.lanternfish.plan.AggregateCall;
import dev.lanternfish.plan.SortKey;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import io.trino.spi.block.LongArrayBlock;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A call that takes rows as they come. If its states outgrow the memory, they go to a sorter and it
 * starts afresh. Each group's states are then merged at the end.
 */
final class DirectCall implements GroupedCall {
  private final AggregateCall call;
  private final Aggregate.Step step;
  private final int stateColumn;
  private final OperatorContext context;
  private Accumulator accumulator;
  private int groupCount;
  private long markedBytes;

  private @Nullable Sorter spilled;
  private @Nullable SortedByGroup sorted;

  /** The groups that have had rows since the last spill. */
  private final BitSet changed = new BitSet();

  /** For each group, its largest state among those spilled. */
  private long[] spilledBytes = {};

  DirectCall(AggregateCall call, Aggregate.Step step, int stateColumn, OperatorContext context) {
    this.call = call;
    this.step = step;
    this.stateColumn = stateColumn;
    this.context = context;
    this.accumulator = newAccumulator();
  }

  private Accumulator newAccumulator() {
    return Functions.aggregate(call.function(), call.argumentTypes())
        .accumulator(call.argumentTypes(), call.type(), context.statement().timeZone());
  }

  @Override
  public Iterator<Page> add(List<Vector> columns, int[] groups, int groupCount) {
    growTo(groupCount);
    if (spilled != null) {
      Arrays.stream(groups).forEach(changed::set);
    }
    if (step == Aggregate.Step.FINAL) {
      accumulator.merge(groups, columns.get(stateColumn));
    } else {
      accumulator.add(
          groups, call.arguments().stream().map(columns::get).toList(), 0, groups.length);
    }
    return Pages.none();
  }

  /** Remembers its size, for {@link #spillIfGrown}. */
  void mark(int groupCount) {
    growTo(groupCount);
    markedBytes = accumulator.bytes();
  }

  private void growTo(int count) {
    groupCount = Math.max(groupCount, count);
    accumulator.growTo(groupCount);
  }

  Iterator<Page> spillIfGrown() {
    return accumulator.bytes() > markedBytes ? spill() : Pages.none();
  }

  private Iterator<Page> spill() {
    if (spilled == null) {
      changed.set(0, groupCount);
    }
    Sorter sorter =
        spilled == null
            ? new Sorter(
                spilledTypes(),
                List.of(new SortKey(0, false, false)),
                context,
                context.task().memory().reserve())
            : spilled;
    spilled = sorter;
    spilledBytes = LongArrays.grow(spilledBytes, groupCount);
    Iterator<Page> writing =
        Pages.inRanges(
            groupCount,
            from -> Groups.endOfPage(from, groupCount, accumulator::bytes),
            (from, to) -> Pages.of(states(from, to)));
    return Pages.after(
        sorter.addSorted(writing),
        () -> {
          accumulator = newAccumulator();
          changed.clear();
        });
  }

  private Page states(int from, int to) {
    int[] rows = changed.get(from, to).stream().toArray();
    if (rows.length == 0) {
      return Pages.PAUSE;
    }
    for (int group = from; group < to; group++) {
      spilledBytes[group] = Math.max(spilledBytes[group], accumulator.bytes(group));
    }
    Page all =
        new Page(
            new LongArrayBlock(to - from, Optional.empty(), LongStream.range(from, to).toArray()),
            accumulator.states(spilledTypes().getLast(), from, to));
    return rows.length == to - from ? all : all.copyPositions(rows, 0, rows.length);
  }

  private List<SqlType> spilledTypes() {
    return List.of(
        SqlType.BIGINT,
        requireNonNull(Functions.aggregateStateType(call.function(), call.argumentTypes())));
  }

  /** Call it once, before the first range is chosen. */
  Iterator<Page> endInput(int groupCount) {
    growTo(groupCount);
    return spilled instanceof Sorter sorter
        ? Pages.after(spill(), () -> sorted = new SortedByGroup(spilledTypes(), sorter.finish()))
        : Pages.none();
  }

  @Override
  public Iterator<Page> prepare(int from, int to) {
    if (sorted == null) {
      accumulator.growTo(to);
      return Pages.none();
    }
    accumulator = newAccumulator();
    accumulator.growTo(to - from);
    return sorted.feed(from, to, (groups, states) -> accumulator.merge(groups, states.getFirst()));
  }

  @Override
  public Block results(int from, int to) {
    int first = sorted == null ? 0 : from;
    return step == Aggregate.Step.PARTIAL
        ? accumulator.states(call.stateType(), from - first, to - first)
        : accumulator.results(call.type(), from - first, to - first);
  }

  @Override
  public long bytes() {
    return accumulator.bytes() + (long) spilledBytes.length * Long.BYTES;
  }

  @Override
  public long resultBytes(int group) {
    return spilled == null ? accumulator.bytes(group) : spilledBytes[group];
  }
}
