package dev.lanternfish.exec.call;

import dev.lanternfish.exec.memory.Reservation;
import io.trino.spi.Page;
import java.util.ArrayList;
import java.util.List;

/** The first rows of one model call, which outlive an attempt at its statement. */
public final class FirstInput {
  private static final long MAX_BYTES = 16 << 20;

  private final List<Page> pages = new ArrayList<>();
  private int attempts;

  /** An earlier attempt that is still stopping can add nothing after this. */
  synchronized Attempt start() {
    return new Attempt(++attempts, List.copyOf(pages));
  }

  private synchronized void add(int attempt, Page page) {
    if (attempt == attempts) {
      pages.add(page);
    }
  }

  public synchronized void clear() {
    attempts++;
    pages.clear();
  }

  /** What one attempt finds of the rows, and adds to them. */
  final class Attempt {
    private final int number;
    private final List<Page> earlierPages;
    private long bytes;
    private boolean full;

    private Attempt(int number, List<Page> earlierPages) {
      this.number = number;
      this.earlierPages = earlierPages;
      bytes = earlierBytes();
    }

    List<Page> earlierPages() {
      return earlierPages;
    }

    /** For those pages, and a copy of each row by which to know it again. */
    long earlierBytes() {
      return earlierPages.stream()
          .mapToLong(page -> page.getRetainedSizeInBytes() + page.getSizeInBytes())
          .sum();
    }

    boolean isFull() {
      return full;
    }

    /** Keeps the page for a replay, if it and all before it fit. */
    void remember(Page page, Reservation memory) {
      long size = page.getRetainedSizeInBytes();
      bytes += size;
      full = full || bytes > MAX_BYTES || !memory.tryResize(memory.bytes() + size);
      if (!full) {
        add(number, page);
      }
    }
  }
}
