package dev.lanternfish.operators.sort;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.exec.page.RowOrder;
import dev.lanternfish.operators.stage.Pages;
import dev.lanternfish.operators.stage.RowBuffer;
import dev.lanternfish.plan.SortKey;
import io.trino.spi.Page;
import it.unimi.dsi.fastutil.objects.ObjectHeapPriorityQueue;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Merges sorted streams of pages. Of equal rows, those of an earlier stream come first. */
final class Merge extends AbstractIterator<Page> {
  private final List<SqlType> types;
  private final long pageBytes;
  private final ObjectHeapPriorityQueue<Cursor> cursors =
      new ObjectHeapPriorityQueue<>(Cursor::compare);

  private static final class Cursor {
    final int index;
    final Iterator<SortWords> pages;
    SortWords current;
    int row;

    Cursor(int index, Iterator<SortWords> pages) {
      this.index = index;
      this.pages = pages;
      this.current = pages.next();
    }

    int compare(Cursor other) {
      int byKeys = current.compare(row, other.current, other.row);
      return byKeys != 0 ? byKeys : Integer.compare(index, other.index);
    }

    /** Moves to the next row, if there is one. */
    boolean advance() {
      if (++row < current.page.getPositionCount()) {
        return true;
      }
      if (!pages.hasNext()) {
        return false;
      }
      current = pages.next();
      row = 0;
      return true;
    }
  }

  Merge(List<Iterator<Page>> streams, List<SqlType> types, List<SortKey> keys, long pageBytes) {
    this.types = types;
    this.pageBytes = pageBytes;
    RowOrder order = new RowOrder(types, keys);
    for (Iterator<Page> stream : streams) {
      if (stream.hasNext()) {
        cursors.enqueue(
            new Cursor(
                cursors.size(),
                Iterators.transform(stream, page -> new SortWords(page, types, keys, order))));
      }
    }
  }

  @Override
  protected @Nullable Page computeNext() {
    RowBuffer output = new RowBuffer(types);
    while (!cursors.isEmpty() && output.rows() < Pages.MAX_ROWS && output.dataBytes() < pageBytes) {
      Cursor least = cursors.first();
      Page page = least.current.page;
      int from = least.row;
      int end = Math.min(page.getPositionCount(), from + Pages.MAX_ROWS - output.rows());
      int to = from;
      // Rows that come from one page in succession, as they do from ordered input, are copied
      // together.
      boolean more;
      do {
        to++;
        more = least.advance();
        if (more) {
          cursors.changed();
        } else {
          cursors.dequeue();
        }
      } while (more && to < end && cursors.first() == least);
      if (to - from == 1) {
        output.addRow(page, from);
      } else {
        output.add(page, from, to);
      }
    }
    return output.rows() == 0 ? endOfData() : output.take();
  }
}
