package dev.lanternfish.exec;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Wakes those who wait for a state to change. To miss no change, a waiter takes {@link #next} and
 * looks at the state under the lock that guards it, or takes it first and looks afterwards.
 */
public final class Signal {
  private @Nullable CompletableFuture<Void> next;

  public synchronized CompletableFuture<Void> next() {
    if (next == null) {
      next = new CompletableFuture<>();
    }
    return next;
  }

  public void fire() {
    CompletableFuture<Void> fired;
    synchronized (this) {
      fired = next;
      next = null;
    }
    if (fired != null) {
      fired.complete(null);
    }
  }
}
