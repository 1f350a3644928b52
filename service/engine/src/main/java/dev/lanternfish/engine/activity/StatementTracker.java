package dev.lanternfish.engine.activity;

import com.google.common.base.Stopwatch;
import com.google.common.collect.EvictingQueue;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Edit;
import dev.lanternfish.catalog.Principal;
import dev.lanternfish.catalog.RoleEntry;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.engine.activity.QueryInfo.State;
import dev.lanternfish.engine.audit.AuditLog;
import dev.lanternfish.engine.audit.AuditRecord;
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
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This coordinator's running and recent statements, and the way to every other's. Thread-safe. */
public final class StatementTracker {
  /** Statements that called a model are kept apart, so that polling does not push them out. */
  private static final int HISTORY = 500;

  private static final Duration RECORD_PATIENCE = Duration.ofSeconds(5);
  private static final Duration CANCEL_PATIENCE = Duration.ofMillis(500);

  /** A store that has answered no read for so long is not waited for. */
  private static final Duration SILENCE = Duration.ofSeconds(2);

  private static final Logger LOG = LoggerFactory.getLogger(StatementTracker.class);
  private static final Method<Listing, QueryInfo[]> LIST =
      new Method<>("queries.list", Listing.class, QueryInfo[].class, Coordinators.PATIENCE);
  private static final Method<Cancel, Outcome> CANCEL =
      new Method<>("queries.cancel", Cancel.class, Outcome.class, Coordinators.PATIENCE);

  private static final Method<String, Boolean> RECHECK =
      new Method<>("queries.recheck", String.class, Boolean.class, Coordinators.TIMEOUT);

  record Listing(Principal viewer, boolean withPlans) {}

  record Cancel(String id, Principal by) {}

  /**
   * @param ifSucceeded its last state unless it fails, which a write learns from its transaction
   */
  private record Running(
      long userId, Origin origin, PendingRecord record, CompletableFuture<State> ifSucceeded) {}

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
  private final Catalog catalog;

  private final AuditLog audit;
  private final Map<TrackedStatement, Running> running = new ConcurrentHashMap<>();

  /** The writes that have ended in transactions which have not. */
  private final Set<Running> uncommitted = ConcurrentHashMap.newKeySet();

  private volatile BiPredicate<String, Principal> cancelJob = (_, _) -> false;

  private final Queue<Ended> paid = EvictingQueue.create(HISTORY);
  private final Queue<Ended> free = EvictingQueue.create(HISTORY);

  public StatementTracker(
      Coordinators coordinators, DailyLimits limits, Catalog catalog, AuditLog audit) {
    this.audit = audit;
    this.catalog = catalog;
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
    return begin(tracked, origin, CompletableFuture.completedFuture(State.FINISHED));
  }

  /**
   * The same for a write, whose record waits for its transaction.
   *
   * @param ifSucceeded must be completed with what became of the write
   */
  public PendingRecord begin(
      TrackedStatement tracked, Origin origin, CompletableFuture<State> ifSucceeded) {
    if (!tracked.isJob()) {
      audit.awaitRoom();
    }
    long userId = RoleEntry.idOf(new CatalogView(catalog.cached()), tracked.user());
    PendingRecord record =
        audit.open(
            () ->
                StatementRecords.of(
                    tracked.info(coordinators.self().name(), false).finished(),
                    tracked.needs(),
                    origin,
                    userId));
    running.put(tracked, new Running(userId, origin, record, ifSucceeded));
    if (!tracked.isJob()) {
      tracked.onFirstRead(() -> recordStart(tracked, origin, userId, record));
    }
    return record;
  }

  /**
   * If the store does not take it, only an administrator may read on, since they must mend that.
   */
  private CompletableFuture<?> recordStart(
      TrackedStatement tracked, Origin origin, long userId, PendingRecord record) {
    QueryInfo started = tracked.info(coordinators.self().name(), false);
    CompletableFuture<?> write =
        audit.keepStandIn(
            record, StatementRecords.ofStart(started, tracked.needs(), origin, userId));
    tracked.recordIsKeptBy(write);
    if (Principal.of(new CatalogView(catalog.cached()), tracked.user()).administrator()) {
      return write
          .orTimeout(RECORD_PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
          .exceptionally(_ -> null);
    }
    return write.exceptionally(
        failure -> {
          SqlException cause = SqlException.from(failure);
          throw new SqlException(
              cause.state(),
              "no table can be read until its audit record is stored: " + cause.getMessage(),
              cause);
        });
  }

  /** The edit that makes a running statement's record part of its commit. */
  public Edit recording(TrackedStatement tracked) {
    return audit.keep(Stream.ofNullable(running.get(tracked)).map(Running::record).toList());
  }

  /** Waits for the running statements to end, and then ends the rest for this reason. */
  public void endAll(Duration patience, SqlException reason) {
    Stopwatch waited = Stopwatch.createStarted();
    while (!(running.isEmpty() && uncommitted.isEmpty())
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
    uncommitted.stream()
        .filter(write -> !write.record().isInCommit())
        .forEach(write -> write.ifSucceeded().complete(State.ROLLED_BACK));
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

  /** Stops whatever the statement still runs. Returns false if it had already ended. */
  public boolean end(TrackedStatement tracked, @Nullable SqlException error) {
    if (!tracked.end(error)) {
      return false;
    }
    limits.settle(tracked);
    if (error != null && error.state() == SqlState.INTERNAL_ERROR) {
      LOG.error("Statement {} hit an internal error", tracked.id(), error);
    }
    if (running.get(tracked) instanceof Running run) {
      QueryInfo ended = tracked.info(coordinators.self().name(), run.origin().listed());
      recordEnd(tracked, run, ended);
      if (run.origin().listed()) {
        remember(tracked, run, ended);
      }
      running.remove(tracked);
    }
    return true;
  }

  private void recordEnd(TrackedStatement tracked, Running run, QueryInfo ended) {
    PendingRecord pending = run.record();
    AuditRecord record = StatementRecords.of(ended, tracked.needs(), run.origin(), run.userId());
    Function<State, AuditRecord> in = state -> record.copy().with(AuditRecord.Field.STATE, state);
    State state =
        ended.failure() == null ? run.ifSucceeded().getNow(State.UNCOMMITTED) : ended.state();
    if (state == State.UNCOMMITTED) {
      audit.setIfCommitted(pending, record);
      if (mustOutliveUs(tracked, ended)) {
        tracked.recordIsKeptBy(audit.keepStandIn(pending, in.apply(State.LOST)));
      }
      uncommitted.add(run);
      var _ =
          run.ifSucceeded()
              .thenAccept(
                  last -> {
                    audit.add(pending, in.apply(last));
                    uncommitted.remove(run);
                  });
      return;
    }
    audit.add(pending, in.apply(state));
    if (mustOutliveUs(tracked, ended) && !(state == State.FINISHED && pending.isInCommit())) {
      tracked.recordIsKeptBy(audit.keepSoon(pending));
    }
  }

  /** A job's run has a record in the catalog all along. */
  private static boolean mustOutliveUs(TrackedStatement tracked, QueryInfo ended) {
    return !tracked.isJob()
        && (tracked.hasActed()
            || ended.sites().stream().anyMatch(site -> site.stats().calls() > 0));
  }

  /**
   * Waits until the record of a statement that has ended would outlive this coordinator, if it read
   * a table, paid for calls or acted outside its transaction. Returns false if the store did not
   * take it in time.
   */
  public boolean awaitRecord(TrackedStatement tracked) {
    CompletableFuture<Boolean> kept = tracked.recordKept();
    Stopwatch waited = Stopwatch.createStarted();
    while (!kept.isDone()
        && waited.elapsed().compareTo(tracked.isCancelled() ? CANCEL_PATIENCE : RECORD_PATIENCE) < 0
        && catalog.silence().compareTo(SILENCE) < 0) {
      kept.copy()
          .completeOnTimeout(false, CANCEL_PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
          .join();
    }
    return kept.getNow(false);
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
