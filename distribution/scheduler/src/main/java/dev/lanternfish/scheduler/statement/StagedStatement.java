package dev.lanternfish.scheduler.statement;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.exec.call.ClientDemand;
import dev.lanternfish.exec.memory.Reserve;
import dev.lanternfish.exec.page.PageCodec;
import dev.lanternfish.net.Peer;
import dev.lanternfish.net.PeerLostException;
import dev.lanternfish.plan.Fragment;
import dev.lanternfish.scheduler.Execution;
import dev.lanternfish.scheduler.ExecutionStats;
import dev.lanternfish.scheduler.ResourceUsage;
import dev.lanternfish.scheduler.Submitter;
import dev.lanternfish.scheduler.piece.Begun;
import dev.lanternfish.scheduler.piece.CarryOver;
import dev.lanternfish.scheduler.piece.Coverage;
import dev.lanternfish.scheduler.piece.Piece;
import dev.lanternfish.scheduler.piece.PieceLineage;
import dev.lanternfish.scheduler.piece.PieceLog;
import dev.lanternfish.scheduler.protocol.AssignmentFailure;
import dev.lanternfish.scheduler.protocol.Report;
import dev.lanternfish.scheduler.protocol.TaskMethods.SplitRequest;
import dev.lanternfish.scheduler.task.LimitHistory;
import dev.lanternfish.scheduler.task.RootTies;
import dev.lanternfish.tables.spi.Split;
import io.airlift.slice.Slices;
import io.trino.spi.Page;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a plan stage by stage, each in pieces, so that a failure costs only the pieces that are
 * open. A stage starts once those that it reads are finished and recorded. Without a log to record
 * them in, the plan must be one stage.
 */
final class StagedStatement implements Execution {
  private static final Logger LOG = LoggerFactory.getLogger(StagedStatement.class);

  private static final long TICK_MILLIS = 100;
  private static final Duration AFTER_REFUSAL = Duration.ofMillis(250);
  private static final Duration AFTER_STORE_FAILURE = Duration.ofSeconds(1);

  private static final long BUCKET_ROWS = 2_000_000;
  private static final int LEAST_BUCKETS = 16;
  private static final int MOST_BUCKETS = 256;

  /**
   * In the progress, calls outweigh reading so far that it only shows that a job has not stalled.
   */
  private static final int CALLING_WEIGHT = 1_000_000;

  /** A write that is no job, and ends within this time, need not save its outcomes at all. */
  private static final Duration UNSAVED_WRITE = Duration.ofSeconds(2);

  private final ScheduledStatement statement;
  private final Submitter submitter;
  private final FailureLimit failures;
  private final @Nullable PieceLog log;

  private final StagedPlan plan;
  private final Map<Integer, PieceStage> stages = new TreeMap<>();

  /** Kept up as pieces finish, since a job may have tens of thousands. */
  private final TaskTally finished;

  private final Map<Peer, Long> restingUntilNanos = new HashMap<>();
  private final Semaphore news = new Semaphore(0);
  private @Nullable Recorder recorder;
  private @Nullable Checkpoints checkpoints;
  private volatile @Nullable Iterator<byte[]> result;
  private int buckets;

  /** An earlier statement's, for the stage that writes. */
  private List<Piece> carried = List.of();

  private Reserve reserve = Reserve.NONE;
  private long lastServedNanos = System.nanoTime();
  private final StoreTrouble storeTrouble = new StoreTrouble();
  private boolean refused;

  /** Whether no node has had room for a piece. */
  private volatile boolean queued;

  StagedStatement(ScheduledStatement statement, Submitter submitter, @Nullable PieceLog log) {
    this.statement = statement;
    this.submitter = submitter;
    this.failures = new FailureLimit(submitter);
    this.log = log;
    plan = StagedPlan.of(statement.plan);
    finished = new TaskTally(statement.plan);
    statement.cancelled.thenRunAsync(this::stopPieces, Thread::startVirtualThread);
  }

  @Override
  public void want(long totalRows) {}

  @Override
  public @Nullable Page nextPage() {
    try {
      if (result == null) {
        result = run();
      }
      return result.hasNext() ? PageCodec.decode(Slices.wrappedBuffer(result.next())) : null;
    } catch (RuntimeException e) {
      cancel(SqlException.from(e));
      throw e;
    }
  }

  private Iterator<byte[]> run() {
    statement.awaitRelease();
    // Pieces are cut from all the splits, so none is listed lazily.
    statement.plan.fragments().forEach(statement::splits);
    statement.open();
    reserve = Reserves.of(statement, submitter);
    buckets =
        Integer.highestOneBit(
            Math.clamp(statement.splitRows() / BUCKET_ROWS, LEAST_BUCKETS, MOST_BUCKETS));
    Optional<CarryOver> carryOver = submitter.carryOver();
    Optional<String> lineage =
        carryOver.flatMap(
            _ ->
                PieceLineage.of(
                    statement.plan,
                    statement.node.storage()::splits,
                    statement.context.timeZone()));
    lineage.ifPresent(
        key ->
            carried =
                carryOver.orElseThrow().earlier(key).stream().map(Piece::carriedOver).toList());
    if (log != null) {
      statement.outcomes().ifPresent(table -> table.continueFrom(log.folder(), log.outcomes()));
    }
    Recorder started = log == null ? null : new Recorder(log, statement, news::release);
    synchronized (this) {
      recorder = started;
      checkpoints =
          statement
              .outcomes()
              .map(
                  table ->
                      new Checkpoints(
                          table, log == null ? UNSAVED_WRITE : Duration.ZERO, news::release))
              .orElse(null);
    }
    while (!advance()) {
      if (failures.isSet()) {
        failures.checkSoFar(statement, tally());
      }
      var _ = Uninterruptibles.tryAcquireUninterruptibly(news, Duration.ofMillis(TICK_MILLIS));
      news.drainPermits();
    }
    failures.checkAtEnd(tally());
    submitter.ended(tally().totals());
    close();
    statement.checkAnswered(tally());
    List<Piece> pieces = lastPieces();
    lineage.ifPresent(key -> carryOver.orElseThrow().finished(key, pieces));
    return pieces.stream().flatMap(piece -> piece.pages().stream()).iterator();
  }

  private synchronized List<Piece> lastPieces() {
    return plan.lastFragments().stream()
        .flatMap(id -> stage(id).coverage.finished().stream())
        .toList();
  }

  /** Starts the stages and pieces that can start, and says whether all is done. */
  private synchronized boolean advance() {
    statement.checkCancelled();
    statement.renewEpoch();
    boolean done = true;
    for (Fragment fragment : plan.fragments()) {
      if (!stages.containsKey(fragment.id())
          && fragment.remoteSources().stream()
              .flatMap(source -> source.fragments().stream())
              .allMatch(this::isSettled)) {
        stages.put(fragment.id(), newStage(fragment));
      }
      if (stages.get(fragment.id()) instanceof PieceStage stage && stage.calls) {
        followOutcomes(stage);
      }
      if (stages.get(fragment.id()) instanceof PieceStage stage && !stage.isComplete()) {
        stage
            .openPieces(nodesFor(stage.input), this::nextSplit)
            .forEach(piece -> start(stage, piece));
        if (recorder != null && stage.input.shape.dealsSplits()) {
          recorder.begun(stage.input.key, stage.begun());
        }
      }
      done &= isSettled(fragment.id());
    }
    queued = refused && openPieces().allMatch(piece -> piece.report().isEmpty());
    if (done || statement.workers.active() > 0 || openPieces().findAny().isPresent()) {
      lastServedNanos = System.nanoTime();
    } else if (!statement.waitsForWorkers(lastServedNanos)) {
      throw ScheduledStatement.noWorker();
    }
    return done;
  }

  /**
   * What a later stage builds on must outlive this run, or its pieces and random answers would not.
   */
  private boolean isSettled(int fragment) {
    return stages.get(fragment) instanceof PieceStage stage
        && stage.isComplete()
        && (recorder == null || recorder.hasRecorded(stage.input.key));
  }

  private PieceStage newStage(Fragment fragment) {
    StageInput input =
        new StageInput(statement, fragment, id -> stage(id).coverage.finished(), buckets);
    List<Piece> earlier = new ArrayList<>(log == null ? List.of() : log.pieces(input.key));
    earlier.addAll(plan.lastFragments().contains(fragment.id()) ? carried : List.of());
    PieceStage stage = newStage(input, earlier);
    if (!stage.isComplete() && earlier.removeIf(Piece::cut)) {
      stage = newStage(input, earlier);
    }
    Coverage coverage = stage.coverage;
    coverage.finished().forEach(piece -> finished.add(fragment.id(), piece));
    if (coverage.waitingRows(Coverage.Line.FRESH) < coverage.rows()) {
      LOG.info(
          "query {}: fragment {} keeps {} pieces, with {} of {} rows; {} are fresh",
          statement.context.id(),
          fragment.id(),
          coverage.finished().size(),
          coverage.coveredRows(),
          coverage.rows(),
          coverage.waitingRows(Coverage.Line.FRESH));
    }
    return stage;
  }

  private PieceStage newStage(StageInput input, List<Piece> earlier) {
    return new PieceStage(
        statement,
        reserve,
        input,
        new Coverage(input.units, earlier, log == null ? Begun.NONE : log.begun(input.key)),
        plan.lastFragments().contains(input.fragment.id()) ? null : requireNonNull(log).folder());
  }

  private PieceStage stage(int fragment) {
    return requireNonNull(stages.get(fragment));
  }

  private Stream<OpenPiece> openPieces() {
    return stages.values().stream().flatMap(stage -> stage.open.stream());
  }

  private List<Peer> nodesFor(StageInput input) {
    restingUntilNanos.values().removeIf(until -> System.nanoTime() - until > 0);
    List<Peer> nodes =
        input.fragment.placement() == Fragment.Placement.COORDINATOR
                && input.shape != StageShape.KEY_RANGES
            ? List.of(statement.node.rpc().self())
            : statement.workers.bySeniority();
    return nodes.stream().filter(node -> !restingUntilNanos.containsKey(node)).toList();
  }

  private void start(PieceStage stage, OpenPiece piece) {

    Placement placement = piece.placement;
    RootTies ties = new RootTies(statement.rows, null, ClientDemand.all(), LimitHistory.none());
    CompletableFuture.completedFuture(ties)
        .thenComposeAsync(placement::prepare, Thread::startVirtualThread)
        .whenCompleteAsync(
            (admitted, thrown) -> onPrepared(stage, piece, admitted, thrown),
            Thread::startVirtualThread);
  }

  private synchronized void onPrepared(
      PieceStage stage, OpenPiece piece, @Nullable Boolean admitted, @Nullable Throwable thrown) {
    Placement placement = piece.placement;
    boolean wanted = stage.open.contains(piece) && !statement.cancelled.isDone();
    refused = Boolean.FALSE.equals(admitted);
    if (wanted && Boolean.TRUE.equals(admitted)) {
      placement
          .ended()
          .thenAcceptAsync(report -> onEnded(stage, piece, report), Thread::startVirtualThread);
      placement.start();
      return;
    }
    placement.stop();
    if (stage.open.remove(piece)) {
      stage.coverage.giveBack(piece.units, piece.line);
      rest(placement.node, AFTER_REFUSAL);
      if (thrown != null) {
        AssignmentFailure failure = AssignmentFailure.of(thrown, placement.node);
        if (failure.retryable()) {
          statement.workers.blame(failure);
        } else {
          cancel(failure.toException());
        }
      }
    }
    news.release();
  }

  private synchronized @Nullable Split nextSplit(Placement placement, SplitRequest request) {
    PieceStage stage = stage(request.fragment());
    // Never "no more splits": a piece that was given up must not look finished.
    OpenPiece piece =
        stage.open.stream()
            .filter(each -> each.placement == placement)
            .findAny()
            .orElseThrow(() -> new PeerLostException(placement.node, "its tasks were given up"));
    Split split = stage.nextSplit(piece, request);
    if (split == null) {
      news.release();
    }
    return split;
  }

  private synchronized void onEnded(PieceStage stage, OpenPiece piece, Report report) {
    if (statement.cancelled.isDone() || !stage.open.contains(piece)) {
      return;
    }
    if (report.failure() instanceof AssignmentFailure failure) {
      stage.redo(piece);
      onLost(stage, piece, failure);
    } else if (stage.calls) {
      piece.unsaved = new OpenPiece.Unsaved(report, requireNonNull(checkpoints).next());
    } else {
      onFinished(stage, piece, report);
    }
    news.release();
  }

  /** Counts the pieces whose outcomes are saved, and redoes those that may have used lost ones. */
  private void followOutcomes(PieceStage stage) {
    boolean nothingFollows =
        log == null && stage.coverage.waitingRows() == 0 && stage.haveAllEnded();
    for (OpenPiece piece : List.copyOf(stage.open)) {
      long epoch = piece.placement.epoch;
      if (stage.open.isEmpty()) {
        return;
      } else if (epoch != statement.epoch().id()) {
        piece.placement.stop();
        stage.redo(piece);
      } else if (piece.unsaved instanceof OpenPiece.Unsaved ended
          && (nothingFollows || ended.savedIn().getNow(0L) == epoch)) {
        onFinished(stage, piece, ended.lastReport());
      }
    }
    requireNonNull(checkpoints).saveIfDue(stage.waitsForSave());
  }

  private void onFinished(PieceStage stage, OpenPiece open, Report report) {
    stage.open.remove(open);
    Piece piece = open.finished(stage.input.key, log == null ? 0 : log.resumes(), report);
    stage.coverage.finish(piece);
    finished.add(stage.input.fragment.id(), piece);
    storeTrouble.pieceFinished();
    if (recorder != null) {
      recorder.add(piece);
    }
    if (stage.isComplete()) {
      stage.open.forEach(spare -> spare.placement.stop());
      stage.open.clear();
    }
  }

  private void onLost(PieceStage stage, OpenPiece piece, AssignmentFailure failure) {
    boolean awaited = statement.workload().waitsOutOutages() && failure.cause().passes();
    boolean handedBack = statement.workers.isDraining(piece.placement.node);
    if (!failure.retryable()
        || (!awaited
            && !handedBack
            && stage.coverage.blame(piece.units) > statement.workload().maxLosses())) {
      cancel(failure.toFinalException());
      return;
    }
    LOG.warn(
        "query {}: redoing a piece of {}: {}",
        statement.context.id(),
        piece.placement.node,
        failure.message());
    if (awaited) {
      // Most likely every worker has the same trouble, so none is shunned for long.
      storeTrouble.pieceFailed(failure.message());
      rest(failure.node(), AFTER_STORE_FAILURE);
    } else {
      statement.workers.blame(failure);
      rest(piece.placement.node, AFTER_REFUSAL);
    }
  }

  private void rest(Peer node, Duration time) {
    restingUntilNanos.put(node, System.nanoTime() + time.toNanos());
  }

  private synchronized void stopPieces() {
    openPieces().forEach(piece -> piece.placement.stop());
    news.release();
  }

  @Override
  public ResourceUsage demand() {
    return statement.measure(queued, 0);
  }

  @Override
  public void setHeld(boolean held) {
    statement.setHeld(held);
  }

  @Override
  public void cancel(SqlException reason) {
    statement.cancelled.complete(reason);
  }

  private synchronized TaskTally tally() {
    TaskTally tally = new TaskTally(statement.plan);
    tally.addPieces(finished);
    openPieces().forEach(piece -> tally.add(piece.placement.report()));
    return tally;
  }

  @Override
  public synchronized ExecutionStats stats() {
    TaskTally tally = tally();
    double progress = 0;
    double weights = 0;
    for (Fragment fragment : plan.fragments()) {
      double callWeight = CALLING_WEIGHT * statement.plan.shareOfCalls(fragment);
      weights += 1 + callWeight;
      if (stages.get(fragment.id()) instanceof PieceStage stage) {
        progress += stage.progress(callWeight);
      }
    }

    Optional<String> trouble =
        storeTrouble.describe(
            openPieces().toList(), statement.node.storage().storeSilence(), recorder, checkpoints);
    return new ExecutionStats(
        queued,
        statement.waitingFor(trouble, queued),
        result != null ? 1 : Math.min(0.99, progress / weights),
        tally.writtenRows(),
        statement.cancelled.isDone() ? 0 : tally.bufferedBytes(),
        tally.rowsByNode(),
        statement.callsBySite(),
        tally.failedRows());
  }

  @Override
  public void close() {
    statement.close();
  }
}
