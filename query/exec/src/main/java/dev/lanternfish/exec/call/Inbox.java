package dev.lanternfish.exec.call;

import static dev.lanternfish.exec.Operator.NOT_BLOCKED;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.model.Answer;
import dev.lanternfish.exec.Signal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Where network threads leave answers, and the driver picks up the rows that have all theirs. */
final class Inbox {
  /**
   * With many calls open, waking the driver for each answer would cost more than the answer. So it
   * wakes after a pause, or once the complete rows are a fair share of all.
   */
  private static final int BUSY_CALLS = 256;

  private static final int CALLS_PER_WAITING_ROW = 8;

  private static final Executor AFTER_A_PAUSE =
      CompletableFuture.delayedExecutor(100, MILLISECONDS, Runnable::run);

  private static final Executor AFTER_A_TICK =
      CompletableFuture.delayedExecutor(50, MILLISECONDS, Runnable::run);

  private final AtomicBoolean ticking = new AtomicBoolean();
  private final ArrayDeque<WaitingRow> complete = new ArrayDeque<>();
  private final Signal arrived = new Signal();
  private final CompletableFuture<Void> failure = new CompletableFuture<>();
  private int openCalls;

  /** Whether the driver may take the complete rows. If it may not, a pause is running. */
  private boolean due;

  private boolean pausing;
  private boolean hasPaused;

  /** Takes a row that is about to make this many calls, perhaps none. */
  synchronized void expect(WaitingRow row, int calls) {
    row.openCalls = calls;
    openCalls += calls;
    if (calls == 0) {
      complete(row);
    }
  }

  void deliver(WaitingRow row, int question, @Nullable Answer answer, @Nullable Throwable error) {
    if (error != null) {
      failure.completeExceptionally(error);
      arrived.fire();
      return;
    }
    boolean wake;
    synchronized (this) {
      row.answers[question] = answer;
      openCalls--;
      wake = --row.openCalls == 0 && complete(row);
    }
    if (wake) {
      arrived.fire();
    }
  }

  /** Says whether this row made the complete ones due. */
  private boolean complete(WaitingRow row) {
    complete.add(row);
    if (due) {
      return false;
    }
    due = openCalls < BUSY_CALLS || complete.size() >= openCalls / CALLS_PER_WAITING_ROW;
    if (!due) {
      pause();
    }
    return due;
  }

  private void pause() {
    hasPaused = true;
    if (!pausing) {
      pausing = true;
      AFTER_A_PAUSE.execute(this::endPause);
    }
  }

  private void endPause() {
    synchronized (this) {
      pausing = false;
      due = !complete.isEmpty();
    }
    arrived.fire();
  }

  /** Takes rows that are due up to either bound, and at least one if there is any. */
  synchronized List<WaitingRow> take(int maxRows, long maxBytes) {
    List<WaitingRow> rows = new ArrayList<>(due ? Math.min(maxRows, complete.size()) : 0);
    for (long bytes = 0; due && bytes < maxBytes && rows.size() < maxRows; ) {
      rows.add(complete.remove());
      bytes += rows.getLast().fullBytes();
      due = !complete.isEmpty();
    }
    return rows;
  }

  /** Throws what a call failed the whole statement with, if any has. */
  void check() {
    if (failure.isDone()) {
      throw SqlException.from(failure.exceptionNow());
    }
  }

  /** Done if there are rows to take. */
  synchronized CompletableFuture<Void> ready() {
    return due ? NOT_BLOCKED : arrived.next();
  }

  /**
   * Wakes the driver shortly, to look again at what changes with time alone. Once answers stream
   * in, the end of their pause does for that too.
   */
  synchronized void wakeSoon() {
    if (hasPaused && openCalls >= BUSY_CALLS) {
      pause();
    } else if (ticking.compareAndSet(false, true)) {
      AFTER_A_TICK.execute(
          () -> {
            ticking.set(false);
            wake();
          });
    }
  }

  void wake() {
    arrived.fire();
  }
}
