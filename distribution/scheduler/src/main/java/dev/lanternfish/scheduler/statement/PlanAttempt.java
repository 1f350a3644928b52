package dev.lanternfish.scheduler.statement;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.lanternfish.exec.exchange.PageQueue;
import dev.lanternfish.exec.memory.Reserve;
import dev.lanternfish.net.Peer;
import dev.lanternfish.net.PeerLostException;
import dev.lanternfish.plan.Fragment;
import dev.lanternfish.plan.ModelCall;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.scheduler.TimeAccount;
import dev.lanternfish.scheduler.TimeAccount.Step;
import dev.lanternfish.scheduler.exchange.RemoteOutlet;
import dev.lanternfish.scheduler.protocol.AssignmentFailure;
import dev.lanternfish.scheduler.protocol.Report;
import dev.lanternfish.scheduler.protocol.TaskMethods;
import dev.lanternfish.scheduler.protocol.TaskMethods.SplitRequest;
import dev.lanternfish.scheduler.task.OpenCalls;
import dev.lanternfish.scheduler.task.RootTies;
import dev.lanternfish.tables.spi.Split;
import dev.lanternfish.tables.spi.SplitGroup;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One run of a plan. It has ids, exchanges and a result of its own, so no row of another attempt
 * can reach it. A task that fails never signals the end of its rows, so a result that ends is
 * whole.
 */
final class PlanAttempt implements Placement.Splits {
  private static final long TICK_MILLIS = 200;
  private static final long SAMPLE_MILLIS = 100;

  final PageQueue result;
  final ResultBuffers buffers;

  /** Completes only if it fails before it is stopped, or loses the counts of its calls. */
  final CompletableFuture<AssignmentFailure> failure = new CompletableFuture<>();

  /** Completes if a worker is found slow while it runs tasks of this attempt. */
  final CompletableFuture<Void> slowed = new CompletableFuture<>();

  private final ScheduledStatement statement;
  private final Reserve reserve;
  private final List<Stage> stages;

  private final RootTies ties;

  /** Those that were started and whose work counts. */
  private final List<Placement> placements = new CopyOnWriteArrayList<>();

  private final Map<Integer, ElasticStage> elastic = new LinkedHashMap<>();
  private final Set<Integer> narrowed = ConcurrentHashMap.newKeySet();

  /** The exchanges that the coordinator's own tasks read. */
  private List<RemoteOutlet> arriving = List.of();

  private volatile boolean started;
  private boolean stopped;

  PlanAttempt(ScheduledStatement statement, Reserve reserve, List<Peer> workers) {
    this.statement = statement;
    this.reserve = reserve;
    buffers = new ResultBuffers(statement, reserve);
    result = buffers.queue;
    stages = TaskLayout.of(statement, workers, buffers.narrow);
    ties = new RootTies(statement.rows, result, statement.demand, statement.history);
  }

  /**
   * Asks every node to admit its tasks. If one will not, the others' are dropped again, so a
   * statement never holds memory on one node while it waits for another.
   *
   * @param cancelled ends the wait for the nodes
   * @return whether it started; if not, {@link #failure} says whether more than room was lacking
   */
  boolean tryStart(CompletableFuture<?> cancelled) {
    if (!buffers.tryAdmit()) {
      return false;
    }
    statement.renewEpoch();
    Map<Placement, CompletableFuture<Boolean>> first = new LinkedHashMap<>();
    for (Placement placement : firstPlacements()) {
      first.put(placement, prepare(placement, failure::complete));
      if (placement.isLocal() && !requireNonNull(first.get(placement)).join()) {
        return false;
      }
    }
    CompletableFuture.anyOf(
            cancelled,
            failure,
            CompletableFuture.allOf(first.values().toArray(CompletableFuture[]::new)))
        .join();
    if (!first.values().stream().allMatch(admitted -> admitted.getNow(false))) {
      first.forEach((placement, admitted) -> admitted.thenRun(placement::stop));
      return false;
    }
    synchronized (this) {
      started = true;
      arriving =
          stages.stream()
              .filter(stage -> stage.fragment.placement() == Fragment.Placement.COORDINATOR)
              .flatMap(stage -> stage.slots.getFirst().inputs().stream())
              .flatMap(input -> input.outlets().stream())
              .flatMap(id -> statement.scheduler.host.findOutlet(id).stream())
              .toList();
      stages.stream()
          .filter(stage -> stage.kind != Stage.Kind.FIXED)
          .forEach(stage -> addElastic(stage, first.keySet()));
      adjust();
      placements.addAll(first.keySet());
    }
    first.keySet().forEach(this::start);
    scheduleTick();
    statement.epoch().ended().thenAcceptAsync(this::lostOutcomes, Thread::startVirtualThread);
    return true;
  }

  /** Rows that are still to come might get other outcomes than the earlier ones did. */
  private void lostOutcomes(Peer home) {
    fail(
        AssignmentFailure.of(
            new PeerLostException(home, "it had outcomes of the statement's model calls"), home));
  }

  /** The coordinator's comes first, since it is the cheapest to be refused by. */
  private List<Placement> firstPlacements() {
    return stages.stream()
        .flatMap(stage -> stage.slots.stream().map(Stage.Slot::node))
        .distinct()
        .map(
            node ->
                new Placement(
                    statement,
                    reserve,
                    this,
                    node,
                    stages.stream().flatMap(stage -> stage.firstTasksOn(node)).toList()))
        .sorted(Comparator.comparing(placement -> !placement.isLocal()))
        .toList();
  }

  private CompletableFuture<Boolean> prepare(
      Placement placement, Consumer<AssignmentFailure> onFailure) {
    CompletableFuture<Boolean> admitted =
        CompletableFuture.completedFuture(ties).thenCompose(placement::prepare);
    CompletableFuture<Boolean> inTime = admitted.copy();
    placement.slowed.thenRun(
        () -> {
          if (statement.workers.isLate(placement.node)
              && inTime.completeExceptionally(
                  new PeerLostException(placement.node, "it is late in taking its tasks"))) {
            admitted.thenRun(placement::stop);
          }
        });
    return inTime.exceptionally(
        thrown -> {
          onFailure.accept(AssignmentFailure.of(thrown, placement.node));
          return false;
        });
  }

  private void addElastic(Stage stage, Collection<Placement> first) {
    Stage.Slot slot = stage.slots.getFirst();
    RemoteOutlet outlet = statement.scheduler.host.outlet(slot.targets().getFirst().outlet());
    Placement placement =
        first.stream().filter(each -> each.node.equals(slot.node())).findAny().orElseThrow();
    elastic.put(stage.fragment.id(), new ElasticStage(statement, stage, placement, outlet));
  }

  private void start(Placement placement) {
    placement
        .ended()
        .thenAcceptAsync(report -> onEnded(placement, report), Thread::startVirtualThread);
    placement.slowed.thenAccept(slowed::complete);
    placement.start();
  }

  /** Each task of a scan joins it to the same rows, so the first one's filter holds for all. */
  @Override
  public void narrow(TaskMethods.Narrowing request) {
    Stage stage = stages.get(request.fragment());
    if (!narrowed.add(request.fragment())) {
      return;
    }
    Scan scan = stage.fragment.scan().orElseThrow();
    List<Split> wanted =
        statement.node.storage().splits(new Scan(scan.source(), scan.columns(), request.filter()));
    synchronized (this) {
      stage.splits.keepFilesOf(wanted);
    }
  }

  @Override
  public synchronized boolean mayBlock(SplitRequest request) {
    return stages.get(request.fragment()).splits.hasUnlisted();
  }

  @Override
  public synchronized int spare(SplitRequest request) {
    return stages.get(request.fragment()).spareSplits();
  }

  /** Lists further splits outside the lock, since that may read the store. */
  @Override
  public @Nullable Split next(Placement placement, SplitRequest request) {
    SplitQueue queue = stages.get(request.fragment()).splits;
    while (true) {
      SplitGroup due;
      synchronized (this) {
        due = queue.dueGroup();
        if (due == null || stopped) {
          return deal(placement, request.fragment());
        }
      }
      List<Split> listed = due.splits().get();
      synchronized (this) {
        queue.add(due, listed);
      }
    }
  }

  private @Nullable Split deal(Placement placement, int fragment) {
    if (stopped) {
      throw new PeerLostException(placement.node, "its tasks were given up");
    }
    ElasticStage stage = elastic.get(fragment);
    if (stage == null) {
      return stages.get(fragment).splits.poll(placement.node);
    }
    boolean begins = stage.awaitsTurn();
    Split split = stage.nextSplit(placement);
    if (begins || split == null || stage.stage.kind == Stage.Kind.SPARING) {
      adjust();
    }
    return split;
  }

  private synchronized void scheduleTick() {
    if (stopped || elastic.values().stream().allMatch(ElasticStage::seal)) {
      return;
    }

    statement.scheduler.host.timer().schedule(this::tick, TICK_MILLIS, MILLISECONDS);
  }

  private synchronized void tick() {
    adjust();
    scheduleTick();
  }

  /** Adds the tasks that the elastic stages lack. */
  private void adjust() {
    if (stopped) {
      return;
    }
    for (ElasticStage stage : elastic.values()) {
      stage.vacancies().forEach(node -> addTask(stage, node));
      stage.seal();
      if (stage.hasGivenUp()) {
        fail(AssignmentFailure.of(ScheduledStatement.noWorker(), statement.node.rpc().self()));
      }
    }
  }

  private void addTask(ElasticStage stage, Peer node) {
    Placement placement =
        new Placement(statement, reserve, this, node, List.of(stage.anotherTask()));
    stage.adding(placement);
    prepare(placement, this::blameOrFail)
        .thenAcceptAsync(
            admitted -> onAdded(stage, placement, admitted), Thread::startVirtualThread);
  }

  private void blameOrFail(AssignmentFailure cause) {
    if (cause.retryable()) {
      statement.workers.blame(cause);
    } else {
      fail(cause);
    }
  }

  private void onAdded(ElasticStage stage, Placement placement, boolean admitted) {
    synchronized (this) {
      if (!admitted || stopped) {
        placement.stop();
        stage.refused(placement);
        adjust();
        return;
      }
      placements.add(placement);
    }
    start(placement);
  }

  private synchronized void onEnded(Placement placement, Report report) {
    if (stopped) {
      return;
    }
    AssignmentFailure cause = report.failure();
    if (cause == null) {
      elastic.values().forEach(stage -> stage.finished(placement));
      if (placement.isLocal()) {
        stop();
      }
    } else if (!cause.retryable() || placement.isLocal() || !hasAllRowsOfWorkers()) {
      fail(cause);
    }
    adjust();
  }

  /** Whether the coordinator already has all that it wants from the workers, as after a LIMIT. */
  private boolean hasAllRowsOfWorkers() {
    Peer self = statement.node.rpc().self();
    return stages.stream()
        .flatMap(stage -> stage.slots.stream())
        .filter(slot -> !slot.node().equals(self))
        .flatMap(slot -> slot.targets().stream())
        .filter(target -> target.peer().equals(self))
        .allMatch(target -> statement.scheduler.host.needsNoMore(target.outlet()));
  }

  /** Whether a worker's loss could still fail it, if the coordinator keeps its outcomes. */
  boolean needsWorkers() {
    boolean needsCounts =
        statement.context.models().failuresBecomeNull()
            && stages.stream()
                .map(stage -> stage.fragment)
                .anyMatch(
                    each ->
                        each.placement() != Fragment.Placement.COORDINATOR
                            && each.has(ModelCall.class));
    // A failure closes the exchanges too, so it is looked for last.
    return needsCounts
        || !hasAllRowsOfWorkers()
        || failure.isDone()
        || arriving.stream().anyMatch(outlet -> outlet.broken().isDone());
  }

  private synchronized void fail(AssignmentFailure cause) {
    if (!stopped) {
      failure.complete(cause);
      stop();
    }
  }

  /** Stops every task, without blocking. What is in the result can still be read. */
  synchronized void stop() {
    stopped = true;
    placements.forEach(Placement::stop);
  }

  /** Stops, and frees the result. */
  void discard() {
    stop();
    buffers.close();
  }

  /** Completes once each node has sent its last figures, or been given up. */
  CompletableFuture<Void> lastReports() {
    return CompletableFuture.allOf(
        placements.stream().map(Placement::ended).toArray(CompletableFuture[]::new));
  }

  /** Completes once each node that made calls has sent its last report, or fails the attempt. */
  CompletableFuture<Void> lastCountsOfCalls() {
    return CompletableFuture.allOf(
        placements.stream()
            .filter(
                each -> each.tasks.stream().anyMatch(task -> task.fragment().has(ModelCall.class)))
            .map(each -> each.ended().thenAccept(this::requireCounts))
            .toArray(CompletableFuture[]::new));
  }

  private void requireCounts(Report last) {
    if (last.tasks().isEmpty()) {
      failure.complete(requireNonNull(last.failure()));
    }
  }

  /** Notes what it waits for now, and again and again until it stops. */
  void keepAccount(TimeAccount time) {
    synchronized (this) {
      if (stopped) {
        return;
      }
    }
    time.refine(step());
    statement.scheduler.host.timer().schedule(() -> keepAccount(time), SAMPLE_MILLIS, MILLISECONDS);
  }

  /** What it waits for. */
  Step step() {
    return placements.stream()
        .map(Placement::openCalls)
        .reduce(OpenCalls.NONE, OpenCalls::plus)
        .step();
  }

  List<Report> reports() {
    return placements.stream().map(Placement::report).toList();
  }

  boolean wasStarted() {
    return started;
  }

  long resultBytes() {
    return buffers.bytes();
  }
}
