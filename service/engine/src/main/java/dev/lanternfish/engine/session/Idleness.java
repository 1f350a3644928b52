package dev.lanternfish.engine.session;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Whether a session is serving a request, and how long it may wait for the next. Thread-safe. */
final class Idleness {
  /** What the session has been doing, and since when. */
  record State(String name, Instant since) {}

  private static final String ACTIVE = "active";
  private static final String IDLE = "idle";

  private final Consumer<SqlException> terminate;
  private State state = new State(IDLE, Instant.now());
  private Runnable whenIdle = () -> {};
  private CompletableFuture<Boolean> timer = new CompletableFuture<>();

  Idleness(Consumer<SqlException> terminate) {
    this.terminate = terminate;
  }

  synchronized State state() {
    return state;
  }

  synchronized void end() {
    if (!state.name().equals(ACTIVE)) {
      enter(ACTIVE);
    }
  }

  synchronized void outsideTransaction() {
    enter(IDLE);
    whenIdle.run();
  }

  /** Runs a brief action whenever no request or transaction is open, which may be now. */
  synchronized void whenIdle(Runnable action) {
    whenIdle = action;
    if (state.name().equals(IDLE)) {
      action.run();
    }
  }

  /** An open transaction holds a snapshot, and its cursors hold memory and disk on the workers. */
  synchronized void inTransaction(boolean failed, Duration limit) {
    enter(failed ? "idle in transaction (aborted)" : "idle in transaction");
    if (limit.isPositive()) {
      timer = new CompletableFuture<>();
      timer.completeOnTimeout(true, limit.toMillis(), TimeUnit.MILLISECONDS);
      timer.thenRunAsync(
          () ->
              terminate.accept(
                  new SqlException(
                      SqlState.IDLE_IN_TRANSACTION_SESSION_TIMEOUT,
                      "terminating connection due to idle-in-transaction timeout")),
          Thread.ofVirtual()::start);
    }
  }

  private void enter(String name) {
    timer.cancel(false);
    state = new State(name, Instant.now());
  }
}
