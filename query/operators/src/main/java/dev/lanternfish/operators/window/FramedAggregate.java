package dev.lanternfish.operators.window;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.lanternfish.core.type.Layout;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.expr.aggregate.Accumulator;
import dev.lanternfish.expr.aggregate.AggregateFunction;
import dev.lanternfish.expr.library.Functions;
import dev.lanternfish.expr.type.Category;
import dev.lanternfish.expr.vector.ConstantVector;
import dev.lanternfish.expr.vector.Vector;
import dev.lanternfish.operators.stage.Pages;
import dev.lanternfish.plan.Window;
import java.time.ZoneId;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate over each row's frame. A frame goes on from the last one: it adds the rows that
 * enter, and takes out those that leave as long as the aggregate mostly can. Otherwise it starts
 * afresh, but takes whole blocks of rows from partial results that are computed once.
 */
final class FramedAggregate implements WindowFunction {
  private static final int BLOCK_ROWS = 256;
  private static final int BLOCKS_IN_LARGER = 16;
  private static final int BYTES_PER_BLOCK = 400;
  private static final int MOST_SUFFIXES = 2048;
  private static final int FIRST_CREDIT = 1 << 16;
  private static final int CREDIT_PER_ROW = 32;

  /** All zeros: there is one group. */
  private static final int[] GROUPS = new int[Pages.MAX_ROWS];

  private final Window.Function call;
  private final CurrentRow row;
  private final Frames frames;
  private final List<SqlType> types;
  private final ZoneId zone;
  private final AggregateFunction function;

  /** Null if no blocks are used: the frame only grows, or the aggregate cannot be split. */
  private final @Nullable SqlType stateType;

  /** By the block's middle row, which is no other block's. */
  private final NavigableMap<Long, Vector> blockStates = new TreeMap<>();

  /** What the current row's frame still lacks. */
  private final Deque<Frames.Span> missing = new ArrayDeque<>();

  /**
   * For each of the rows just before {@code pivot}, the state of the rows from it up to there. A
   * frame that starts among them is one of these and {@link #accumulator}, which then starts at the
   * pivot.
   */
  private @Nullable Vector suffixes;

  private long pivot;

  /** The rows that the accumulator has, but the current row's frame no longer does. */
  private long leavingFrom;

  private long leavingTo;

  /** What has been saved by taking rows out, less what has been added again where that failed. */
  private long credit = FIRST_CREDIT;

  private long frameStart;
  private long begunRow = -1;
  private Accumulator accumulator;
  private Frames.Span covered = new Frames.Span(-1, -1);
  private boolean changed;
  private @Nullable Object result;

  FramedAggregate(
      Window.Function call, List<SqlType> inputTypes, CurrentRow row, Frames frames, ZoneId zone) {
    this.call = call;
    this.row = row;
    this.frames = frames;
    this.types = Pages.types(inputTypes, call.arguments());
    this.zone = zone;
    boolean onlyGrows =
        call.frame().start().kind() == Window.BoundKind.UNBOUNDED_PRECEDING
            && call.frame().exclusion() == Window.Exclusion.NO_OTHERS;
    function = Functions.aggregate(call.function(), types);
    stateType = onlyGrows ? null : Functions.aggregateStateType(call.function(), types);
    accumulator = newAccumulator();
  }

  @Override
  public long lastRowNeeded() {
    return frames.lastRowNeeded();
  }

  @Override
  public boolean prepare() {
    if (begunRow != row.number()) {
      if (!frames.seek()) {
        return false;
      }
      begunRow = row.number();
      begin(frames.spans());
    }
    for (; leavingFrom < leavingTo && !row.hasWorkedEnough(); leavingFrom++) {
      if (!remove(leavingFrom)) {
        credit -= covered.size();
        leavingTo = leavingFrom;
        accumulator = newAccumulator();
        missing.clear();
        missing.add(covered);
      }
    }
    while (!missing.isEmpty() && !row.hasWorkedEnough()) {
      Frames.Span span = missing.removeFirst();
      long next = span.start() + addFirstOf(span);
      if (next < span.end()) {
        missing.addFirst(new Frames.Span(next, span.end()));
      }
    }
    return missing.isEmpty() && leavingFrom >= leavingTo;
  }

  /** While it does, the accumulator is given rows only, and no partial results. */
  private boolean takesRowsOut() {
    return stateType != null
        && credit > 0
        && call.frame().exclusion() == Window.Exclusion.NO_OTHERS;
  }

  private boolean remove(long number) {
    Chunk chunk = row.rows().chunkOf(number);
    List<Vector> columns = row.rows().contents(chunk).columns();
    int position = (int) (number - chunk.firstRow);
    row.addWork(1);
    credit = Math.min(credit + CREDIT_PER_ROW, FIRST_CREDIT + CREDIT_PER_ROW * covered.size());
    return !passesFilter(columns, position)
        || accumulator.remove(Lists.transform(call.arguments(), columns::get), position);
  }

  private boolean passesFilter(List<Vector> columns, int position) {
    return call.filter() == null || Boolean.TRUE.equals(columns.get(call.filter()).get(position));
  }

  @Override
  public @Nullable Object value() {
    if (changed) {
      Accumulator whole = accumulator;
      if (suffixes != null) {
        whole = newAccumulator();
        whole.merge(
            GROUPS, suffixes.select(new int[] {(int) (frameStart - pivot) + suffixes.size()}, 1));
        whole.merge(GROUPS, state(accumulator, 0));
      }
      result = whole.result(0);
      changed = false;
    }
    row.addWork(accumulator.bytes() / Long.BYTES);
    return result;
  }

  @Override
  public long bytes() {
    return accumulator.bytes()
        + (long) blockStates.size() * BYTES_PER_BLOCK
        + (suffixes == null ? 0 : suffixes.toBlock().getRetainedSizeInBytes());
  }

  private void begin(List<Frames.Span> frame) {
    Frames.Span first = frame.getFirst();
    if (takesRowsOut()
        && first.start() > covered.start()
        && first.start() < covered.end()
        && first.end() >= covered.end()) {
      leavingFrom = covered.start();
      leavingTo = first.start();
      changed = true;
      if (first.end() > covered.end()) {
        missing.add(new Frames.Span(covered.end(), first.end()));
      }
      covered = first;
      return;
    }
    if (!takesRowsOut() && slides(frame)) {
      frameStart = first.start();
      changed = true;
      if (first.end() > covered.end()) {
        missing.add(new Frames.Span(covered.end(), first.end()));
      }
      covered = new Frames.Span(pivot, first.end());
      return;
    }
    boolean grows =
        suffixes == null
            && frame.size() == 1
            && first.start() == covered.start()
            && first.end() >= covered.end();
    suffixes = null;
    changed = !grows || first.end() > covered.end();
    if (!grows) {
      accumulator = newAccumulator();
      // A frame that goes back is added up again too.
      credit -= first.start() < covered.end() ? first.size() : 0;
    }
    for (Frames.Span span : grows ? List.of(new Frames.Span(covered.end(), first.end())) : frame) {
      if (span.size() > 0) {
        missing.add(span);
      }
    }
    forgetBlocksBefore(first.start());
    covered = first;
  }

  private void forgetBlocksBefore(long start) {
    blockStates.headMap(start).clear();
  }

  /**
   * Whether the frame is long and moving on, and so is served from suffixes, which it may renew.
   */
  private boolean slides(List<Frames.Span> frame) {
    Frames.Span span = frame.getFirst();
    if (stateType == null
        || frame.size() > 1
        || span.size() < BLOCK_ROWS
        || span.end() < covered.end()) {
      return false;
    }
    if (suffixes != null && span.start() >= pivot - suffixes.size() && span.start() < pivot) {
      return true;
    }
    long step = span.start() - (suffixes == null ? covered.start() : frameStart);
    if (covered.start() < 0
        || step <= 0
        || step > BLOCK_ROWS / 4
        || types.stream()
            .anyMatch(
                type -> type.layout() == Layout.ARRAY || Category.of(type) == Category.STRING)) {
      return false;
    }
    int count = (int) Math.min(span.size(), MOST_SUFFIXES);
    pivot = span.start() + count;
    Accumulator each = newAccumulator();
    each.growTo(count);
    for (int i = count - 1; i >= 0; i--) {
      Accumulator one = newAccumulator();
      addRows(one, span.start() + i, span.start() + i + 1);
      int[] group = {i};
      each.merge(group, state(one, 0));
      if (i + 1 < count) {
        each.merge(group, state(each, i + 1));
      }
    }
    suffixes = Vector.of(stateType, each.states(stateType, 0, count));
    accumulator = newAccumulator();
    covered = new Frames.Span(pivot, pivot);
    forgetBlocksBefore(pivot);
    return true;
  }

  private Vector state(Accumulator source, int group) {
    return new ConstantVector(requireNonNull(stateType), source.state(group), 1);
  }

  /** Adds a block or some rows from the start of the span, and returns how many rows that was. */
  private long addFirstOf(Frames.Span span) {
    long start = span.start();
    if (stateType == null || takesRowsOut()) {
      return addRows(accumulator, start, span.end());
    }
    if (start % BLOCK_ROWS != 0 || span.size() < BLOCK_ROWS) {
      return addRows(
          accumulator, start, Math.min(span.end(), start + BLOCK_ROWS - start % BLOCK_ROWS));
    }
    // A larger block is made from smaller ones, once the last of those is there.
    long size = BLOCK_ROWS;
    for (long larger = size * BLOCKS_IN_LARGER;
        start % larger == 0
            && larger <= span.size()
            && blockStates.containsKey(start + larger - size / 2);
        larger *= BLOCKS_IN_LARGER) {
      size = larger;
    }
    merge(accumulator, start, size);
    return size;
  }

  private void merge(Accumulator target, long start, long size) {
    Vector state = blockStates.get(start + size / 2);
    if (state == null) {
      Accumulator block = newAccumulator();
      for (long next = start; next < start + size; ) {
        if (size == BLOCK_ROWS) {
          next += addRows(block, next, start + size);
        } else {
          merge(block, next, size / BLOCKS_IN_LARGER);
          next += size / BLOCKS_IN_LARGER;
        }
      }
      SqlType type = requireNonNull(stateType);
      state = Vector.of(type, Values.block(type, Collections.singletonList(block.state(0))));
      blockStates.put(start + size / 2, state);
    }
    target.merge(GROUPS, state);
    row.addWork(BLOCKS_IN_LARGER);
  }

  /** Adds those of the rows that lie in the first one's chunk, and returns how many that is. */
  private int addRows(Accumulator target, long start, long end) {
    Chunk chunk = row.rows().chunkOf(start);
    List<Vector> columns = row.rows().contents(chunk).columns();
    List<Vector> arguments = Lists.transform(call.arguments(), columns::get);
    int from = (int) (start - chunk.firstRow);
    int to = (int) (Math.min(end, chunk.endRow) - chunk.firstRow);
    if (call.filter() == null) {
      target.add(GROUPS, arguments, from, to);
    } else {
      for (int position = from; position < to; position++) {
        if (passesFilter(columns, position)) {
          target.add(GROUPS, arguments, position, position + 1);
        }
      }
    }
    row.addWork(to - from);
    return to - from;
  }

  private Accumulator newAccumulator() {
    Accumulator created = function.accumulator(types, call.type(), zone);
    created.growTo(1);
    return created;
  }
}
