package dev.lanternfish.scheduler.statement;

import dev.lanternfish.calls.StatementCalls;
import dev.lanternfish.calls.outcomes.StatementOutcomes;
import dev.lanternfish.cluster.StatementLeases;
import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.CallStats;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.core.statement.Workload;
import dev.lanternfish.exec.call.ClientDemand;
import dev.lanternfish.exec.call.SearchOrder;
import dev.lanternfish.net.Peer;
import dev.lanternfish.plan.DistributedPlan;
import dev.lanternfish.plan.Fragment;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.PlanNode;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.scheduler.CoordinatorRows;
import dev.lanternfish.scheduler.Execution;
import dev.lanternfish.scheduler.HandOver;
import dev.lanternfish.scheduler.ResourceUsage;
import dev.lanternfish.scheduler.Submitter;
import dev.lanternfish.scheduler.protocol.Assignment;
import dev.lanternfish.scheduler.task.LimitHistory;
import dev.lanternfish.scheduler.task.NodeServices;
import dev.lanternfish.tables.spi.Split;
import dev.lanternfish.tables.spi.SplitGroup;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** What all the attempts at one plan share. */
final class ScheduledStatement {
  private static final Duration WAIT_FOR_WORKERS = Duration.ofSeconds(15);
  private static final Duration IDLE_AFTER = Duration.ofSeconds(1);

  /** Hedges get half of a LIMIT's slack, but no more than this and an eighth of it. */
  private static final int HEDGE_SLACK = 128;

  /**
   * A coordinator keeps the outcomes of a query that is expected to make at most so many calls.
   * Each is an input, however many share a request.
   */
  private static final long MOST_CENTRAL_CALLS = 10_000;

  final Scheduler scheduler;
  final NodeServices node;
  final DistributedPlan plan;
  final StatementContext context;
  final CoordinatorRows rows;
  final Workers workers;
  final LimitHistory history;
  final List<Assignment.Turn> scanOrder;

  /** Replaced, if at all, before the first attempt. */
  ClientDemand demand = ClientDemand.all();

  /** How many workers a large scan without calls may have by now. */
  volatile IntSupplier scanWidth = ScanBursts.UNBOUNDED;

  /** False once rows have been returned, or if its input can be read only once. */
  volatile boolean replayable;

  /** The LIMIT promise's W x B, which model predicates and hedges share. */
  final long predicateSlack;

  private final long hedgeSlack;

  /** Completes when it ends, however it does. */
  final CompletableFuture<SqlException> cancelled = new CompletableFuture<>();

  private final CompletableFuture<Void> callsMayEnd =
      cancelled.thenCompose(
          reason ->
              reason instanceof HandOver handOver && callsModels()
                  ? handOver.over()
                  : CompletableFuture.completedFuture(null));

  final Submitter submitter;
  final ProcessorTally processor = new ProcessorTally();

  /** Incomplete while it is held. */
  private volatile CompletableFuture<Void> released = CompletableFuture.completedFuture(null);

  private final Map<Integer, List<Split>> splits = new HashMap<>();
  private final Map<Integer, List<SplitGroup>> splitGroups = new HashMap<>();
  private final AtomicBoolean callsClosed = new AtomicBoolean();
  private volatile @Nullable StatementCalls calls;
  private volatile StatementOutcomes.Epoch epoch = StatementOutcomes.Epoch.none();
  private volatile long splitRows;
  private volatile int splitCount;
  private volatile boolean fewRows;

  /** Since when its reader has asked for no page, or null while it waits for one. */
  volatile @Nullable Long readerLeftNanos;

  ScheduledStatement(
      Scheduler scheduler,
      DistributedPlan plan,
      StatementContext context,
      CoordinatorRows rows,
      Submitter submitter) {
    this.submitter = submitter;
    this.scheduler = scheduler;
    this.node = scheduler.host.node();
    this.plan = plan;
    this.context = context;
    this.rows = rows;
    this.history =
        new LimitHistory(
            FirstInputs.of(plan), FirstInputs.ofLimits(plan), new LongAdder(), new SearchOrder());
    this.scanOrder = ScanOrder.of(plan);
    this.replayable = !readsCoordinatorRows();
    this.workers = new Workers(node.cluster().membership(), scheduler.cutOffFromStore);
    scheduler.setbacks.passOn(context.id(), workers);
    long slack = (long) Math.max(1, workers.usable().size()) * context.models().subBatch();
    this.hedgeSlack = Math.min(Math.ceilDiv(slack, 2), HEDGE_SLACK + slack / 8);
    this.predicateSlack = slack - hedgeSlack;
  }

  /** Finds its splits, grants its lease, and starts its books. Blocks. */
  void open() {
    cancelled.thenRun(history::clear);
    List<SplitGroup> groups =
        plan.fragments().stream().flatMap(fragment -> splitGroups(fragment).stream()).toList();
    splitRows = groups.stream().mapToLong(SplitGroup::rows).sum();
    splitCount = groups.stream().mapToInt(SplitGroup::size).sum();
    fewRows = Reserves.returnsFewRows(this);
    if (usesWorkers() || callsModels()) {
      StatementLeases leases = node.cluster().leases();
      StatementLeases.Grant grant =
          workload().job()
              ? leases.grant(context.id(), submitter::isFresh)
              : leases.grant(context.id());
      callsMayEnd.thenRun(grant::close);
    }
    if (callsModels()) {
      boolean limited = !plan.limitedSites().isEmpty() || isPaced();
      boolean few =
          !workload().job()
              && submitter.pieces().isEmpty()
              && plan.estimatedInputs() <= MOST_CENTRAL_CALLS;
      StatementCalls books = node.calls().open(context, limited ? hedgeSlack : Long.MAX_VALUE, few);
      calls = books;
    }
  }

  /** Empty if it calls no model. */
  Optional<StatementOutcomes> outcomes() {
    return Optional.ofNullable(calls).map(StatementCalls::outcomes);
  }

  /** Has the tasks that start from now on use the table's present epoch. */
  void renewEpoch() {
    outcomes().ifPresent(table -> epoch = table.epoch());
  }

  StatementOutcomes.Epoch epoch() {
    return epoch;
  }

  void runsOn(Peer host) {
    if (calls instanceof StatementCalls books) {
      books.runsOn(host);
    }
  }

  void checkCancelled() {
    if (cancelled.isDone()) {
      throw cancelled.join();
    }
  }

  /** Stops whatever still runs, and makes the figures of its calls final. */
  void close() {
    if (!cancelled.isDone()) {
      cancelled.complete(new SqlException(SqlState.QUERY_CANCELED, "the statement was closed"));
    }
    StatementCalls books = calls;
    if (books != null && callsClosed.compareAndSet(false, true)) {
      callsMayEnd.join();
      books.close();
    }
  }

  /** Once it is closed. */
  void checkAnswered(TaskTally tally) {
    if (calls instanceof StatementCalls books
        && books.objection().orElse(null) instanceof String why) {
      throw new SqlException(SqlState.EXTERNAL_ROUTINE_INVOCATION_EXCEPTION, why);
    }
    if (tally.sites().anySiteOnlyFailed()) {
      submitter.checkFailuresWereJudged();
    }
  }

  Map<Integer, CallStats> callsBySite() {
    StatementCalls books = calls;
    return books == null ? Map.of() : books.bySite();
  }

  /** An estimate of the rows of all its scans, or 0 before it is opened. */
  int splitCount() {
    return splitCount;
  }

  long splitRows() {
    return splitRows;
  }

  /**
   * Why it is not advancing.
   *
   * @param queued whether no node has admitted its tasks
   */
  Optional<String> waitingFor(Optional<String> storeTrouble, boolean queued) {
    if (cancelled.isDone()) {
      return Optional.empty();
    }
    if (usesWorkers() && workers.active() == 0) {
      return Optional.of("a worker: none is up");
    }
    return storeTrouble
        .map(trouble -> "the store: " + trouble)
        .or(() -> Optional.ofNullable(calls).flatMap(StatementCalls::waitingFor))
        .or(() -> Optional.of("memory: other statements hold it all").filter(_ -> queued));
  }

  /** A job's pieces are known by all of their scan's splits, so none of those is pruned. */
  private List<Split> listSplits(Scan scan) {
    List<Split> all;
    try (var _ = CancellationCheck.begin(cancelled)) {
      all = node.storage().splits(scan);
    }
    return submitter.pieces().isPresent() ? all : node.storage().prune(scan, all);
  }

  /** Blocks the first time. Every attempt reads the same splits. */
  List<Split> splits(Fragment fragment) {
    return splits.computeIfAbsent(
        fragment.id(),
        _ ->
            fragment
                .scan()
                .filter(scan -> !(scan.source() instanceof ScanSource.Coordinator))
                .map(
                    scan ->
                        IndexedSplits.fit(
                            fragment,
                            node.storage(),
                            listSplits(scan),
                            submitter.pieces().isPresent()))
                .orElse(List.of()));
  }

  /** Blocks the first time. Only a scan that may stop early has several. */
  List<SplitGroup> splitGroups(Fragment fragment) {
    return splitGroups.computeIfAbsent(
        fragment.id(),
        _ ->
            TaskLayout.kind(this, fragment) == Stage.Kind.SPARING
                    && !splits.containsKey(fragment.id())
                ? node.storage().splitLazily(fragment.scan().orElseThrow())
                : List.of(SplitGroup.of(splits(fragment))));
  }

  boolean callsModels() {
    return !plan.callSites().isEmpty();
  }

  /** Once it is opened: whether it is a query that only reads and computes, on many rows. */
  boolean isLargeScan() {
    return !workload().job() && !callsModels() && splitRows > Reserves.FEW_SCANNED_ROWS;
  }

  /** Once it is opened. */
  boolean returnsFewRows() {
    return fewRows;
  }

  /** See {@link Execution#setHeld}. */
  synchronized void setHeld(boolean held) {
    if (!held) {
      released.complete(null);
    } else if (!isHeld()) {
      // It goes on only with a place, and needs no slow start then.
      scanWidth = ScanBursts.UNBOUNDED;
      released = new CompletableFuture<>();
    }
  }

  boolean isHeld() {
    return !released.isDone();
  }

  /** Blocks while it is held. */
  void awaitRelease() {
    CompletableFuture.anyOf(released, cancelled).join();
    checkCancelled();
  }

  /** See {@link ResourceUsage}. Workers that have no room for it yet count towards its load. */
  ResourceUsage measure(boolean lacksMemory, double expectedSeconds) {
    int active = Math.max(1, workers.active());
    return new ResourceUsage(
        processor.seconds(),
        processor.peakLoad() * Math.clamp(splitCount, 1, active) / active,
        callsBySite().values().stream().mapToLong(CallStats::calls).sum(),
        lacksMemory,
        hasReaderLeft(),
        expectedSeconds,
        splitRows);
  }

  /** Whether no other statement should wait for the memory that it holds. */
  boolean isIdle() {
    return isHeld() || hasReaderLeft();
  }

  /** Whether its reader has stopped taking rows, so that it may never end. */
  private boolean hasReaderLeft() {
    return readerLeftNanos instanceof Long left && System.nanoTime() - left > IDLE_AFTER.toNanos();
  }

  boolean isPaced() {
    return demand.rows() != Limit.ALL;
  }

  boolean usesWorkers() {
    return plan.fragments().stream()
        .anyMatch(each -> each.placement() != Fragment.Placement.COORDINATOR);
  }

  private boolean readsCoordinatorRows() {
    return plan.fragments().stream()
        .flatMap(fragment -> fragment.scan().stream())
        .anyMatch(scan -> scan.source() instanceof ScanSource.Coordinator);
  }

  boolean has(Class<? extends PlanNode> kind) {
    return plan.fragments().stream().anyMatch(fragment -> fragment.has(kind));
  }

  /**
   * Whether a statement that has had no worker since then should go on waiting. A job always does.
   */
  boolean waitsForWorkers(long sinceNanos) {
    return context.workload().waitsOutOutages()
        || System.nanoTime() - sinceNanos < WAIT_FOR_WORKERS.toNanos();
  }

  Workload workload() {
    return context.workload();
  }

  static SqlException noWorker() {
    return new SqlException(
        SqlState.INSUFFICIENT_RESOURCES, "no worker is up to run the statement");
  }
}
