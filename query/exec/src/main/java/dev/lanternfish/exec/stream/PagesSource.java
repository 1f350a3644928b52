package dev.lanternfish.exec.stream;

import dev.lanternfish.exec.SourceOperator;
import io.trino.spi.Page;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Puts out the pages of an iterator that never blocks. */
public final class PagesSource implements SourceOperator {
  private final Iterator<Page> pages;

  public PagesSource(Iterator<Page> pages) {
    this.pages = pages;
  }

  @Override
  public @Nullable Page getOutput() {
    return pages.next();
  }

  @Override
  public boolean isFinished() {
    return !pages.hasNext();
  }
}
