package dev.lanternfish.scheduler.statement;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.lanternfish.calls.outcomes.StatementOutcomes;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Saves a statement's table of outcomes for the pieces that have ended. A piece counts only once
 * the outcomes that it used are in the store, so that no later piece can get others. Pieces share a
 * save, since each writes a file on every home. Its statement's lock guards it.
 */
final class Checkpoints {
  /** Saves are this part of the statement's age apart, so that a loss costs little of its work. */
  private static final int AGE_PER_INTERVAL = 20;

  private static final long LONGEST_INTERVAL = SECONDS.toNanos(10);

  private final StatementOutcomes table;
  private final long shortestInterval;
  private final Runnable onSaved;
  private final long startNanos = System.nanoTime();
  private long lastNanos = startNanos;
  private CompletableFuture<Long> last = completedFuture(0L);
  private @Nullable CompletableFuture<Long> next;

  Checkpoints(StatementOutcomes table, Duration shortestInterval, Runnable onSaved) {
    this.shortestInterval = shortestInterval.toNanos();
    this.table = table;
    this.onSaved = onSaved;
  }

  /** The result of a {@link StatementOutcomes#save} that begins after this call. */
  CompletableFuture<Long> next() {
    if (next == null) {
      next = new CompletableFuture<>();
    }
    return next;
  }

  /**
   * @param urgent whether other work waits for it
   */
  void saveIfDue(boolean urgent) {
    long now = System.nanoTime();
    long interval =
        Math.clamp((now - startNanos) / AGE_PER_INTERVAL, shortestInterval, LONGEST_INTERVAL);
    if (next instanceof CompletableFuture<Long> awaited
        && last.isDone()
        && (urgent || now - lastNanos >= interval)) {
      next = null;
      lastNanos = now;
      last = awaited;
      table.save().thenAccept(awaited::complete).thenRun(onSaved);
    }
  }

  Duration savingFor() {
    return Duration.ofNanos(last.isDone() ? 0 : System.nanoTime() - lastNanos);
  }
}
