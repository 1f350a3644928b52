package dev.lanternfish.scheduler;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import java.util.concurrent.CompletableFuture;

/**
 * Cancels a job's run whose job goes on elsewhere. Its tasks stop at once, but its open requests
 * may run on, so that the next run finds their answers or joins them. {@link Execution#close} waits
 * for that.
 */
public final class HandOver extends SqlException {
  private final transient CompletableFuture<Void> over = new CompletableFuture<>();

  public HandOver(String message) {
    super(SqlState.ADMIN_SHUTDOWN, message);
  }

  /** Completing it aborts the requests that are still open, and that no other run has joined. */
  public CompletableFuture<Void> over() {
    return over;
  }
}
