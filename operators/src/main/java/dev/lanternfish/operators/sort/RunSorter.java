package dev.lanternfish.operators.sort;

import dev.lanternfish.exec.Operator;
import dev.lanternfish.exec.OperatorContext;
import dev.lanternfish.exec.page.RowOrder;
import dev.lanternfish.operators.stage.Pages;
import dev.lanternfish.operators.stage.Stage;
import dev.lanternfish.operators.stage.StageOperator;
import dev.lanternfish.plan.Sort;
import io.trino.spi.Page;
import java.util.Iterator;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Sorts rows that are already in order by the first keys. It holds only the last run of rows that
 * tie on those, so a LIMIT above can stop what is below.
 */
public final class RunSorter implements Stage {
  private final Sort node;
  private final BooleanSupplier orderIsLost;
  private final OperatorContext context;
  private final RowOrder firstKeys;
  private Sorter held;
  private @Nullable Page lastRow;
  private long heldRows;
  private long heldPages;

  private RunSorter(Sort node, BooleanSupplier orderIsLost, OperatorContext context) {
    this.node = node;
    this.orderIsLost = orderIsLost;
    this.context = context;
    firstKeys = new RowOrder(node.types(), node.keys().subList(0, node.presorted()));
    held = newSorter();
  }

  /**
   * @param orderIsLost whether the rows must all be sorted after all; settled before the first
   *     comes
   */
  public static Operator operator(Sort node, BooleanSupplier orderIsLost, OperatorContext context) {
    RunSorter sorter = new RunSorter(node, orderIsLost, context);
    return new StageOperator(sorter) {
      /** Only a later row shows that a run has ended, and a long run is read ever faster. */
      @Override
      public long pace(long lackingRows) {
        return lackingRows == 0
            ? 0
            : Math.max(lackingRows - sorter.heldRows, Math.max(1, sorter.heldPages / 2));
      }
    };
  }

  private Sorter newSorter() {
    return new Sorter(node.types(), node.keys(), context, context.memory());
  }

  @Override
  public Iterator<Page> add(Page page) {
    if (orderIsLost.getAsBoolean()) {
      return held.add(page);
    }
    if (node.presorted() == node.keys().size()) {
      return Pages.of(page);
    }
    int last = page.getPositionCount() - 1;
    int start = last;
    while (start > 0 && firstKeys.compare(page, start - 1, page, last) == 0) {
      start--;
    }
    boolean sameRun =
        start == 0 && (lastRow == null || firstKeys.compare(lastRow, 0, page, 0) == 0);
    lastRow = page.getSingleValuePage(last);
    if (sameRun) {
      return hold(page);
    }
    Page run = page.getRegion(start, last + 1 - start);
    return Pages.then(
        held.run(start == 0 ? Pages.none() : Pages.of(page.getRegion(0, start))),
        () -> {
          held = newSorter();
          heldRows = 0;
          heldPages = 0;
          return hold(run);
        });
  }

  private Iterator<Page> hold(Page page) {
    heldRows += page.getPositionCount();
    heldPages++;
    return held.add(page);
  }

  @Override
  public Iterator<Page> finish() {
    return held.finish();
  }
}
