package dev.lanternfish.scheduler.task;

import com.google.common.base.Suppliers;
import dev.lanternfish.exec.SourceOperator;
import io.trino.spi.Page;
import java.util.Iterator;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Pages from an iterator that may block, such as COPY's input, read one ahead on virtual threads.
 */
final class BlockingSource implements SourceOperator {
  private final Supplier<Iterator<Page>> pages;
  private @Nullable CompletableFuture<Optional<Page>> next;
  private boolean finished;

  /** Nothing is opened until the task runs, so a task that is not admitted uses up no input. */
  BlockingSource(Supplier<Iterator<Page>> open) {
    this.pages = Suppliers.memoize(open::get);
  }

  @Override
  public @Nullable Page getOutput() {
    if (next == null) {
      next = read();
    }
    if (!next.isDone()) {
      return null;
    }
    Optional<Page> page = next.join();
    finished = page.isEmpty();
    if (!finished) {
      next = read();
    }
    return page.orElse(null);
  }

  private CompletableFuture<Optional<Page>> read() {
    return CompletableFuture.supplyAsync(
        () -> pages.get().hasNext() ? Optional.of(pages.get().next()) : Optional.empty(),
        Thread::startVirtualThread);
  }

  @Override
  public CompletableFuture<?> blocked() {
    return next == null ? NOT_BLOCKED : next;
  }

  @Override
  public boolean isFinished() {
    return finished;
  }
}
