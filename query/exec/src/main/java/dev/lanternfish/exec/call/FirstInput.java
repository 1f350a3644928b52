package dev.lanternfish.exec.call;

import io.trino.spi.Page;
import java.util.ArrayList;
import java.util.List;

/** The first rows that came to one model call, which outlive an attempt at its statement. */
public final class FirstInput {
  private final List<Page> pages = new ArrayList<>();
  private int attempt;

  record Start(int attempt, List<Page> pages) {}

  /** An earlier attempt that is still stopping can add nothing after this. */
  synchronized Start start() {
    return new Start(++attempt, List.copyOf(pages));
  }

  synchronized void add(int byAttempt, Page page) {
    if (byAttempt == attempt) {
      pages.add(page);
    }
  }

  public synchronized void clear() {
    attempt++;
    pages.clear();
  }
}
