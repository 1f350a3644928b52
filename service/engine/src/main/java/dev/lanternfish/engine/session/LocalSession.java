package dev.lanternfish.engine.session;

import com.google.common.collect.EvictingQueue;
import dev.lanternfish.catalog.settings.Settings;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.model.CallStats;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.engine.activity.QueryInfo;
import dev.lanternfish.engine.activity.TrackedStatement;
import dev.lanternfish.expr.format.TextFormat;
import dev.lanternfish.pgwire.Session;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A session for a caller in this process, such as the console. Thread-safe. */
public final class LocalSession implements AutoCloseable {
  private static final int MAX_RESULTS = 100;

  /**
   * @param results of the statements that succeeded, or of the last hundred
   * @param omitted how many succeeded before those
   * @param rolledBack how many writes that had succeeded, in this request or an earlier one, were
   *     undone
   * @param error why the next one failed, if one did
   * @param wasted what that one spent
   */
  public record Outcome(
      List<QueryResult> results,
      int omitted,
      int rolledBack,
      @Nullable SqlException error,
      CallStats wasted) {}

  private record Done(String id, QueryResult result) {}

  private final EngineSession session;
  private final CollectingClient client;

  /**
   * Runs one request at a time. It is not the caller's thread, since an interrupt would close
   * whatever file or socket a statement is using.
   */
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(Thread.ofVirtual().name("local-session").factory());

  /** The statements of the open transaction that failed. Only that thread touches these two. */
  private final Set<String> failed = new HashSet<>();

  private CallStats wasted = CallStats.ZERO;

  private volatile Session.Status status = Session.Status.IDLE;
  private volatile Settings chosen = Settings.DEFAULT;

  LocalSession(EngineSession session, CollectingClient client) {
    this.session = session;
    this.client = client;
    var _ = client.disconnected().thenRun(this::close);
  }

  /**
   * Starts a script. Each query stops one row after {@code maxRows}, which tells whether it has
   * more, and bounds its model calls.
   */
  public synchronized CompletableFuture<Outcome> run(String sql, int maxRows) {
    // Here, so that a cancel which follows at once finds the request.
    session.cancels().requestBegun();
    return request(
        results ->
            session.query(
                withoutZero(sql),
                maxRows + 1L,
                done ->
                    results.accept(
                        new Done(
                            done.id(),
                            client.takeResult(done.progress().calls()).limitedTo(maxRows))),
                this::noteFailure));
  }

  private void noteFailure(TrackedStatement statement) {
    failed.add(statement.id());
    wasted = statement.progress().calls();
  }

  /** PostgreSQL's protocol cannot carry one, so nothing behind it expects one. */
  private static String withoutZero(String sql) {
    if (sql.indexOf(0) >= 0) {
      throw new SqlException(
          SqlState.CHARACTER_NOT_IN_REPERTOIRE, "a statement may not hold the character U+0000");
    }
    return sql;
  }

  /** Runs one statement to its end, with the values of $1, $2 and so on as text. */
  public QueryResult query(String sql, String... parameters) {
    Outcome outcome =
        request(results -> results.accept(new Done("", execute(sql, List.of(parameters))))).join();
    if (outcome.error() != null) {
      throw outcome.error();
    }
    return outcome.results().getFirst();
  }

  /** Sets what RESUME JOB would take from another session, as of that one's last request. */
  public void takePolicyAndBudgetsOf(LocalSession other) {
    Settings.DEFAULT
        .withPolicyAndBudgetsOf(other.chosen)
        .values()
        .forEach(
            (setting, value) -> {
              var _ = query("SET %s = '%s'".formatted(setting.sqlName(), value));
            });
  }

  /** Does nothing if nothing runs. The script's outcome says whether it came in time. */
  public void cancel() {
    cancel(TrackedStatement.cancelledByUser());
  }

  public void cancel(SqlException reason) {
    session.cancels().cancel(reason);
  }

  public Session.Status status() {
    return status;
  }

  /** Why the server ended this session, if it has. */
  public Optional<SqlException> termination() {
    return Optional.ofNullable(client.disconnected().getNow(null));
  }

  /** Stops what runs, and rolls back. */
  @Override
  public synchronized void close() {
    if (!thread.isShutdown()) {
      session.abandon();
      thread.execute(session::close);
      thread.shutdown();
    }
  }

  private synchronized CompletableFuture<Outcome> request(Consumer<Consumer<Done>> statements) {
    if (thread.isShutdown()) {
      throw new SqlException(SqlState.CONNECTION_FAILURE, "the session has ended");
    }
    return CompletableFuture.supplyAsync(() -> answer(statements), thread);
  }

  private Outcome answer(Consumer<Consumer<Done>> statements) {
    Queue<Done> results = EvictingQueue.create(MAX_RESULTS);
    List<String> succeeded = new ArrayList<>();
    SqlException error = null;
    Map<String, QueryInfo.State> writes = new HashMap<>();
    session.writes().onSettled(writes::put);
    client.startRequest();
    wasted = CallStats.ZERO;
    try {
      statements.accept(
          result -> {
            results.add(result);
            succeeded.add(result.id());
          });
    } catch (RuntimeException | StackOverflowError | AssertionError e) {
      error = SqlException.from(e);
      session.fail();
    }
    session.requestAnswered();
    status = session.status();
    chosen = session.chosenSettings();
    Set<String> undone =
        writes.keySet().stream()
            .filter(id -> writes.get(id) == QueryInfo.State.ROLLED_BACK && !failed.contains(id))
            .collect(Collectors.toSet());
    if (status == Session.Status.IDLE) {
      failed.clear();
    }
    return new Outcome(
        results.stream()
            .map(
                done ->
                    undone.contains(done.id())
                        ? done.result().withNotice("Rolled back")
                        : done.result())
            .toList(),
        succeeded.size() - results.size(),
        undone.size(),
        error,
        wasted);
  }

  private QueryResult execute(String sql, List<String> parameters) {
    session.prepare("", sql, List.of());
    List<Expr.Constant> values = new ArrayList<>();
    for (SqlType type : session.describeStatement("").parameters()) {
      String text = parameters.get(values.size());
      values.add(new Expr.Constant(type, TextFormat.parse(type, text, session.timeZone())));
    }
    session.bind("", "", values, List.of());
    session.describePortal("").ifPresent(client::describe);
    session.execute("", 0);
    session.sync();
    return client.takeResult(CallStats.ZERO);
  }
}
