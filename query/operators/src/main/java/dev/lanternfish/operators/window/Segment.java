package dev.lanternfish.operators.window;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import dev.lanternfish.exec.OperatorContext;
import dev.lanternfish.exec.page.SpillFile;
import dev.lanternfish.operators.stage.Spilling;
import io.trino.spi.Page;
import java.util.Iterator;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * A spill file whose pages are read by number. Reading forward is cheap, from any number of places
 * at once.
 */
final class Segment {
  /** Going back means reading from the start, so a file is kept short. */
  private static final int MAX_PAGES = 256;

  private final SpillFile file;

  /** By the number of the page that each gives next. */
  private final NavigableMap<Integer, Iterator<Page>> readers = new TreeMap<>();

  private int pages;

  Segment(OperatorContext context) {
    this.file = Spilling.newFile(context);
  }

  boolean isFull() {
    return pages == MAX_PAGES;
  }

  /** Returns the page's number. */
  int append(Page page) {
    file.append(page);
    return pages++;
  }

  Page read(int number) {
    Integer nearest = readers.floorKey(number);
    Iterator<Page> reader =
        nearest == null ? file.iterator() : requireNonNull(readers.remove(nearest));
    Iterators.advance(reader, number - (nearest == null ? 0 : nearest));
    readers.put(number + 1, reader);
    return reader.next();
  }

  /**
   * Says that this page and those before it are done with, and returns whether that closed the
   * file.
   */
  boolean release(int number) {
    boolean all = number == pages - 1;
    if (all) {
      file.close();
    }
    return all;
  }
}
