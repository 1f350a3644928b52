package dev.lanternfish.exec.call;

import static dev.lanternfish.exec.Operator.NOT_BLOCKED;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.CallPages;
import dev.lanternfish.exec.Signal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;

/** Where network threads leave answers, and the driver picks up the rows that have all theirs. */
final class Inbox {
  /**
   * With many calls open, waking the driver for each answer would cost more than the answer. So it
   * wakes after a pause, or once a fair share of the calls have their answers.
   */
  private static final int BUSY_CALLS = 256;

  private static final int CALLS_PER_WAITING_ROW = 8;

  private static final Executor AFTER_A_PAUSE =
      CompletableFuture.delayedExecutor(100, MILLISECONDS, Runnable::run);

  private static final Executor AFTER_A_TICK =
      CompletableFuture.delayedExecutor(50, MILLISECONDS, Runnable::run);

  /** Only the driver touches the rows, so they stay in its processor's cache. */
  private record Delivery(int question, Iterator<WaitingRow> rows, Iterator<Answer> answers) {}

  private final AtomicBoolean ticking = new AtomicBoolean();
  private final ArrayDeque<Delivery> deliveries = new ArrayDeque<>();
  private final Signal arrived = new Signal();
  private final CompletableFuture<Void> failure = new CompletableFuture<>();
  private int openCalls;
  private int untaken;

  /** What the driver has taken, and has yet to give to its rows. Only it touches this. */
  private final ArrayDeque<Delivery> taken = new ArrayDeque<>();

  /** Whether the driver may take the deliveries. If it may not, a pause is running. */
  private boolean due;

  private boolean pausing;
  private boolean hasPaused;

  /** Whether no further call waits for an answer, so that only the last one is urgent. */
  private boolean allAsked;

  /**
   * From now on, rows are due after a pause or with the last answer. Each row that leaves alone
   * wakes a driver and a session, and is a packet of its own. See journal/coordinator-cost.md.
   */
  synchronized void noteAllAsked() {
    allAsked = true;
  }

  /** Rows are about to make so many calls, and each knows how many are its own. */
  synchronized void expect(int calls) {
    openCalls += calls;
  }

  /** Takes the answers to one of the questions at a stop. */
  CallPages.Listener<WaitingRow> listener(int question) {
    return new CallPages.Listener<>() {
      @Override
      public void answered(List<WaitingRow> rows, List<Answer> answers) {
        if (deliver(new Delivery(question, rows.iterator(), answers.iterator()), rows.size())) {
          arrived.fire();
        }
      }

      @Override
      public void failed(SqlException error) {
        failure.completeExceptionally(error);
        arrived.fire();
      }
    };
  }

  /** Says whether this made the answers due. */
  private synchronized boolean deliver(Delivery delivery, int answers) {
    deliveries.add(delivery);
    openCalls -= answers;
    untaken += answers;
    if (due) {
      return false;
    }
    due =
        allAsked
            ? openCalls == 0
            : openCalls < BUSY_CALLS || untaken >= openCalls / CALLS_PER_WAITING_ROW;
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
      due = !deliveries.isEmpty();
    }
    arrived.fire();
  }

  /**
   * Gives the answers that are due to their rows, and returns the complete rows, up to either
   * bound.
   */
  List<WaitingRow> take(int maxRows, long maxBytes) {
    takeDue();
    List<WaitingRow> rows = new ArrayList<>();
    for (long bytes = 0; !taken.isEmpty() && bytes < maxBytes && rows.size() < maxRows; ) {
      Delivery next = taken.element();
      WaitingRow row = next.rows().next();
      row.answers[next.question()] = next.answers().next();
      if (--row.openCalls == 0) {
        rows.add(row);
        bytes += row.fullBytes();
      }
      if (!next.rows().hasNext()) {
        taken.remove();
      }
    }
    return rows;
  }

  private synchronized void takeDue() {
    if (due) {
      taken.addAll(deliveries);
      deliveries.clear();
      untaken = 0;
      due = false;
    }
  }

  /** Throws what a call failed the whole statement with, if any has. */
  void check() {
    if (failure.isDone()) {
      throw SqlException.from(failure.exceptionNow());
    }
  }

  /** Done if there are rows to take. */
  synchronized CompletableFuture<Void> ready() {
    return due || !taken.isEmpty() ? NOT_BLOCKED : arrived.next();
  }

  /**
   * Wakes the driver shortly, to look again at what changes with time alone. Once answers stream
   * in, the end of their pause does for that too.
   */
  synchronized void wakeSoon() {
    if (allAsked || (hasPaused && openCalls >= BUSY_CALLS)) {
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
