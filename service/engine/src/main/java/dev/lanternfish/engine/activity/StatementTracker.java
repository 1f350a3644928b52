package dev.lanternfish.engine.activity;

import com.google.common.base.Stopwatch;
import com.google.common.collect.EvictingQueue;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lanternfish.catalog.Edit;
import dev.lanternfish.catalog.Principal;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.engine.activity.QueryInfo.State;
import dev.lanternfish.engine.activity.StatementRecorder.Running;
import dev.lanternfish.engine.audit.AuditLog;
import dev.lanternfish.engine.audit.PendingRecord;
import dev.lanternfish.engine.coordination.Coordinators;
import dev.lanternfish.net.Method;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This coordinator's running and recent statements, and the way to every other's. Thread-safe. */
public final class StatementTracker {
  /** Statements that called a model are kept apart, so that polling does not push them out. */
  private static final int HISTORY = 500;

  private static final Logger LOG = LoggerFactory.getLogger(StatementTracker.class);
  private static final Method<Listing, QueryInfo[]> LIST =
      new Method<>("queries.list", Listing.class, QueryInfo[].class, Coordinators.PATIENCE);
  private static final Method<Cancel, Outcome> CANCEL =
      new Method<>("queries.cancel", Cancel.class, Outcome.class, Coordinators.PATIENCE);

  private static final Method<String, Boolean> RECHECK =
      new Method<>("queries.recheck", String.class, Boolean.class, Coordinators.TIMEOUT);

  record Listing(Principal viewer, boolean withPlans) {}

  record Cancel(String id, Principal by) {}

  private record Ended(QueryInfo atEnd, long userId, CompletableFuture<State> ifSucceeded) {
    QueryInfo query() {
      return atEnd.failure() == null ? atEnd.in(ifSucceeded.getNow(State.UNCOMMITTED)) : atEnd;
    }
  }

  enum Outcome {
    CANCELLED,
    /** A job that does not run here, and that its holder may yet commit. */
    NOTED,
    ALREADY_ENDED,
    DENIED,
    UNKNOWN
  }

  private final Coordinators coordinators;
  private final DailyLimits limits;

  private final AuditLog audit;
  private final StatementRecorder recorder;
  private final Map<TrackedStatement, Running> running = new ConcurrentHashMap<>();

  private volatile BiPredicate<String, Principal> cancelJob = (_, _) -> false;

  private final Queue<Ended> paid = EvictingQueue.create(HISTORY);
  private final Queue<Ended> free = EvictingQueue.create(HISTORY);

  public StatementTracker(
      Coordinators coordinators, DailyLimits limits, Catalog catalog, AuditLog audit) {
    this.audit = audit;
    recorder = new StatementRecorder(audit, catalog, coordinators.self().name());

    this.coordinators = coordinators;
    this.limits = limits;
    coordinators.answer(LIST, this::listLocal);
    coordinators.answer(CANCEL, this::cancelLocal);
    coordinators.answer(
        RECHECK,
        _ -> {
          catalog.snapshot();
          cancelRevoked(catalog::cached);
          return true;
        });
    Metrics.gaugeCollectionSize("lanternfish.statements.running", List.of(), running.keySet());
    // Prometheus sees no increase in a counter that is born at 1.
    Stream.of("finished", "failed", "cancelled")
        .forEach(state -> Metrics.counter("lanternfish.statements", "state", state));
  }

  /** Starts to follow a statement. One that was not begun can still be ended, with no record. */
  @CanIgnoreReturnValue
  public PendingRecord begin(TrackedStatement tracked, Origin origin) {
    return follow(tracked, recorder.open(tracked, origin, null));
  }

  /**
   * The same for a write, whose record waits for its transaction.
   *
   * @param outcome must be completed with what became of the write
   */
  public PendingRecord beginWrite(
      TrackedStatement tracked, Origin origin, CompletableFuture<State> outcome) {
    return follow(tracked, recorder.open(tracked, origin, outcome));
  }

  private PendingRecord follow(TrackedStatement tracked, Running run) {
    running.put(tracked, run);
    return run.record();
  }

  /** The edit that makes a running statement's record part of its commit. */
  public Edit recording(TrackedStatement tracked) {
    return audit.keep(Stream.ofNullable(running.get(tracked)).map(Running::record).toList());
  }

  /** Waits for the running statements to end, and then ends the rest for this reason. */
  public void endAll(Duration patience, SqlException reason) {
    Stopwatch waited = Stopwatch.createStarted();
    while ((!running.isEmpty() || recorder.hasUncommittedWrites())
        && waited.elapsed().compareTo(patience) < 0) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
    }
    running.forEach(
        (tracked, state) -> {
          // A commit that is under way may succeed, and then has the right record.
          if (!state.record().isInCommit()) {
            end(tracked, reason);
          }
        });
    recorder.rollBackUncommittedWrites();
  }

  public boolean anyIsRunning() {
    return !running.isEmpty();
  }

  /** Cancels the statements, cursors and jobs that need something that has been revoked. */
  public void cancelRevoked(Supplier<CatalogSnapshot> newest) {
    running.keySet().forEach(each -> each.cancelUnlessAllowed(newest));
  }

  /** Has every coordinator that answers do so now, by the newest catalog. Blocks. */
  public void cancelRevokedEverywhere() {
    coordinators.askAll(RECHECK, "");
  }

  /** Cancels the statements that call models. Jobs wait. */
  public void cancelCalling(SqlException reason) {
    running.keySet().stream()
        .filter(each -> !each.isJob() && !each.sites().isEmpty())
        .forEach(each -> each.cancel(reason));
  }

  /**
   * Stops whatever the statement still runs. It throws nothing, since the statement's outcome is
   * settled by now. Returns false if it had already ended.
   */
  public boolean end(TrackedStatement tracked, @Nullable SqlException error) {
    // A write that has committed is finished, even if its client has gone or cannot be told.
    boolean committed = running.get(tracked) instanceof Running write && write.hasCommitted();
    if (!tracked.end(committed ? null : error)) {
      return false;
    }
    if (error != null && error.state() == SqlState.INTERNAL_ERROR) {
      LOG.error("Statement {} hit an internal error", tracked.id(), error);
    }
    tracked.tidyUp(() -> limits.settle(tracked));
    if (running.get(tracked) instanceof Running run) {
      tracked.tidyUp(() -> record(tracked, run));
      running.remove(tracked);
    }
    return true;
  }

  private void record(TrackedStatement tracked, Running run) {
    QueryInfo ended = tracked.info(coordinators.self().name(), run.origin().listed());
    recorder.recordEnd(tracked, run, ended);
    if (run.origin().listed()) {
      remember(tracked, run, ended);
    }
  }

  /** See {@link StatementRecorder#awaitRecord}. */
  public boolean awaitRecord(TrackedStatement tracked) {
    return recorder.awaitRecord(tracked);
  }

  /** Keeps the figures and lets go of the plan, whose constants may be large. */
  private void remember(TrackedStatement tracked, Running run, QueryInfo ended) {
    synchronized (this) {
      running.remove(tracked);
      (ended.sites().isEmpty() ? free : paid)
          .add(new Ended(ended, run.userId(), run.ifSucceeded()));
    }
    String state = ended.state().name().toLowerCase(Locale.ROOT);
    Metrics.counter("lanternfish.statements", "state", state).increment();
    if (!ended.sites().isEmpty()) {
      String code = ended.failure() == null ? "" : " with " + ended.failure().state().code();
      LOG.info(
          "Statement {} of {} {}{}: {}",
          ended.id(),
          ended.user(),
          state,
          code,
          ended.progress().calls());
    }
  }

  /** The statements of all coordinators that the user may see, oldest first. */
  public List<QueryInfo> list(Principal viewer, boolean withPlans) {
    // The runs of a job share an id, and the latest stands for them all.
    Map<String, QueryInfo> latest = new LinkedHashMap<>();
    coordinators.askEvery(LIST, new Listing(viewer, withPlans)).stream()
        .flatMap(Arrays::stream)
        .sorted(Comparator.comparing(QueryInfo::started))
        .forEach(query -> latest.put(query.id(), query));
    return List.copyOf(latest.values());
  }

  /** Cancels a statement on any coordinator. Returns false if it had already ended. */
  public boolean cancel(String id, Principal by) {
    return switch (askToCancel(new Cancel(id, by)).stream()
        .min(Comparator.naturalOrder())
        .orElse(Outcome.UNKNOWN)) {
      case CANCELLED, NOTED -> true;
      case ALREADY_ENDED -> false;
      case DENIED ->
          throw new SqlException(
              SqlState.INSUFFICIENT_PRIVILEGE,
              "permission denied: only an administrator may cancel another user's statement");
      case UNKNOWN ->
          throw new SqlException(SqlState.UNDEFINED_OBJECT, "query \"" + id + "\" does not exist");
    };
  }

  private List<Outcome> askToCancel(Cancel request) {
    try {
      return coordinators.askUntil(CANCEL, request, Outcome.CANCELLED::equals);
    } catch (SqlException e) {
      throw new SqlException(
          e.state(),
          "the cancel is not confirmed, but may still take effect: " + e.getMessage(),
          e);
    }
  }

  private QueryInfo[] listLocal(Listing request) {
    List<Ended> ended;
    Map<TrackedStatement, Running> live;
    synchronized (this) {
      ended = ImmutableList.copyOf(Iterables.concat(paid, free));
      live = Map.copyOf(running);
    }
    Principal viewer = request.viewer();
    return Stream.concat(
            ended.stream()
                .filter(each -> viewer.oversees(each.query().user(), each.userId()))
                .map(each -> request.withPlans() ? each.query() : each.query().withoutPlan()),
            live.entrySet().stream()
                .filter(each -> each.getValue().origin().listed())
                .filter(each -> viewer.oversees(each.getKey().user(), each.getValue().userId()))
                .map(each -> each.getKey().info(coordinators.self().name(), request.withPlans())))
        .toArray(QueryInfo[]::new);
  }

  /**
   * @param jobs told of each cancel, since a job outlives its runs. It returns whether the id was
   *     that of a job which it has thereby cancelled.
   */
  public void onCancel(BiPredicate<String, Principal> jobs) {
    cancelJob = jobs;
  }

  private Outcome cancelLocal(Cancel request) {
    Outcome outcome = cancelRunning(request);
    return cancelJob.test(request.id(), request.by()) && outcome != Outcome.CANCELLED
        ? Outcome.NOTED
        : outcome;
  }

  private Outcome cancelRunning(Cancel request) {
    for (TrackedStatement tracked : running.keySet()) {
      if (tracked.id().equals(request.id())) {
        if (!request.by().oversees(tracked.user())) {
          return Outcome.DENIED;
        }
        tracked.cancel(TrackedStatement.cancelledByUser());
        return Outcome.CANCELLED;
      }
    }
    return outcomeOfEnded(request);
  }

  private synchronized Outcome outcomeOfEnded(Cancel request) {
    return Stream.concat(paid.stream(), free.stream())
        .map(Ended::query)
        .filter(query -> query.id().equals(request.id()))
        .map(query -> request.by().oversees(query.user()) ? Outcome.ALREADY_ENDED : Outcome.DENIED)
        .findFirst()
        .orElse(Outcome.UNKNOWN);
  }
}
