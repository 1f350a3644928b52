package dev.lanternfish.server.console;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.engine.activity.Activity;
import dev.lanternfish.engine.session.LocalSession;
import dev.lanternfish.pgwire.Session;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * The session behind one sign-in's query box. The page names each run and then asks after it, so a
 * request that is repeated runs nothing twice, and none lasts long enough for a proxy to cut it.
 */
final class QueryBox implements AutoCloseable {
  private static final int MAX_ROWS = 500;
  private static final Duration POLL = Duration.ofSeconds(3);

  /** A run that nobody asks after for this long has lost its page, and is cancelled. */
  private static final Duration ABANDONED = Duration.ofSeconds(20);

  /** A run's results, or with {@code running}, the news that it has none yet. */
  record Reply(
      boolean running, List<Rows> results, @Nullable String error, Session.Status status) {}

  private final LocalSession session;
  private String runId = "";
  private String stoppedId = "";
  private CompletableFuture<LocalSession.Outcome> run =
      CompletableFuture.completedFuture(new LocalSession.Outcome(List.of(), null));
  private long polls;

  QueryBox(LocalSession session) {
    this.session = session;
  }

  LocalSession session() {
    return session;
  }

  Reply run(String id, String sql) {
    start(id, sql);
    return poll(id);
  }

  /** Waits a little for the run to end. */
  Reply poll(String id) {
    try {
      LocalSession.Outcome outcome =
          requireNonNull(Uninterruptibles.getUninterruptibly(attend(id), POLL));
      return new Reply(
          false,
          outcome.results().stream().map(Rows::of).toList(),
          outcome.error() == null ? null : ConsoleApi.describe(outcome.error()),
          session.status());
    } catch (TimeoutException _) {
      return new Reply(true, List.of(), null, session.status());
    } catch (ExecutionException e) {
      throw SqlException.from(e);
    }
  }

  /** It may overtake the request that starts the run, which then does not start. */
  synchronized void stop(String id) {
    stoppedId = id;
    if (id.equals(runId)) {
      session.cancel();
    }
  }

  @Override
  public void close() {
    session.close();
  }

  private synchronized void start(String id, String sql) {
    if (id.equals(runId)) {
      return;
    }
    if (id.equals(stoppedId)) {
      throw Activity.cancelledByUser();
    }
    if (!run.isDone()) {
      throw new SqlException(
          SqlState.OBJECT_IN_USE, "this session is still running a statement: cancel it below");
    }
    run = session.run(sql, MAX_ROWS);
    runId = id;
  }

  private synchronized CompletableFuture<LocalSession.Outcome> attend(String id) {
    if (!id.equals(runId)) {
      throw new SqlException(SqlState.UNDEFINED_OBJECT, "that run's result is no longer kept");
    }
    long poll = ++polls;
    CompletableFuture.delayedExecutor(ABANDONED.toSeconds(), TimeUnit.SECONDS)
        .execute(() -> cancelIfLast(poll));
    return run;
  }

  private synchronized void cancelIfLast(long poll) {
    if (poll == polls) {
      session.cancel();
    }
  }
}
