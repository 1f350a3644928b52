package dev.lanternfish.exec.exchange;

import dev.lanternfish.exec.SourceOperator;
import io.trino.spi.Page;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Puts out the pages of each outlet once the one before is drained. */
public final class ConcatenatedSource implements SourceOperator {
  private final Queue<Outlet> unread;
  private CompletableFuture<?> ready = NOT_BLOCKED;

  public ConcatenatedSource(List<? extends Outlet> outlets) {
    unread = new ArrayDeque<>(outlets);
  }

  @Override
  public @Nullable Page getOutput() {
    while (!unread.isEmpty() && unread.element().isDrained()) {
      unread.remove().finishReader();
    }
    Page page = unread.isEmpty() ? null : unread.element().poll();
    ready = page != null || unread.isEmpty() ? NOT_BLOCKED : unread.element().ready();
    return page;
  }

  @Override
  public boolean isWorking() {
    return ready.isDone() && !unread.isEmpty();
  }

  @Override
  public boolean isFinished() {
    return unread.isEmpty();
  }

  @Override
  public CompletableFuture<?> blocked() {
    return ready;
  }

  @Override
  public void close() {
    unread.forEach(Outlet::finishReader);
  }
}
