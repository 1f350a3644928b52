package dev.lanternfish.exec.exchange;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.exec.SourceOperator;
import dev.lanternfish.exec.page.RowOrder;
import dev.lanternfish.plan.SortKey;
import io.trino.spi.Page;
import io.trino.spi.PageBuilder;
import io.trino.spi.block.Block;
import java.util.ArrayDeque;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Merges outlets whose rows are each in order. */
public final class MergeSource implements SourceOperator {
  private static final int PAGE_ROWS = 4096;

  private static final class Cursor {
    final Outlet outlet;
    final Page page;
    int position;

    Cursor(Outlet outlet, Page page) {
      this.outlet = outlet;
      this.page = page;
    }
  }

  private final List<? extends Outlet> outlets;
  private final PriorityQueue<Cursor> cursors;

  /** No row can leave until each of these has given a page or ended. */
  private final ArrayDeque<Outlet> empty;

  private final PageBuilder output;
  private CompletableFuture<?> ready = NOT_BLOCKED;

  public MergeSource(List<? extends Outlet> outlets, List<SqlType> types, List<SortKey> keys) {
    this.outlets = outlets;
    RowOrder order = new RowOrder(types, keys);
    cursors = new PriorityQueue<>((a, b) -> order.compare(a.page, a.position, b.page, b.position));
    empty = new ArrayDeque<>(outlets);
    output = new PageBuilder(types.stream().map(SqlType::blockType).toList());
  }

  @Override
  public @Nullable Page getOutput() {
    while (!output.isFull()
        && output.getPositionCount() < PAGE_ROWS
        && refill()
        && !cursors.isEmpty()) {
      Cursor cursor = requireNonNull(cursors.poll());
      output.declarePosition();
      for (int column = 0; column < cursor.page.getChannelCount(); column++) {
        Block block = cursor.page.getBlock(column);
        output
            .getBlockBuilder(column)
            .append(
                block.getUnderlyingValueBlock(), block.getUnderlyingValuePosition(cursor.position));
      }
      if (++cursor.position < cursor.page.getPositionCount()) {
        cursors.add(cursor);
      } else {
        empty.add(cursor.outlet);
      }
    }
    if (output.isEmpty()) {
      return null;
    }
    Page page = output.build();
    output.reset();
    return page;
  }

  private boolean refill() {
    for (; !empty.isEmpty(); empty.remove()) {
      Outlet outlet = empty.element();
      Page page = outlet.poll();
      if (page != null) {
        cursors.add(new Cursor(outlet, page));
      } else if (!outlet.isDrained()) {
        ready = outlet.ready();
        return false;
      }
    }
    return true;
  }

  @Override
  public boolean isWorking() {
    return ready.isDone();
  }

  @Override
  public boolean isFinished() {
    return cursors.isEmpty() && empty.isEmpty();
  }

  @Override
  public CompletableFuture<?> blocked() {
    return ready;
  }

  @Override
  public void close() {
    outlets.forEach(Outlet::finishReader);
  }
}
