package dev.lanternfish.exec.exchange;

import io.trino.spi.Page;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Where a reader takes pages from. Any thread may use it. */
public interface Outlet {
  @Nullable Page poll();

  /** Done if there is a page or an end to see. Otherwise it completes when there may be. */
  CompletableFuture<?> ready();

  /** Whether the last page has been taken. */
  boolean isDrained();

  /** Says that one of the readers wants no more. After the last, pages are dropped. */
  void finishReader();
}
