package dev.lanternfish.operators.sort;

import com.google.common.collect.AbstractIterator;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.exec.page.RowOrder;
import dev.lanternfish.operators.stage.Pages;
import dev.lanternfish.operators.stage.RowBuffer;
import dev.lanternfish.plan.SortKey;
import io.trino.spi.Page;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Merges sorted streams of pages. Of equal rows, those of an earlier stream come first. */
final class Merge extends AbstractIterator<Page> {
  private final List<SqlType> types;
  private final long pageBytes;
  private final Comparator<Cursor> order;
  private final PriorityQueue<Cursor> cursors;

  private static final class Cursor {
    final int index;
    final Iterator<Page> pages;
    Page page = Pages.PAUSE;
    int row = -1;

    Cursor(int index, Iterator<Page> pages) {
      this.index = index;
      this.pages = pages;
    }

    boolean turnPage() {
      row = 0;
      page = pages.hasNext() ? pages.next() : Pages.PAUSE;
      return page != Pages.PAUSE;
    }
  }

  Merge(List<Iterator<Page>> streams, List<SqlType> types, List<SortKey> keys, long pageBytes) {
    this.types = types;
    this.pageBytes = pageBytes;
    RowOrder rows = new RowOrder(types, keys);
    order =
        (a, b) -> {
          int byKeys = rows.compare(a.page, a.row, b.page, b.row);
          return byKeys != 0 ? byKeys : Integer.compare(a.index, b.index);
        };
    cursors = new PriorityQueue<>(order);
    for (int index = 0; index < streams.size(); index++) {
      Cursor cursor = new Cursor(index, streams.get(index));
      if (cursor.turnPage()) {
        cursors.add(cursor);
      }
    }
  }

  @Override
  protected @Nullable Page computeNext() {
    RowBuffer output = new RowBuffer(types);
    while (!cursors.isEmpty() && output.rows() < Pages.MAX_ROWS && output.dataBytes() < pageBytes) {
      Cursor least = cursors.remove();
      Cursor rival = cursors.peek();
      int from = least.row;
      do {
        least.row++;
      } while (least.row < least.page.getPositionCount()
          && (rival == null || order.compare(least, rival) < 0));
      output.add(least.page, from, least.row);
      if (least.row < least.page.getPositionCount() || least.turnPage()) {
        cursors.add(least);
      }
    }
    return output.rows() == 0 ? endOfData() : output.take();
  }
}
