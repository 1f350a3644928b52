package dev.lanternfish.exec.exchange;

import io.trino.spi.Page;
import java.util.concurrent.CompletableFuture;

/** Where pages are put for a reader, on this node or another. Any thread may use it. */
public interface Inlet {
  /** Done if a page may be added now. Otherwise it completes when that may have changed. */
  CompletableFuture<?> room();

  /** Adds a page, room or not. Each writer checks first, so the bound is passed by a page each. */
  void add(Page page);

  /** Says that one of the writers has added all its pages. A writer that fails does not say it. */
  void finishWriter();

  /** Whether the reader wants no more. */
  boolean isAbandoned();
}
