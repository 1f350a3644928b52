package dev.lanternfish.scheduler.statement;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.model.CallStats;
import dev.lanternfish.exec.call.ClientDemand;
import dev.lanternfish.exec.call.SearchOrder;
import dev.lanternfish.exec.memory.Reserve;
import dev.lanternfish.net.Peer;
import dev.lanternfish.plan.Fragment;
import dev.lanternfish.plan.ModelCall;
import dev.lanternfish.plan.TableWrite;
import dev.lanternfish.scheduler.Execution;
import dev.lanternfish.scheduler.ExecutionStats;
import dev.lanternfish.scheduler.ResourceUsage;
import dev.lanternfish.scheduler.Submitter;
import dev.lanternfish.scheduler.TimeAccount;
import dev.lanternfish.scheduler.TimeAccount.Step;
import dev.lanternfish.scheduler.protocol.AssignmentFailure;
import dev.lanternfish.tables.spi.SplitGroup;
import io.trino.spi.Page;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Admits a plan, reads its result, and replays it when a node is lost before any row has been
 * returned. It keeps its id and lease throughout, so a replay pays for no answer again.
 *
 * <p>A small statement holds its rows back while it needs a worker, until the result or the fetch
 * is complete. So it can be replayed for nearly all of its life.
 */
final class StreamingStatement implements Execution {
  private static final Logger LOG = LoggerFactory.getLogger(StreamingStatement.class);

  private static final long WORKER_PAUSE_MILLIS = 64;
  private static final long LAST_REPORTS_MILLIS = 1000;
  private static final double LEAST_PROGRESS = 1e-6;

  /** A statement that takes so long after its first row is not small, and its user wants to see. */
  private static final long LONGEST_HOLD_SECONDS = 20;

  private final ScheduledStatement statement;
  private final Submitter submitter;
  private final FailureLimit failures;
  private final CompletableFuture<SqlException> cancelled;
  private final boolean writes;

  /** A write's result, which is held until it is whole. */
  private final ArrayDeque<Page> files = new ArrayDeque<>();

  private volatile @Nullable PlanAttempt attempt;

  /** Completes when the attempt should make way for other statements, or leave a slow worker. */
  private volatile CompletableFuture<Void> evicted = new CompletableFuture<>();

  /** Completes when rows have been held for long enough. Null until one is held. */
  private @Nullable CompletableFuture<Void> heldTooLong;

  private volatile boolean queued;
  private volatile boolean finished;
  private volatile long returnedRows;

  private boolean opened;
  private boolean leftSlowWorker;
  private volatile Reserve reserve = Reserve.NONE;
  private int losses;
  private long callsAtLastLoss;

  StreamingStatement(ScheduledStatement statement, Submitter submitter) {
    this.statement = statement;
    this.submitter = submitter;
    this.failures = new FailureLimit(submitter);
    this.cancelled = statement.cancelled;
    this.writes = statement.has(TableWrite.class);
    statement.readerLeftNanos = System.nanoTime();
  }

  @Override
  public void want(long totalRows) {
    if (opened) {
      statement.demand.raiseTo(totalRows);
    } else if (!writes) {
      statement.demand = new ClientDemand(totalRows);
    }
  }

  @Override
  public @Nullable Page nextPage() {
    statement.demand.raiseTo(returnedRows + 1);
    statement.readerLeftNanos = null;
    try {
      while (!finished) {
        PlanAttempt current = attempt == null ? admit() : attempt;
        if (current.buffers.hasPages() && !holdsRows(current)) {
          return giveToReader(current);
        }
        awaitNews(current);
        if (evicted.isDone()) {
          makeWay(current);
          continue;
        }
        Page page = current.result.poll();
        // A cancel empties the result, so it is looked for only after this.
        boolean drained = page == null && current.result.isDrained();
        statement.checkCancelled();
        if (failures.isSet()) {
          failures.checkSoFar(statement, tally());
        }
        if (current.failure.isDone()) {
          recover(current);
        } else if (page != null && !writes) {
          current.buffers.hold(page);
        } else if (page != null) {
          files.add(page);
        } else if (drained && hasLastCounts(current)) {
          if (current.buffers.hasPages()) {
            return giveToReader(current);
          }
          failures.checkAtEnd(tally());
          submitter.ended(tally().totals());
          finished = true;
          try (var _ = submitter.spend(Step.FIGURES)) {
            close();
          }
          statement.checkAnswered(tally());
        }
      }
      return files.poll();
    } catch (RuntimeException e) {
      cancel(SqlException.from(e));
      throw e;
    }
  }

  private void awaitNews(PlanAttempt current) {
    try (var _ = submitter.time().map(time -> time.in(current.step())).orElse(null)) {
      CompletableFuture.anyOf(
              current.result.ready(),
              current.failure,
              cancelled,
              evicted,
              current.buffers.hasPages() ? requireNonNull(heldTooLong) : cancelled)
          .join();
    }
  }

  /** Whether the rows that it has must still wait, so that the attempt can be given up. */
  private boolean holdsRows(PlanAttempt current) {
    if (!isSmall()
        || !statement.replayable
        || current.buffers.heldRows() >= statement.demand.rows()
        || !current.needsWorkers()) {
      return false;
    }
    if (heldTooLong == null) {
      heldTooLong =
          new CompletableFuture<Void>().completeOnTimeout(null, LONGEST_HOLD_SECONDS, SECONDS);
    }
    return !heldTooLong.isDone() && current.buffers.mayGoOnHolding();
  }

  private Page giveToReader(PlanAttempt current) {
    statement.checkCancelled();
    statement.replayable = false;
    Page page = current.buffers.take();
    returnedRows += page.getPositionCount();
    statement.readerLeftNanos = System.nanoTime();
    return page;
  }

  /**
   * Stops an attempt whose result is whole, and waits for its last reports. Those that count NULL
   * answers are part of the result, so losing one fails the attempt.
   */
  private boolean hasLastCounts(PlanAttempt whole) {
    whole.stop();
    CompletableFuture<?> figures =
        whole.lastReports().completeOnTimeout(null, LAST_REPORTS_MILLIS, MILLISECONDS);
    try (var _ = submitter.spend(Step.FIGURES)) {
      if (statement.context.models().failuresBecomeNull()) {
        CompletableFuture.anyOf(whole.lastCountsOfCalls(), cancelled).join();
        statement.checkCancelled();
      }
      figures.join();
    }
    return !whole.failure.isDone();
  }

  /** Drops an attempt that is held or on a slow worker, unless it has returned rows meanwhile. */
  private void makeWay(PlanAttempt current) {
    evicted = new CompletableFuture<>();
    boolean moves = current.slowed.isDone() && mayLeaveSlowWorker() && current.needsWorkers();
    leftSlowWorker |= moves;
    if (moves || (statement.isHeld() && mayBeginAgain())) {
      current.discard();
      files.clear();
      attempt = null;
    }
  }

  /** A large statement would lose too much work. Once only, since it may be what slows workers. */
  private boolean mayLeaveSlowWorker() {
    return isSmall() && statement.replayable && !leftSlowWorker;
  }

  private boolean isSmall() {
    return reserve == Reserve.SMALL || reserve == Reserve.ADMINISTRATOR;
  }

  /** One that calls models may not, since its open requests would be paid for twice. */
  private boolean mayBeginAgain() {
    return statement.replayable && !statement.callsModels();
  }

  @Override
  public void setHeld(boolean held) {
    statement.setHeld(held);
    if (held) {
      evicted.complete(null);
    }
  }

  @Override
  public ResourceUsage demand() {
    double expectedSeconds = 0;
    double seconds = statement.processor.seconds();
    if (seconds > 0 && mayBeginAgain() && (reserve == Reserve.NONE || reserve == Reserve.CURSOR)) {
      expectedSeconds = seconds / Math.clamp(progress(tally()), LEAST_PROGRESS, 1);
    }
    return statement.measure(queued, expectedSeconds);
  }

  /** An attempt that has started or has failed. */
  private PlanAttempt admit() {
    statement.awaitRelease();
    if (!opened) {
      opened = true;
      try (var _ = submitter.spend(Step.SPLITS)) {
        statement.open();
      }
      reserve = Reserves.of(statement, submitter);
      if (reserve == Reserve.NONE && statement.isLargeScan()) {
        statement.scanWidth = statement.scheduler.bursts.begin(statement.context.user(), cancelled);
      }
      if (isSmall() && statement.context.models().hedges()) {
        statement.workers.keepOff(statement.node.calls()::isLate);
      }
    }
    PlanAttempt tried = tryAttempt();
    if (tried != null) {
      return tried;
    }
    queued = true;

    try (var _ = submitter.spend(Step.QUEUE);
        AdmissionLine.Place place = statement.scheduler.lineFor(statement, reserve).join()) {
      CompletableFuture.anyOf(place.reached(), cancelled).join();
      try (var waiter = statement.scheduler.retriesFor(statement, reserve).join()) {
        while ((tried = tryAttempt()) == null) {
          await(waiter.nextTry());
        }
        return tried;
      }
    } finally {
      queued = false;
    }
  }

  /** Null if some node had no room. */
  private @Nullable PlanAttempt tryAttempt() {
    statement.checkCancelled();
    List<Peer> workers = awaitWorkers();
    // One that was refused tries workers at random, since others may have room.
    if (!queued && statement.callsModels() && isSmall()) {
      workers = statement.scheduler.forFewCalls(workers);
    }
    PlanAttempt tried = new PlanAttempt(statement, reserve, workers);
    try (var _ = submitter.spend(Step.TASKS)) {
      if (!tried.tryStart(cancelled) && !tried.failure.isDone()) {
        tried.discard();
        return null;
      }
    }
    submitter.time().ifPresent(TimeAccount::attempted);
    submitter.time().ifPresent(tried::keepAccount);
    attempt = tried;
    cancelled.thenRun(tried::discard);
    tried.slowed.thenRun(() -> evicted.complete(null));
    // The reader may be stalled, and the calls must not wait for it to learn of the failure.
    tried.failure.thenAccept(
        failure -> {
          if (!failure.retryable()) {
            cancel(failure.toException());
          }
        });
    return tried;
  }

  private List<Peer> awaitWorkers() {
    long start = System.nanoTime();
    while (true) {
      List<Peer> workers = statement.workers.usable();
      if (!workers.isEmpty() || !statement.usesWorkers()) {
        return workers;
      }
      if (!statement.waitsForWorkers(start)) {
        throw ScheduledStatement.noWorker();
      }
      await(new CompletableFuture<>().completeOnTimeout(null, WORKER_PAUSE_MILLIS, MILLISECONDS));
    }
  }

  /** Clears the way for a replay, or throws if there can be none. */
  private void recover(PlanAttempt lost) {
    AssignmentFailure failure = lost.failure.join();
    lost.discard();
    // An attempt that bought new answers got somewhere, since the next will not wait for them.
    long callsNow = statement.callsBySite().values().stream().mapToLong(CallStats::calls).sum();
    losses =
        callsNow > callsAtLastLoss && failure.cause() == AssignmentFailure.Cause.NODE_LOST
            ? 1
            : losses + 1;
    callsAtLastLoss = callsNow;
    boolean tooOften = losses > statement.workload().maxLosses();
    boolean tooLate = !statement.replayable && lost.wasStarted();
    if ((tooOften || tooLate)
        && statement.workload().job()
        && failure.cause() == AssignmentFailure.Cause.NODE_LOST) {
      statement.scheduler.setbacks.add(statement.context.id(), failure.node());
    }
    if (!failure.retryable() || tooOften) {
      throw failure.toFinalException();
    }
    if (tooLate) {
      throw failure.toRetryableException();
    }
    LOG.warn("query {}: replaying: {}", statement.context.id(), failure.message());
    statement.workers.blame(failure);
    files.clear();
    attempt = null;
  }

  private void await(CompletableFuture<?> pause) {
    CompletableFuture.anyOf(cancelled, pause).join();
    statement.checkCancelled();
  }

  @Override
  public void cancel(SqlException reason) {
    cancelled.complete(reason);
  }

  @Override
  public Duration slackWait() {
    return Duration.ofNanos(statement.history.slackWaitNanos().sum());
  }

  @Override
  public SearchOrder searchOrder() {
    return statement.history.searchOrder();
  }

  @Override
  public ExecutionStats stats() {
    PlanAttempt current = attempt;
    TaskTally tally = tally();
    return new ExecutionStats(
        queued,
        statement.waitingFor(Optional.empty(), queued),
        finished ? 1 : Math.min(0.99, progress(tally)),
        writes ? tally.writtenRows() : returnedRows,
        current == null || cancelled.isDone() ? 0 : tally.bufferedBytes() + current.resultBytes(),
        tally.rowsByNode(),
        statement.callsBySite(),
        tally.failedRows());
  }

  private TaskTally tally() {
    TaskTally tally = new TaskTally(statement.plan);
    if (attempt instanceof PlanAttempt current) {
      current.reports().forEach(tally::add);
    }
    return tally;
  }

  private double progress(TaskTally tally) {
    List<Fragment> fragments = statement.plan.fragments();
    double scanned =
        fragments.stream().mapToLong(each -> tally.funnel(each.id()).scanned().rows()).sum()
            / Math.max(1.0, statement.splitRows());
    // Until a row is scanned the splits may be unknown, and finding them blocks.
    if (scanned == 0 || statement.plan.callSites().isEmpty()) {
      return scanned;
    }
    return fragments.stream()
        .filter(fragment -> fragment.has(ModelCall.class))
        .mapToDouble(
            each -> statement.plan.shareOfCalls(each) * progressOfCalls(each, tally, scanned))
        .sum();
  }

  /** Above an exchange the number of rows is unknown, so the planner's estimate stands in. */
  private double progressOfCalls(Fragment fragment, TaskTally tally, double scanned) {
    if (fragment.scan().isPresent()) {
      long rows = statement.splitGroups(fragment).stream().mapToLong(SplitGroup::rows).sum();
      return CallProgress.of(fragment).measure(rows, 0, 0, tally.funnel(fragment.id()));
    }
    long asked =
        statement.callsBySite().values().stream()
            .mapToLong(site -> site.calls() - site.retries() - site.hedges() + site.cacheHits())
            .sum();
    return Math.min(scanned, asked / Math.max(1.0, statement.plan.estimatedCalls()));
  }

  @Override
  public void close() {
    statement.close();
  }
}
