package dev.lanternfish.engine.activity;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.RequiredPrivilege;
import dev.lanternfish.catalog.ResourceGroup;
import dev.lanternfish.catalog.RoleNeed;
import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.CallStats;
import dev.lanternfish.core.statement.Workload;
import dev.lanternfish.pgwire.Notice;
import dev.lanternfish.planner.PlannedQuery;
import dev.lanternfish.scheduler.Execution;
import dev.lanternfish.scheduler.ExecutionStats;
import dev.lanternfish.scheduler.ResourceUsage;
import dev.lanternfish.store.CancellableRequest;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One statement from its start to its end: the way to cancel it, and its figures. Thread-safe. */
public final class TrackedStatement {
  private static final Logger LOG = LoggerFactory.getLogger(TrackedStatement.class);
  private static final double ALMOST_DONE = 0.99;
  private static final int MAX_TEXT_LENGTH = 20_000;
  private static final DateTimeFormatter ID_TIME =
      DateTimeFormatter.ofPattern("yyyyMMdd_HHmmss_").withZone(ZoneOffset.UTC);

  /** One plan that the statement has run. Its execution is let go once its figures are final. */
  private record Run(PlannedQuery plan, Supplier<ExecutionStats> stats, Purpose purpose) {
    Map<Integer, CallStats> callsBySite(ExecutionStats now) {
      return purpose.kind() == Purpose.Kind.SURVEY
          ? Maps.transformValues(now.callsBySite(), CallStats::paidPart)
          : now.callsBySite();
    }

    boolean aside() {
      return purpose.isAside();
    }
  }

  private final String id;
  private final String user;
  private final @Nullable String job;
  private final String sql;
  private final CallStats spentBefore;
  private final Instant started = Instant.now();
  private final CompletableFuture<SqlException> cancelled = new CompletableFuture<>();
  private final CompletableFuture<@Nullable Void> over = new CompletableFuture<>();
  private final List<Runnable> afterTry = new CopyOnWriteArrayList<>();
  private final List<Run> runs = new CopyOnWriteArrayList<>();
  private final Set<RequiredPrivilege> needs = ConcurrentHashMap.newKeySet();
  private final Set<RoleNeed> watched = ConcurrentHashMap.newKeySet();
  private final Set<String> planLines = new CopyOnWriteArraySet<>();
  private final List<String> remarks = new CopyOnWriteArrayList<>();
  private final AtomicReference<@Nullable String> firstViewQuery = new AtomicReference<>();
  private volatile @Nullable Execution running;
  private volatile @Nullable Supplier<Progress> awaited;
  private volatile Consumer<PlannedQuery> planListener = _ -> {};
  private volatile Supplier<CallStats> batched = () -> CallStats.ZERO;
  private volatile Function<CallSite, CallStats> batchedAt = _ -> CallStats.ZERO;
  private volatile long rows;
  private volatile boolean acted;
  private volatile boolean writes;
  private volatile boolean hidesRows;
  private volatile boolean readsHidingView;
  private volatile boolean cached;
  private volatile boolean awaitsAnother;
  private volatile CompletableFuture<Boolean> recordKept = CompletableFuture.completedFuture(true);
  private volatile @Nullable StartRecord recordStart;
  private volatile @Nullable CompletableFuture<?> startRecord;
  private volatile @Nullable String waitingFor;
  private volatile @Nullable Workload workload;
  private final Object holding = new Object();
  private final IdleTime idleTime = new IdleTime();
  private volatile double batchedShare;
  private volatile @Nullable String heldFor;
  private volatile boolean placed;
  private volatile ResourceUsage ofEndedPlans = ResourceUsage.NONE;
  private Progress shown;
  private long shownNanos = System.nanoTime();
  private volatile @Nullable Failure failure;
  private volatile @Nullable Instant ended;

  /**
   * @param before where the earlier runs of a job got to
   */
  public TrackedStatement(
      String id, String user, @Nullable String job, String sql, Progress before) {
    this.id = id;
    this.user = user;
    this.job = job;
    this.sql = cut(sql);
    this.spentBefore = before.calls();
    this.shown = before;
  }

  public TrackedStatement(String user, String sql) {
    this(newId(), user, null, sql, Progress.NONE);
  }

  public static String newId() {
    return ID_TIME.format(Instant.now())
        + HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong(), 12);
  }

  public static SqlException cancelledByUser() {
    return new SqlException(SqlState.QUERY_CANCELED, "canceling statement due to user request");
  }

  public String id() {
    return id;
  }

  public String user() {
    return user;
  }

  public @Nullable String job() {
    return job;
  }

  public boolean isJob() {
    return job != null;
  }

  /** For whom it runs. The first catalog that it is asked with decides that. */
  public Workload workload(CatalogView catalog) {
    Workload known = workload;
    if (known == null) {
      known = ResourceGroup.workloadOf(catalog, user, isJob());
      workload = known;
    }
    return known;
  }

  /** That of its running plan, with what all its plans have used. */
  ResourceUsage demand() {
    ResourceUsage ended = ofEndedPlans;
    return running instanceof Execution execution ? execution.demand().after(ended) : ended;
  }

  public IdleTime idleTime() {
    return idleTime;
  }

  long batchedCalls() {
    return batched.get().calls();
  }

  public double processorSeconds() {
    return demand().processorSeconds();
  }

  /** The plan that it is running, if any. */
  public Optional<PlannedQuery> runningPlan() {
    return running == null ? Optional.empty() : Streams.findLast(runs.stream()).map(Run::plan);
  }

  /** Whether any of its plans so far calls models. */
  boolean isCalling() {
    return runs.stream().anyMatch(run -> !run.plan().plan().callSites().isEmpty());
  }

  /** It has a place in its resource group, and goes on. */
  void place() {
    placed = true;
    idleTime.restart();
    holdFor(null);
  }

  /** Holds its present and later plans for this reason, or with null lets them go on. */
  void holdFor(@Nullable String reason) {
    synchronized (holding) {
      heldFor = reason;
      if (running instanceof Execution execution) {
        execution.setHeld(reason != null);
      }
    }
  }

  /** Notes something that the statement uses. */
  public void need(RequiredPrivilege need) {
    needs.add(need);
  }

  /** Notes what a role must stay allowed for as long as the statement runs. */
  public void watch(String role, RequiredPrivilege need) {
    watched.add(new RoleNeed(role, need));
  }

  /** Notes that it does something which needs no commit, such as writing a file. */
  public void noteAction() {
    acted = true;
  }

  /** Notes that it is a statement which a read-only transaction would refuse. */
  public void noteWrite() {
    writes = true;
  }

  public boolean writes() {
    return writes;
  }

  /** Notes that it reads through a policy, or a view whose tables its user may not read. */
  public void hideRows() {
    hidesRows = true;
  }

  /** As {@link #hideRows}, where a view does so and not just a policy. */
  public void hideRowsBehindView() {
    hideRows();
    readsHidingView = true;
  }

  public boolean readsHidingView() {
    return readsHidingView;
  }

  public boolean hidesRows() {
    return hidesRows;
  }

  boolean hasActed() {
    return acted;
  }

  void recordIsKeptBy(CompletableFuture<?> write) {
    recordKept = write.handle((_, error) -> error == null);
  }

  /** Takes the record to store once the statement begins to read a table. */
  void onFirstRead(StartRecord record) {
    recordStart = record;
  }

  /** Begins to store the start record of a statement that is expected to read tables. */
  public void expectNeeds(Set<RequiredPrivilege> expected) {
    if (recordStart instanceof StartRecord record) {
      var _ = record.store(expected);
    }
  }

  /** Notes that it gets another statement's result, which it reads as it would the tables. */
  public void readCachedResult() {
    cached = true;
    if (recordStart instanceof StartRecord record && StatementRecords.readsRows(needs)) {
      recordStart = null;
      startRecord = record.store(needs());
    }
  }

  /** Must return before anything that the statement has read is used. */
  public void awaitStartRecord() {
    CompletableFuture<?> write = startRecord;
    if (write != null) {
      await(write);
      startRecord = null;
    }
  }

  CompletableFuture<Boolean> recordKept() {
    return recordKept;
  }

  public boolean isCancelled() {
    return cancelled.isDone();
  }

  public Set<RequiredPrivilege> needs() {
    return Collections.unmodifiableSet(needs);
  }

  /** Cancels the statement if its user no longer has all that it needs. */
  public void cancelUnlessAllowed(Supplier<CatalogSnapshot> newest) {
    // Copied first, so that the catalog is never older than the one that allowed a need.
    List<RoleNeed> known = List.copyOf(watched);
    var catalog = new CatalogView(newest.get());
    try {
      catalog.require(Keyspace.ROLES, user);
      known.forEach(need -> need.check(catalog));
    } catch (SqlException refusal) {
      cancel(refusal);
    }
  }

  public void cancel(SqlException reason) {
    cancelled.complete(reason);
    Execution execution = running;
    if (execution != null) {
      execution.cancel(cancelled.join());
    }
  }

  /** Cancels the statement after a time, unless that is zero or the timer is cancelled first. */
  public Future<?> cancelAfter(Duration timeout) {
    var timer = new CompletableFuture<SqlException>();
    if (timeout.isPositive()) {
      timer.completeOnTimeout(new StatementTimeout(), timeout.toMillis(), TimeUnit.MILLISECONDS);
      timer.thenAccept(this::cancel);
    }
    return timer;
  }

  public void checkNotCancelled() {
    if (cancelled.isDone()) {
      throw cancelled.join();
    }
  }

  /** Waits for a result, but throws as soon as the statement is cancelled. */
  public <T> T await(CompletableFuture<T> result) {
    CompletableFuture.anyOf(result.exceptionally(_ -> null), cancelled).join();
    checkNotCancelled();
    if (result.isCompletedExceptionally()) {
      throw SqlException.from(result.exceptionNow());
    }
    return result.join();
  }

  /** As {@link #await}, for what another statement does in its place. It shows as queued. */
  public <T> T awaitAnother(CompletableFuture<T> result) {
    awaitsAnother = true;
    try {
      return await(result);
    } finally {
      awaitsAnother = false;
    }
  }

  /** Runs a step whose requests to a silent store are left if the statement is cancelled. */
  public <T> T impatiently(Supplier<T> step) {
    return CancellableRequest.after(cancelled, step);
  }

  /** Sleeps, but throws as soon as the statement is cancelled. */
  public void pause(Duration time) {
    try {
      throw Uninterruptibles.getUninterruptibly(cancelled, time);
    } catch (TimeoutException | ExecutionException _) {
      // It was not cancelled.
    }
  }

  /** Takes an action for each plan that is made for the statement, whether or not it runs. */
  public void onPlan(Consumer<PlannedQuery> action) {
    planListener = action;
  }

  public void planned(PlannedQuery plan) {
    planListener.accept(plan);
  }

  /** Adds the bills of a job's batches to its record. Its progress leaves them to the job. */
  public void recordBatches(Supplier<CallStats> billed, Function<CallSite, CallStats> bySite) {
    batchedAt = bySite;
    batched = billed;
  }

  /**
   * Counts towards its progress that batches have given this share of the answers that it needs.
   */
  public void batchesAnswered(double share) {
    batchedShare = share;
  }

  public void attach(PlannedQuery plan, Execution execution, Purpose purpose) {
    runs.add(new Run(plan, execution::stats, purpose));
    synchronized (holding) {
      running = execution;
      idleTime.setHasPlan(true);
      execution.setHeld(heldFor != null);
    }
    waitingFor = null;
    if (recordStart instanceof StartRecord record && StatementRecords.readsTable(plan, needs)) {
      recordStart = null;
      startRecord = record.store(needs());
    }
    if (cancelled.isDone()) {
      execution.cancel(cancelled.join());
    }
  }

  /** Closes the attached execution and keeps its figures. */
  public void detach() {
    Execution execution = running;
    if (execution != null) {
      running = null;
      idleTime.setHasPlan(false);
      execution.close();
      ofEndedPlans = ofEndedPlans.after(execution.demand());
      ExecutionStats last = execution.stats();
      runs.set(
          runs.size() - 1, new Run(runs.getLast().plan(), () -> last, runs.getLast().purpose()));
      runs.removeIf(run -> run.purpose().kind() == Purpose.Kind.LOOK_UP);
    }
  }

  /** Whether an answer became NULL in the plan that it ran last. */
  public boolean lastPlanHadFailedRows() {
    return !runs.getLast().stats().get().failedRows().isEmpty();
  }

  /** Makes this statement's notices report another's progress, as WAIT FOR JOB does. */
  public void reportProgressOf(Supplier<Progress> other) {
    awaited = other;
  }

  /** Passes a cancel on to another statement and reports its progress, as FETCH does. */
  public void standFor(TrackedStatement other) {
    if (other.hidesRows) {
      hideRows();
    }
    passCancelTo(other);
    reportProgressOf(other::progress);
  }

  public void passCancelTo(TrackedStatement other) {
    cancelled.thenAccept(other::cancel);
  }

  public Notice progressNotice() {
    Supplier<Progress> other = awaited;
    return (other == null ? progress() : other.get()).notice();
  }

  public void countRows(long more) {
    rows = rows + more;
  }

  public long rows() {
    return rows;
  }

  /** Returns false if it had already ended. */
  synchronized boolean end(@Nullable SqlException error) {
    if (ended != null) {
      return false;
    }
    tidyUp(this::detach);
    failure = error == null ? null : Failure.of(error).withoutRow();
    ended = Instant.now();
    over.complete(null);
    return true;
  }

  /** Takes a step that only cleans up or describes, and so must not change the outcome. */
  void tidyUp(Runnable step) {
    try {
      step.run();
    } catch (RuntimeException | VirtualMachineError | AssertionError e) {
      LOG.error("A step in the record of statement {} failed", id, e);
    }
  }

  /** Takes a quick action, which runs at once if it has ended already. */
  public void whenEnded(Runnable action) {
    var _ = over.thenRun(action);
  }

  /** Runs an action, maybe twice, once the statement has ended or is about to start over. */
  public void whenTryEnds(Runnable action) {
    whenEnded(action);
    afterTry.add(action);
  }

  public void endTry() {
    afterTry.forEach(Runnable::run);
    afterTry.clear();
  }

  /** Whether a refresh now has another query than at its first try. */
  public boolean hasOtherViewQuery(String sql) {
    return !firstViewQuery.compareAndSet(null, sql) && !sql.equals(firstViewQuery.get());
  }

  /** Says why a job is not advancing, until it starts another plan. */
  public void waitFor(String reason) {
    waitingFor = reason;
  }

  /** It never goes back. */
  public Progress progress() {
    Progress latest = measure();
    synchronized (runs) {
      long now = System.nanoTime();
      shown = latest.after(shown, Duration.ofNanos(ended == null ? now - shownNanos : 0));
      shownNanos = now;
      return ended != null && failure == null ? shown.completed(rows) : shown;
    }
  }

  private Progress measure() {
    String waiting = waitingFor;
    double fraction = 0;
    long rowsDone = 0;
    long estimatedCalls = 0;
    CallStats calls = spentBefore;
    Map<Answer.Reason, Long> failedRows = Map.of();
    boolean hidden = false;
    for (Run run : runs) {
      ExecutionStats stats = run.stats().get();
      calls = run.callsBySite(stats).values().stream().reduce(calls, CallStats::plus);
      waiting = stats.waitingFor().orElse(waiting);
      if (run.purpose().kind() == Purpose.Kind.SURVEY && batchedShare > 0) {
        fraction = Math.min(batchedShare, ALMOST_DONE);
      }
      if (run.aside()) {
        continue;
      }
      fraction = Math.min(stats.progress(), ALMOST_DONE);
      // The plans that then rewrite a table's files would count its hidden rows.
      rowsDone = hidden && run.plan().showsRows() ? rowsDone : stats.rowsDone();
      hidden |= !run.plan().showsRows();
      failedRows = run.plan().plan().callSites().isEmpty() ? failedRows : stats.failedRows();
      estimatedCalls = Math.max(estimatedCalls, run.plan().estimatedCalls());
    }
    waiting = heldFor instanceof String reason ? reason : waiting;
    String group = workload instanceof Workload known ? known.group() : null;
    return new Progress(
        fraction,
        rowsDone,
        estimatedCalls,
        calls,
        failedRows,
        0,
        waiting,
        Map.of(),
        group,
        placed,
        hidesRows);
  }

  /** What each call site has used, leaving out the earlier runs of a job. */
  public List<QueryInfo.SiteUsage> sites() {
    // A proxy's samples count as their call site's.
    Map<Object, QueryInfo.SiteUsage> sites = new LinkedHashMap<>();
    Set<List<Object>> withBatches = new HashSet<>();
    for (Run run : runs.stream().sorted(Comparator.comparing(Run::aside)).toList()) {
      Map<Integer, CallStats> used = run.callsBySite(run.stats().get());
      for (CallSite site : run.plan().plan().callSites()) {
        boolean survey = run.purpose().kind() == Purpose.Kind.SURVEY;
        CallStats stats = used.getOrDefault(site.id(), CallStats.ZERO);
        if ((survey || !run.aside()) && withBatches.add(List.of(site.id(), site.model().name()))) {
          stats = stats.plus(batchedAt.apply(site));
        }
        if (survey && stats.calls() == 0) {
          continue;
        }
        ProxyUse.Holder proxy = run.purpose().proxies().get(site.id());
        sites.merge(
            proxy == null ? sites.size() : proxy,
            new QueryInfo.SiteUsage(
                sites.size(),
                site.function().sqlName(),
                site.model().name(),
                stats,
                proxy == null ? ProxyUse.NONE : proxy.get()),
            QueryInfo.SiteUsage::plus);
      }
    }
    return List.copyOf(sites.values());
  }

  /** The lines of the plans that have run, with their real figures so far. */
  public List<String> analyzedPlan() {
    List<String> lines = new ArrayList<>();
    CallStats samples = CallStats.ZERO;
    Set<List<Object>> withBatches = new HashSet<>();
    boolean hidden = false;
    for (Run run : runs) {
      if (run.purpose().kind() == Purpose.Kind.SAMPLE) {
        samples =
            run.stats().get().callsBySite().values().stream()
                .map(CallStats::paidPart)
                .reduce(samples, CallStats::plus);
      } else if (!run.aside() && !(hidden && run.plan().showsRows())) {
        // The plans that then rewrite a table's files would count its hidden rows.
        hidden = !run.plan().showsRows();
        ExecutionStats stats = run.stats().get();
        Map<Integer, CallStats> calls = new HashMap<>(stats.callsBySite());
        run.plan().plan().callSites().stream()
            .filter(site -> batchedAt.apply(site).calls() > 0)
            .filter(site -> withBatches.add(List.of(site.id(), site.model().name())))
            .forEach(site -> calls.merge(site.id(), batchedAt.apply(site), CallStats::plus));
        lines.addAll(run.plan().explainAnalyze(stats.rowsByNode(), calls, samples));
        samples = CallStats.ZERO;
      }
    }
    lines.addAll(planLines);
    lines.addAll(remarks);
    return lines;
  }

  /** Adds a line, which may hold values of rows, to the analyzed plan alone. */
  public void addToPlan(String line) {
    planLines.add(line);
  }

  /** Adds a line to the analyzed plan, and to the provenance of what the statement writes. */
  public void remark(String remark) {
    remarks.add(remark);
  }

  public List<String> remarks() {
    return List.copyOf(remarks);
  }

  QueryInfo info(String coordinator, boolean withPlan) {
    Execution execution = running;
    ExecutionStats stats = execution == null ? null : execution.stats();
    Progress own = progress();
    return new QueryInfo(
        id,
        coordinator,
        user,
        job,
        sql,
        state(heldFor != null || awaitsAnother || (stats != null && stats.queued())),
        started,
        ended,
        rows,
        cached,
        own.withSpending(own.calls().plus(batched.get())),
        stats == null || hidesRows ? 0 : stats.bufferedBytes(),
        sites(),
        failure,
        withPlan ? planForRecord() : null);
  }

  /** Without its plan, a statement still has a record, and others can still be listed. */
  private String planForRecord() {
    var text = new AtomicReference<>("The plan could not be printed.");
    tidyUp(() -> text.set(cut(String.join("\n", analyzedPlan()))));
    return requireNonNull(text.get());
  }

  private QueryInfo.State state(boolean queued) {
    if (ended == null && !cancelled.isDone()) {
      return queued ? QueryInfo.State.QUEUED : QueryInfo.State.RUNNING;
    }
    Failure error = ended == null ? Failure.of(cancelled.join()) : failure;
    if (error == null) {
      return QueryInfo.State.FINISHED;
    }
    return error.state() == SqlState.QUERY_CANCELED
        ? QueryInfo.State.CANCELLED
        : QueryInfo.State.FAILED;
  }

  /** Bounds a text that is kept after the statement has ended. */
  static String cut(String text) {
    return Ascii.truncate(text, MAX_TEXT_LENGTH, "...");
  }

  /** Lets a cancel stop this thread's work on the statement, until the result is closed. */
  public CancellationCheck cancellation() {
    return CancellationCheck.begin(cancelled);
  }
}
