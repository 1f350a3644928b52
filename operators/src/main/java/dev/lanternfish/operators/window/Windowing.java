package dev.lanternfish.operators.window;

import com.google.common.collect.AbstractIterator;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.exec.OperatorContext;
import dev.lanternfish.exec.memory.Reservation;
import dev.lanternfish.exec.page.RowOrder;
import dev.lanternfish.operators.sort.Sorter;
import dev.lanternfish.operators.stage.Pages;
import dev.lanternfish.operators.stage.RowBuffer;
import dev.lanternfish.operators.stage.Spilling;
import dev.lanternfish.operators.stage.Stage;
import dev.lanternfish.plan.SortKey;
import dev.lanternfish.plan.Window;
import io.trino.spi.Page;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sorts rows by partition and order, and computes the functions over whole partitions, which must
 * fit in memory.
 */
public final class Windowing implements Stage {
  private static final int BYTES_PER_ROW_AND_FUNCTION = 48;

  private final Window node;
  private final List<SqlType> types;
  private final OperatorContext context;
  private final Reservation partitionMemory;
  private final List<SortKey> partitionKeys;
  private final RowOrder partitionOrder;
  private final Sorter sorter;
  private final RowBuffer held;
  private @Nullable Page lastRow;

  public Windowing(Window node, OperatorContext context) {
    this.node = node;
    this.types = node.input().types();
    this.context = context;
    this.partitionMemory = context.memory();
    partitionKeys =
        node.partitionBy().stream().map(column -> new SortKey(column, false, false)).toList();
    partitionOrder = new RowOrder(types, partitionKeys);
    sorter =
        new Sorter(
            types,
            Stream.concat(partitionKeys.stream(), node.orderBy().stream()).toList(),
            context,
            context.task().memory().reserve());
    held = new RowBuffer(types);
  }

  @Override
  public Iterator<Page> add(Page page) {
    return sorter.add(page);
  }

  @Override
  public Iterator<Page> finish() {
    return Pages.then(Pages.flatMap(sorter.finish(), this::addSorted), () -> compute(held.take()));
  }

  /** Computes the partitions that this page completes, and holds the one that may go on. */
  private Iterator<Page> addSorted(Page page) {
    int last = page.getPositionCount() - 1;
    int start = last;
    while (start > 0 && partitionOrder.compare(page, start - 1, page, last) == 0) {
      start--;
    }
    boolean continues =
        start == 0 && (lastRow == null || partitionOrder.compare(lastRow, 0, page, 0) == 0);
    lastRow = page.getRegion(last, 1);
    held.add(page, 0, start);
    Page complete = continues ? Pages.PAUSE : held.take();
    held.add(page, start, last + 1);
    long rows = (long) held.rows() + complete.getPositionCount();
    Spilling.require(
        partitionMemory,
        held.dataBytes()
            + complete.getSizeInBytes()
            + rows * BYTES_PER_ROW_AND_FUNCTION * node.functions().size(),
        "a window's partition");
    return compute(complete);
  }

  private Iterator<Page> compute(Page page) {
    int count = page.getPositionCount();
    if (count == 0) {
      return Pages.none();
    }
    SortedRows rows = new SortedRows(page, types, partitionKeys, node.orderBy());
    List<WindowFunction> functions =
        node.functions().stream()
            .map(function -> WindowFunction.create(function, rows, context.statement().timeZone()))
            .toList();
    int step = Pages.rowsPerPage(Pages.TARGET_BYTES, page.getSizeInBytes(), count);
    return new AbstractIterator<>() {
      private int next;

      @Override
      protected @Nullable Page computeNext() {
        if (next == count) {
          return endOfData();
        }
        int from = next;
        List<List<?>> results = new ArrayList<>();
        for (rows.resetWork();
            next < count && next - from < step && !rows.hasWorkedEnough();
            next++) {
          results.add(functions.stream().map(function -> function.at(next)).toList());
        }
        return Pages.sideBySide(
            Pages.copyRange(page, from, next),
            Values.page(node.functions().stream().map(Window.Function::type).toList(), results));
      }
    };
  }
}
