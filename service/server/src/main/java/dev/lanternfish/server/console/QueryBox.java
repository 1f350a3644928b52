package dev.lanternfish.server.console;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.CallStats;
import dev.lanternfish.engine.activity.TrackedStatement;
import dev.lanternfish.engine.session.LocalSession;
import dev.lanternfish.engine.session.QueryResult;
import dev.lanternfish.pgwire.Session;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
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
  private static final int MAX_RUNS = 1000;
  private static final Duration POLL = Duration.ofSeconds(3);

  /** A run that nobody asks after for this long has lost its page, and is cancelled. */
  private static final Duration ABANDONED = Duration.ofSeconds(20);

  /** A run's results, or with {@code running}, the news that it has none yet. */
  record Reply(
      boolean running,
      List<Rows> results,
      int omitted,
      int rolledBack,
      @Nullable String error,
      List<String> spent,
      Session.Status status) {}

  private final LocalSession session;

  /** The latest run has its rows, and the others only how they ended. Tabs can share a sign-in. */
  private final SequencedMap<HashCode, CompletableFuture<LocalSession.Outcome>> runs =
      new LinkedHashMap<>();

  private @Nullable HashCode latest;
  private long polls;

  QueryBox(LocalSession session) {
    this.session = session;
  }

  LocalSession session() {
    return session;
  }

  Reply run(String id, String sql) {
    start(keyOf(id), sql);
    return poll(id);
  }

  /** Waits a little for the run to end. */
  Reply poll(String id) {
    try {
      LocalSession.Outcome outcome =
          requireNonNull(Uninterruptibles.getUninterruptibly(attend(keyOf(id)), POLL));
      return new Reply(
          false,
          outcome.results().stream().map(Rows::of).toList(),
          outcome.omitted(),
          outcome.rolledBack(),
          outcome.error() == null ? null : ConsoleApi.describe(outcome.error()),
          Rows.describe(outcome.wasted()),
          session.status());
    } catch (TimeoutException _) {
      return new Reply(true, List.of(), 0, 0, null, List.of(), session.status());
    } catch (ExecutionException e) {
      throw SqlException.from(e);
    }
  }

  /** It may overtake the request that starts the run, which then does not start. */
  synchronized void stop(String id) {
    if (keyOf(id).equals(latest)) {
      session.cancel();
    } else {
      refuse(id, TrackedStatement.cancelledByUser());
    }
  }

  synchronized boolean knows(String id) {
    return runs.containsKey(keyOf(id));
  }

  /** Ends a run with this error, unless it has started. */
  synchronized void refuse(String id, SqlException reason) {
    if (!knows(id)) {
      remember(
          keyOf(id),
          completedFuture(new LocalSession.Outcome(List.of(), 0, 0, reason, CallStats.ZERO)));
    }
  }

  @Override
  public void close() {
    session.close();
  }

  private synchronized void start(HashCode key, String sql) {
    if (runs.containsKey(key)) {
      return;
    }
    if (runs.get(latest) instanceof CompletableFuture<LocalSession.Outcome> last) {
      if (!last.isDone()) {
        throw new SqlException(
            SqlState.OBJECT_IN_USE, "this session is still running a statement: cancel it below");
      }
      runs.put(latest, last.thenApply(QueryBox::withoutRows));
    }
    remember(key, session.run(sql, MAX_ROWS));
    latest = key;
  }

  private void remember(HashCode key, CompletableFuture<LocalSession.Outcome> run) {
    runs.put(key, run);
    if (runs.size() > MAX_RUNS) {
      runs.pollFirstEntry();
    }
  }

  private static LocalSession.Outcome withoutRows(LocalSession.Outcome outcome) {
    List<String> notices = List.of("Another tab has run since, so only the end is kept.");
    return new LocalSession.Outcome(
        outcome.results().reversed().stream()
            .limit(1)
            .map(
                last ->
                    new QueryResult(List.of(), List.of(), false, last.tag(), notices, last.used()))
            .toList(),
        0,
        outcome.rolledBack(),
        outcome.error(),
        outcome.wasted());
  }

  /** An id is the client's text, of any length. */
  private static HashCode keyOf(String id) {
    return Hashing.sha256().hashUnencodedChars(id);
  }

  private synchronized CompletableFuture<LocalSession.Outcome> attend(HashCode key) {
    CompletableFuture<LocalSession.Outcome> run = runs.get(key);
    if (run == null) {
      throw new SqlException(SqlState.UNDEFINED_OBJECT, "that run's result is no longer kept");
    }
    if (run.isDone()) {
      return run;
    }
    long poll = ++polls;
    CompletableFuture.delayedExecutor(ABANDONED.toSeconds(), TimeUnit.SECONDS)
        .execute(() -> cancelIfLast(poll));
    return run;
  }

  private synchronized void cancelIfLast(long poll) {
    if (poll == polls) {
      session.cancel(
          new SqlException(
              SqlState.QUERY_CANCELED,
              "canceling statement because its page was not heard from for %d s"
                  .formatted(ABANDONED.toSeconds())));
    }
  }
}
