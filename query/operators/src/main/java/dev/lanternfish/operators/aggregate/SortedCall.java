package dev.lanternfish.operators.aggregate;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.exec.OperatorContext;
import dev.lanternfish.exec.memory.Reservation;
import dev.lanternfish.exec.page.RowOrder;
import dev.lanternfish.exec.page.RowSizes;
import dev.lanternfish.expr.aggregate.Accumulator;
import dev.lanternfish.expr.aggregate.AggregateFunction;
import dev.lanternfish.expr.function.FunctionKind;
import dev.lanternfish.expr.library.Functions;
import dev.lanternfish.expr.vector.Selection;
import dev.lanternfish.expr.vector.Vector;
import dev.lanternfish.operators.hash.GroupTable;
import dev.lanternfish.operators.sort.Sorter;
import dev.lanternfish.operators.stage.Pages;
import dev.lanternfish.operators.stage.Spilling;
import dev.lanternfish.plan.AggregateCall;
import dev.lanternfish.plan.SortKey;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import io.trino.spi.block.LongArrayBlock;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A call with DISTINCT or an order, or one whose state grows with its rows. The rows go to a
 * sorter, which can spill, and come back a few groups at a time.
 */
final class SortedCall implements GroupedCall {
  private static final long MOST_SEEN_BYTES = 64 << 20;

  private final AggregateCall call;
  private final boolean orderedSet;
  private final ZoneId zone;
  private final Reservation memory;

  /**
   * The sorted rows hold the group, the arguments, and then the columns that only give the order.
   */
  private final List<SqlType> types = new ArrayList<>(List.of(SqlType.BIGINT));

  private final List<Integer> columns;
  private final Sorter sorter;
  private final RowOrder sameArguments;
  private long[] groupSizes = {};
  private long[] inputBytes = {};
  private GroupTable seen;

  private @Nullable SortedByGroup sorted;
  private @Nullable Page lastRow;
  private @Nullable Accumulator accumulator;

  SortedCall(AggregateCall call, List<SqlType> inputTypes, OperatorContext context) {
    this.call = call;
    this.orderedSet = isOrderedSet(call);
    this.zone = context.statement().timeZone();
    this.memory = context.task().memory().reserve();
    columns = new ArrayList<>(call.arguments());
    call.orderBy().stream()
        .map(SortKey::column)
        .filter(column -> !call.arguments().contains(column))
        .forEach(columns::add);
    types.addAll(Pages.types(inputTypes, columns));
    List<SortKey> identity =
        IntStream.rangeClosed(0, call.distinct() ? call.arguments().size() : 0)
            .mapToObj(column -> new SortKey(column, false, false))
            .toList();
    List<SortKey> keys = new ArrayList<>(identity);
    keys.addAll(
        1,
        call.orderBy().stream()
            .map(
                key ->
                    new SortKey(
                        1 + columns.indexOf(key.column()), key.descending(), key.nullsFirst()))
            .toList());
    seen = new GroupTable(types);
    sameArguments = new RowOrder(types, identity);
    sorter = new Sorter(types, keys, context, context.task().memory().reserve());
  }

  static boolean isNeededFor(AggregateCall call) {
    return call.distinct()
        || !call.orderBy().isEmpty()
        || Functions.aggregateStateType(call.function(), call.argumentTypes()) == null;
  }

  private static boolean isOrderedSet(AggregateCall call) {
    return Functions.kindOf(call.function()).orElseThrow() == FunctionKind.ORDERED_SET;
  }

  @Override
  public Iterator<Page> add(List<Vector> input, int[] groups, int groupCount) {
    Block groupBlock =
        new LongArrayBlock(
            groups.length, Optional.empty(), Arrays.stream(groups).asLongStream().toArray());
    Page page =
        new Page(
                groups.length,
                columns.stream().map(column -> input.get(column).toBlock()).toArray(Block[]::new))
            .prependColumn(groupBlock);
    if (orderedSet) {
      boolean[] nulls = input.get(columns.getFirst()).nulls();
      Selection present =
          nulls == null
              ? Selection.all(groups.length)
              : Selection.where(nulls, groups.length, false);
      groupSizes = LongArrays.grow(groupSizes, groupCount);
      Arrays.stream(present.of(groups)).forEach(group -> groupSizes[group]++);
      page = Pages.select(page, present);
    }
    if (call.distinct()) {
      page = withoutSeen(page);
    }
    inputBytes = LongArrays.grow(inputBytes, groupCount);
    long[] kept = Vector.of(SqlType.BIGINT, page.getBlock(0)).longs();
    for (int row = 0; row < page.getPositionCount(); row++) {
      inputBytes[(int) kept[row]] += RowSizes.bytes(page, row, row + 1);
    }
    return sorter.add(page);
  }

  /**
   * Keeps most repeats from the sorter. What has been seen is forgotten when it grows large; the
   * sort finds the rest.
   */
  private Page withoutSeen(Page page) {
    int known = seen.size();
    Selection unseen = GroupTable.firstRows(seen.add(page), known, seen.size());
    if (!Spilling.mayGrow(memory, seen.bytes()) || seen.bytes() > MOST_SEEN_BYTES) {
      seen = new GroupTable(types);
    }
    return Pages.select(page, unseen);
  }

  @Override
  public Iterator<Page> prepare(int from, int to) {
    groupSizes = LongArrays.grow(groupSizes, orderedSet ? to : 0);
    Accumulator range =
        Functions.aggregate(call.function(), call.argumentTypes())
            .factory()
            .create(
                new AggregateFunction.Use(
                    call.argumentTypes(), call.type(), zone, group -> groupSizes[from + group]));
    range.growTo(to - from);
    accumulator = range;
    seen = new GroupTable(types);
    if (sorted == null) {
      sorted =
          new SortedByGroup(
              types,
              Iterators.transform(
                  sorter.finish(),
                  page ->
                      call.distinct() && page.getPositionCount() > 0
                          ? withoutRepeats(page)
                          : page));
    }
    return sorted.feed(
        from,
        to,
        (groups, values) -> {
          range.add(groups, values.subList(0, call.arguments().size()), 0, groups.length);
          Spilling.require(memory, range.bytes(), "the result of " + call.function());
        });
  }

  private Page withoutRepeats(Page page) {
    boolean[] repeats = new boolean[page.getPositionCount()];
    repeats[0] = lastRow != null && sameArguments.compare(lastRow, 0, page, 0) == 0;
    for (int row = 1; row < repeats.length; row++) {
      repeats[row] = sameArguments.compare(page, row - 1, page, row) == 0;
    }
    lastRow = page.getRegion(repeats.length - 1, 1);
    return Pages.select(page, Selection.where(repeats, repeats.length, false));
  }

  @Override
  public Block results(int from, int to) {
    Block results = requireNonNull(accumulator).results(call.type(), 0, to - from);
    accumulator = null;
    memory.forceResize(0);
    return results;
  }

  @Override
  public long bytes() {
    return ((long) groupSizes.length + inputBytes.length) * Long.BYTES;
  }

  @Override
  public long resultBytes(int group) {
    return group < inputBytes.length ? inputBytes[group] : 0;
  }
}
