package dev.lanternfish.scheduler.task;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import dev.lanternfish.core.model.ModelCaller;
import dev.lanternfish.exec.Futures;
import dev.lanternfish.exec.TaskContext;
import dev.lanternfish.exec.call.CallCounters;
import dev.lanternfish.exec.call.CallEnvironment;
import dev.lanternfish.exec.call.CallOperators;
import dev.lanternfish.exec.call.ClientDemand;
import dev.lanternfish.exec.call.DemandOperator;
import dev.lanternfish.exec.call.GateFailures;
import dev.lanternfish.exec.call.KeptLimits;
import dev.lanternfish.exec.driver.DriverGroup;
import dev.lanternfish.exec.driver.DriverPool;
import dev.lanternfish.exec.driver.Pipeline;
import dev.lanternfish.exec.match.FirstMatchOperators;
import dev.lanternfish.exec.memory.TaskMemory;
import dev.lanternfish.exec.pipeline.FragmentPlanner;
import dev.lanternfish.exec.pipeline.OperatorPlanner;
import dev.lanternfish.exec.stream.RowIdOperators;
import dev.lanternfish.exec.stream.StreamingOperators;
import dev.lanternfish.operators.HoldingOperators;
import dev.lanternfish.operators.recursion.RecursionOperators;
import dev.lanternfish.operators.trial.TrialOperators;
import dev.lanternfish.plan.Filter;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.ModelCall;
import dev.lanternfish.plan.PlanNode;
import dev.lanternfish.plan.Project;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.scheduler.exchange.RemoteInlet;
import dev.lanternfish.scheduler.exchange.RemoteOutlet;
import dev.lanternfish.scheduler.protocol.Assignment;
import dev.lanternfish.scheduler.protocol.Funnel;
import dev.lanternfish.scheduler.protocol.PieceSpec;
import dev.lanternfish.scheduler.protocol.Report;
import dev.lanternfish.scheduler.protocol.TaskMethods;
import dev.lanternfish.scheduler.protocol.TaskSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One fragment running on this node. However it ends, all that it holds is freed at once. */
final class Task {
  private static final Duration HURRY_EVERY = Duration.ofSeconds(3);

  private final TaskSpec spec;
  private final TaskSite site;
  private final TaskContext context;
  private final TaskEdges edges;
  private final @Nullable PieceEdges piece;

  private final CallCounters counters;
  private final RowIdOperators rowIds;
  private final Queue<ModelCaller> callers = new ConcurrentLinkedQueue<>();
  private final CompletableFuture<Void> done = new CompletableFuture<>();
  private @Nullable FragmentPlanner layout;
  private @Nullable DriverGroup drivers;
  private @Nullable DriverPool pool;

  Task(TaskSpec spec, TaskSite site) {
    this.spec = spec;
    this.site = site;
    counters =
        new CallCounters(
            site.ties() instanceof RootTies ties
                ? ties.history().slackWaitNanos()
                : new LongAdder());
    Assignment assignment = site.assignment();
    TaskMemory memory = site.newAccount();
    context = new TaskContext(assignment.statement(), memory, site.node().spillDirectory());
    edges = new TaskEdges(spec, site);
    piece = spec.piece() == null ? null : new PieceEdges(spec, spec.piece(), site, edges);
    rowIds = new RowIdOperators(assignment.id());

    done.whenComplete((_, _) -> release());
  }

  /**
   * Lays out its pipelines, with as many drivers as there is room for.
   *
   * @param spareBytes how much it may take for the sake of more than one driver a pipeline
   * @param otherBytes what other tasks are about to be admitted with
   */
  void plan(int cores, long spareBytes, long otherBytes) {
    int count = Math.min(cores, spec.size().drivers());
    layout = plan(count);
    while (count > 1
        && (minimumBytes() > spareBytes
            || !context.memory().hasRoomToSpare(otherBytes + minimumBytes()))) {
      count /= 2;
      layout = plan(count);
    }
  }

  int fragment() {
    return spec.fragment().id();
  }

  long minimumBytes() {
    return requireNonNull(layout).minimumBytes();
  }

  void takeMinimumFrom(TaskMemory admitted) {
    admitted.handOver(context.memory(), minimumBytes());
  }

  /** See {@link TaskMemory#deferMinimums}. */
  void deferMinimums() {
    context.memory().deferMinimums();
  }

  /** Its scan then asks for no split until {@link #takeTurn}. */
  void awaitTurn() {
    edges.turn = new CompletableFuture<>();
  }

  void takeTurn() {
    edges.turn.complete(null);
  }

  CompletableFuture<Void> scanEnded() {
    return edges.scanEnded;
  }

  /** Once it is admitted. */
  void createOperators() {
    drivers = requireNonNull(layout).createDrivers();
    // It refers to the joins' tables, and a task that has ended is kept for its report.
    layout = null;
    List<CompletableFuture<Void>> parts =
        new ArrayList<>(List.of(piece == null ? drivers.done() : piece.stored(drivers.done())));
    edges.inlets.forEach(inlet -> parts.add(inlet.delivered()));
    Futures.allOrFirstFailure(parts, done);
    edges.outlets.forEach(outlet -> outlet.broken().thenAccept(done::completeExceptionally));
    if (!edges.inlets.isEmpty()) {
      // Drivers that wait for input would not notice that every reader has gone.
      CompletableFuture.allOf(parts.stream().skip(1).toArray(CompletableFuture[]::new))
          .thenRun(() -> done.complete(null));
    }
  }

  private FragmentPlanner plan(int count) {
    LimitHistory history =
        site.ties() instanceof RootTies ties ? ties.history() : LimitHistory.none();
    CallEnvironment calls =
        new CallEnvironment(
            this::openCaller,
            spec.size().tasks(),
            site.assignment().slack(),
            this::demandOn,
            history.firstInputs(),
            history.searchOrder(),
            site.node().proxies(),
            counters);
    PlanNode root = spec.fragment().root();
    FragmentPlanner planner =
        new FragmentPlanner(
            root,
            context,
            count,
            Streams.concat(Stream.ofNullable(piece), Stream.of(edges), operators(calls).stream())
                .toList());
    Pipeline rows = planner.plan(root);
    if (site.ties() instanceof RootTies ties && spec.targets().isEmpty() && root.isPaced()) {
      rows.then(_ -> new DemandOperator(ties.demand()));
    }
    planner.end(piece == null ? edges.send(rows, planner) : piece.send(rows));
    return planner;
  }

  private List<OperatorPlanner> operators(CallEnvironment calls) {
    GateFailures failures = new GateFailures();
    StreamingOperators streaming = new StreamingOperators();
    return List.of(
        new KeptLimits(
            site.ties() instanceof RootTies ties ? ties.history().chosenRows() : Map.of(),
            streaming),
        streaming,
        new CallOperators(calls, failures),
        new FirstMatchOperators(calls.slack(), failures),
        new TrialOperators(calls.slack(), failures),
        new HoldingOperators(site.node().storage().indexFiles()::codebook),
        rowIds,
        new RecursionOperators(() -> operators(calls), () -> requireNonNull(pool)));
  }

  private ModelCaller openCaller() {
    ModelCaller caller = site.node().calls().caller(context.statement(), site.assignment().epoch());
    callers.add(caller);
    return caller;
  }

  /**
   * The client's demand paces a call only if each of the call's rows becomes one of the client's.
   */
  private ClientDemand demandOn(ModelCall call) {
    RootTies ties = site.ties();
    if (ties == null || !spec.targets().isEmpty()) {
      return ClientDemand.all();
    }
    ClientDemand demand = ties.demand();
    for (PlanNode node = spec.fragment().root(); node != call; node = node.inputs().getFirst()) {
      if (node instanceof Limit limit) {
        demand = demand.plus(limit.offset());
      } else if (!(node instanceof Project
          || (node instanceof ModelCall above && keepsAllRows(above)))) {
        return ClientDemand.all();
      }
    }
    return demand;
  }

  private static boolean keepsAllRows(ModelCall call) {
    return call.steps().stream().allMatch(step -> step.keep() == null);
  }

  void start(DriverPool pool) {
    this.pool = pool;
    if (!done.isDone()) {
      edges.inlets.forEach(RemoteInlet::open);
    }
    if (drivers != null) {
      drivers.start(pool);
    }
    if (spec.piece() instanceof PieceSpec own && own.replays()) {
      readAhead().ifPresent(rows -> rows.exhausted().thenRun(this::hurryLater));
    }
  }

  /**
   * A replay has few calls to make, and would wait a minute for the slowest. Another fault in that
   * time would have all of it done again.
   */
  private void hurryLater() {
    CompletableFuture.delayedExecutor(HURRY_EVERY.toMillis(), TimeUnit.MILLISECONDS)
        .execute(
            () -> {
              if (!done.isDone()) {
                callers.forEach(ModelCaller::hurry);
                hurryLater();
              }
            });
  }

  /** Completes once the readers have all its rows or want no more. Cancelling it stops the task. */
  CompletableFuture<Void> done() {
    return done;
  }

  OpenCalls openCalls() {
    long unsent =
        spec.fragment()
            .root()
            .descendants()
            .flatMap(node -> node instanceof ModelCall call ? call.asks().stream() : Stream.empty())
            .mapToLong(ask -> callers.stream().mapToLong(each -> each.unsent(ask.site())).sum())
            .sum();
    return new OpenCalls(counters.asked(), counters.answers(), unsent);
  }

  long bufferedBytes() {
    return context.memory().bytes();
  }

  Report.Task report() {
    List<Long> rows = new ArrayList<>(drivers == null ? List.of() : drivers.rowsByNode());
    List<PlanNode> nodes = spec.fragment().root().descendants().toList();
    // A scan, a filter and a projection run as one operator, which counts as the topmost.
    for (int i = 0; i < rows.size(); i++) {
      if (nodes.get(i) instanceof Scan) {
        rows.set(i, Math.max(rows.get(i), edges.scanned.read.sum()));
      } else if (i > 0 && nodes.get(i) instanceof Filter && nodes.get(i - 1) instanceof Project) {
        rows.set(i, Math.max(rows.get(i), rows.get(i - 1)));
      }
    }
    long read = readAhead().map(ReadAhead::addedRows).orElse(0L);
    // Rows that were read ahead may lie in buffers that the calls have not looked at.
    double received = read == 0 ? 1 : Math.min(1, (double) counters.receivedRows() / read);
    double decided = received * counters.decidedShare();
    boolean whole = piece != null && done.isDone();
    return new Report.Task(
        spec.fragment().id(),
        rows,
        funnel(nodes, rows),
        (long) Math.ceil(read * (1 - decided)),
        counters.droppedRows(),
        edges.writtenRows.sum(),
        counters.answers(),
        counters.failedRows(),
        counters.sites(),
        readAhead().map(ahead -> ahead.exhausted().isDone()).orElse(false),
        counters.waitsForQuota(),
        whole ? requireNonNull(piece).pages() : List.of(),
        whole ? requireNonNull(piece).files() : List.of());
  }

  private Funnel funnel(List<PlanNode> nodes, List<Long> rowsByNode) {
    PlanNode beforeCalls = spec.fragment().root().firstCall().map(ModelCall::input).orElse(null);
    int place = Iterables.indexOf(nodes, node -> node == beforeCalls);
    return new Funnel(
        edges.scanned.covered.seen(),
        place < 0 || rowsByNode.isEmpty() ? 0 : rowsByNode.get(place),
        counters.startedRows().seen(),
        counters.asked(),
        counters.answers());
  }

  void raise(TaskMethods.Allowance allowance) {
    requireNonNull(piece).limit.raise(allowance);
  }

  /** The call operator holds a page of rows, which at a low quota lasts for minutes. */
  boolean hasRowsToAsk() {
    return readAhead()
        .filter(
            rows -> !rows.isDrained() || counters.startedRows().seen().rows() < rows.addedRows())
        .isPresent();
  }

  Optional<ReadAhead> readAhead() {
    return Optional.ofNullable(piece).flatMap(PieceEdges::readAhead);
  }

  private void release() {
    if (drivers != null) {
      drivers.done().cancel(false);
    }
    callers.forEach(ModelCaller::close);
    edges.inlets.forEach(inlet -> inlet.delivered().cancel(false));
    edges.outlets.forEach(RemoteOutlet::close);
    if (piece != null) {
      piece.close();
    }
    context.memory().close();
  }
}
