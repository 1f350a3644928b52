package dev.lanternfish.core;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets threads go one at a time, in order. One that overstays loses its turn to the next, and to
 * that one alone: on a slow machine, the others must not all go at once.
 */
final class StepTurns {
  private static final long MILLIS_BETWEEN_LOOKS = 200;

  private final long longestNanos;
  private final LongSupplier nanos;
  private final Queue<Thread> waiting = new ArrayDeque<>();
  private @Nullable Turn current;

  /** A thread's turn, which its nested steps share. */
  final class Turn {
    private final Thread holder = Thread.currentThread();
    private final long startNanos = nanos.getAsLong();
    private int holds = 1;

    void release() {
      synchronized (StepTurns.this) {
        if (--holds == 0 && current == this) {
          current = null;
          StepTurns.this.notifyAll();
        }
      }
    }
  }

  StepTurns(Duration longest, LongSupplier nanos) {
    longestNanos = longest.toNanos();
    this.nanos = nanos;
  }

  /** Fails if the thread's statement ends meanwhile. */
  synchronized Turn take() {
    Thread self = Thread.currentThread();
    if (current != null && current.holder.equals(self)) {
      current.holds++;
      return current;
    }
    waiting.add(self);
    try {
      while (true) {
        CancellationCheck.spend(0);
        if (self.equals(waiting.peek())
            && (current == null || nanos.getAsLong() - current.startNanos > longestNanos)) {
          current = new Turn();
          return current;
        }
        wait(MILLIS_BETWEEN_LOOKS);
      }
    } catch (InterruptedException e) {
      self.interrupt();
      throw new SqlException(SqlState.QUERY_CANCELED, "the statement has ended", e);
    } finally {
      waiting.remove(self);
    }
  }
}
