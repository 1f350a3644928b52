package dev.lanternfish.scheduler.statement;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;

/**
 * Paces the statements that head their users' {@link AdmissionLine}s. A try builds the statement's
 * tasks, so hundreds that all tried often would leave no time for those that hold the memory. The
 * oldest few try often. The others share a fixed rate of tries, in case they fit where those do
 * not. See journal/coordinator-cost.md. Thread-safe.
 */
final class AdmissionRetries {
  static final int MOST_EAGER = 8;
  private static final long FIRST_PAUSE_MILLIS = 2;
  static final long LONGEST_PAUSE_MILLIS = 64;

  /** The mean time between two tries of any of the statements that are not eager. */
  private static final long SHARED_PAUSE_MILLIS = 16;

  private final SequencedSet<Waiter> behind = new LinkedHashSet<>();
  private int eager;

  synchronized Waiter join() {
    var waiter = new Waiter();
    if (eager < MOST_EAGER) {
      eager++;
      waiter.millis = FIRST_PAUSE_MILLIS;
    } else {
      behind.add(waiter);
    }
    return waiter;
  }

  /** One statement, until it stops trying. */
  final class Waiter implements AutoCloseable {
    private long millis = LONGEST_PAUSE_MILLIS;
    private CompletableFuture<Void> pause = new CompletableFuture<>();

    /** Completes when it should try again. */
    CompletableFuture<Void> nextTry() {
      synchronized (AdmissionRetries.this) {
        pause = new CompletableFuture<>();
        return pause.completeOnTimeout(null, nextPauseMillis(), MILLISECONDS);
      }
    }

    long nextPauseMillis() {
      synchronized (AdmissionRetries.this) {
        if (behind.contains(this)) {
          return Math.max(LONGEST_PAUSE_MILLIS, behind.size() * SHARED_PAUSE_MILLIS);
        }
        long next = millis;
        millis = Math.min(2 * millis, LONGEST_PAUSE_MILLIS);
        return next;
      }
    }

    /** If it was eager, the oldest of the others takes its place and tries at once. */
    @Override
    public void close() {
      synchronized (AdmissionRetries.this) {
        if (behind.remove(this)) {
          return;
        }
        if (behind.isEmpty()) {
          eager--;
        } else {
          behind.removeFirst().pause.complete(null);
        }
      }
    }
  }
}
