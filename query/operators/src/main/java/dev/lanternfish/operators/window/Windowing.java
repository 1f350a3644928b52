package dev.lanternfish.operators.window;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Lists;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.exec.OperatorContext;
import dev.lanternfish.exec.PendingFailure;
import dev.lanternfish.exec.memory.Reservation;
import dev.lanternfish.exec.page.RowSizes;
import dev.lanternfish.operators.sort.Sorter;
import dev.lanternfish.operators.stage.GroupedStage;
import dev.lanternfish.operators.stage.PacedOperator;
import dev.lanternfish.operators.stage.Pages;
import dev.lanternfish.operators.stage.RowBuffer;
import dev.lanternfish.operators.stage.Search;
import dev.lanternfish.operators.stage.Spilling;
import dev.lanternfish.plan.SortKey;
import dev.lanternfish.plan.Window;
import io.trino.spi.Page;
import io.trino.spi.PageBuilder;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sorts rows by partition and order, and computes the functions for each row once the rows that
 * they need have arrived.
 */
public final class Windowing implements GroupedStage {
  private static final long CHUNK_BYTES = 256 << 10;

  private final List<SqlType> types;
  private final List<Integer> partitionBy;
  private final List<SqlType> resultTypes;
  private final @Nullable Sorter sorter;
  private final RowBuffer arriving;
  private final SortedRows rows;
  private final CurrentRow current;
  private final List<WindowFunction> functions;
  private final Reservation functionMemory;
  private final boolean paced;
  private final Search search = new Search();
  private long next;
  private long pagesSinceOutput;
  private Page lastRow = Pages.PAUSE;

  public Windowing(Window node, OperatorContext context) {
    resultTypes = node.functions().stream().map(Window.Function::type).toList();
    types = node.input().types();
    partitionBy = node.partitionBy();
    List<SortKey> partitionKeys =
        node.partitionBy().stream().map(column -> new SortKey(column, false, false)).toList();
    List<SortKey> keys = Stream.concat(partitionKeys.stream(), node.orderBy().stream()).toList();
    List<SortKey> sortKeys = Stream.concat(keys.stream(), node.peerOrder().stream()).toList();
    paced = node.isPaced();
    sorter =
        sortKeys.isEmpty() || paced
            ? null
            : new Sorter(types, sortKeys, context, context.task().memory().reserve());
    arriving = new RowBuffer(types);
    rows = new SortedRows(types, partitionKeys, keys, context);
    current = new CurrentRow(rows);
    functions =
        node.functions().stream()
            .map(call -> WindowFunction.create(call, node, current, context.statement().timeZone()))
            .toList();
    functionMemory = context.task().memory().reserve();
  }

  @Override
  public Iterator<Page> add(Page page) {
    if (paced) {
      pagesSinceOutput++;
      lastRow = page.getSingleValuePage(page.getPositionCount() - 1);
      return Pages.then(addSorted(page), this::endChunk);
    }
    return sorter == null ? addSorted(page) : sorter.add(page);
  }

  @Override
  public boolean waitsFor(PendingFailure failed) {
    return next < rows.size() && failed.differsFrom(lastRow, types, partitionBy);
  }

  /** How many more input rows it asks for, if a LIMIT lacks so many. */
  public long inputFor(long lackingRows) {
    return PacedOperator.inputFor(
        search.nextRows(lackingRows, next), rows.size() - next, pagesSinceOutput);
  }

  @Override
  public Iterator<Page> finish() {
    Iterator<Page> sorted =
        sorter == null ? Pages.none() : Pages.flatMap(sorter.finish(), this::addSorted);
    return Pages.then(Pages.then(sorted, this::endChunk), () -> compute(rows.size()));
  }

  private Iterator<Page> addSorted(Page page) {
    int count = page.getPositionCount();
    return Pages.inRanges(
        count,
        from -> RowSizes.end(page, from, Math.min(count, from + Pages.MAX_ROWS / 2), CHUNK_BYTES),
        (from, to) -> {
          arriving.add(page, from, to);
          // The first chunks of a stream are small, since a LIMIT may want only those.
          long wanted =
              sorter == null && !paced
                  ? Math.min(rows.size(), Pages.MAX_ROWS / 2)
                  : Pages.MAX_ROWS / 2;
          return arriving.rows() < wanted && arriving.dataBytes() < CHUNK_BYTES / 2
              ? Pages.none()
              : endChunk();
        });
  }

  private Iterator<Page> endChunk() {
    return arriving.rows() == 0
        ? Pages.none()
        : Pages.then(rows.add(arriving.take()), () -> compute(rows.lastPartitionStart()));
  }

  /** The partitions before {@code end} are complete. */
  private Iterator<Page> compute(long end) {
    return new AbstractIterator<>() {
      @Override
      protected @Nullable Page computeNext() {
        if (isReady(end)) {
          return computePage(end);
        }
        rows.dropBefore(end);
        return endOfData();
      }
    };
  }

  /** Moves to the next row, and says whether it can be computed. */
  private boolean isReady(long end) {
    if (next == rows.size()) {
      return false;
    }
    current.moveTo(next);
    for (int i = 0; next >= end && i < functions.size(); i++) {
      if (functions.get(i).lastRowNeeded() >= rows.size()) {
        return false;
      }
    }
    return true;
  }

  /** As many rows of one chunk as there is time for, which may be none. */
  private Page computePage(long end) {
    Chunk chunk = rows.chunkOf(next);
    int from = (int) (next - chunk.firstRow);
    PageBuilder results =
        new PageBuilder(
            (int) (chunk.endRow - next), Lists.transform(resultTypes, SqlType::blockType));
    for (current.resetWork();
        next < chunk.endRow
            && !results.isFull()
            && !current.hasWorkedEnough()
            && isReady(end)
            && prepare();
        next++) {
      results.declarePosition();
      for (int i = 0; i < functions.size(); i++) {
        Values.write(resultTypes.get(i), results.getBlockBuilder(i), functions.get(i).value());
      }
      pagesSinceOutput = 0;
    }
    Spilling.require(
        functionMemory,
        functions.stream().mapToLong(WindowFunction::bytes).sum(),
        "a window function");
    return results.isEmpty()
        ? Pages.PAUSE
        : Pages.sideBySide(
            Pages.copyRange(rows.contents(chunk).page(), from, from + results.getPositionCount()),
            results.build());
  }

  private boolean prepare() {
    for (WindowFunction function : functions) {
      if (!function.prepare()) {
        return false;
      }
    }
    return true;
  }
}
