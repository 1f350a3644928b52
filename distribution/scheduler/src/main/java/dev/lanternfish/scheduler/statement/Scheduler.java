package dev.lanternfish.scheduler.statement;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.exec.memory.Reserve;
import dev.lanternfish.net.Peer;
import dev.lanternfish.net.PeerLostException;
import dev.lanternfish.plan.DistributedPlan;
import dev.lanternfish.scheduler.CoordinatorRows;
import dev.lanternfish.scheduler.Execution;
import dev.lanternfish.scheduler.StatementRunner;
import dev.lanternfish.scheduler.Submitter;
import dev.lanternfish.scheduler.protocol.TaskMethods;
import dev.lanternfish.scheduler.task.TaskHost;
import java.security.SecureRandom;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Runs the plans of one coordinator. */
public final class Scheduler implements StatementRunner {
  /** How many assignments a worker may have before small statements prefer the next. */
  private static final int LIGHT_LOAD = 4;

  final TaskHost host;
  final CrowdedWorkers crowded = new CrowdedWorkers(System::nanoTime);
  final ScanBursts bursts = new ScanBursts(System::nanoTime);
  final Map<Long, Placement> placements = new ConcurrentHashMap<>();

  final Set<Placement> preparing = ConcurrentHashMap.newKeySet();
  final Map<Peer, Workers.Blame> cutOffFromStore = new ConcurrentHashMap<>();

  final ExcludedWorkers setbacks = new ExcludedWorkers();

  private final Seniority seniority = new Seniority();

  private final Map<List<Object>, AdmissionLine> lines = new ConcurrentHashMap<>();
  private final Map<List<Object>, AdmissionRetries> retries = new ConcurrentHashMap<>();

  /** Counting from a random start keeps the ids of different coordinators and lives apart. */
  private final AtomicLong ids = new AtomicLong(new SecureRandom().nextLong());

  public Scheduler(TaskHost host) {
    this.host = host;
    host.node().cluster().membership().onChange(_ -> noteSlowWorkers());
    host.node().calls().onLate(this::noteSlowWorkers);
    host.node()
        .rpc()
        .handle(
            TaskMethods.NEXT_SPLIT,
            (from, request) -> {
              Placement placement = placements.get(request.assignment());
              // Never "no more splits": a task that was given up must not look finished.
              if (placement == null) {
                throw new PeerLostException(from, "its tasks were given up");
              }
              return placement.nextSplit(request);
            });
    host.node()
        .rpc()
        .handleBlocking(
            TaskMethods.NARROW,
            (_, request) -> {
              if (placements.get(request.assignment()) instanceof Placement placement) {
                placement.narrow(request);
              }
              return true;
            });
  }

  private void noteSlowWorkers() {
    Thread.startVirtualThread(
        () -> Iterables.concat(preparing, placements.values()).forEach(Placement::noteIfSlow));
  }

  @Override
  public Execution start(
      DistributedPlan planned,
      StatementContext context,
      CoordinatorRows rows,
      Submitter submitter) {
    DistributedPlan plan =
        submitter.pieces().isPresent()
            ? planned
            : KnownTotals.substitute(planned, host.node().storage());
    ScheduledStatement statement = new ScheduledStatement(this, plan, context, rows, submitter);

    if (submitter.pieces().isPresent() && !StagedPlan.stopsCallsEarly(plan)) {
      return new StagedStatement(statement, submitter, submitter.pieces().get());
    }
    return StagedPlan.isOneStage(plan)
        ? new StagedStatement(statement, submitter, null)
        : new StreamingStatement(statement, submitter);
  }

  /**
   * Statements wait only behind those that have the same limits, so a stalled gateway holds up no
   * plain SQL, and large statements no small one, and one user's statements nobody else's.
   */
  AdmissionLine lineFor(ScheduledStatement statement, Reserve reserve) {
    return lines.computeIfAbsent(
        List.of(statement.callsModels(), reserve, statement.context.user()),
        _ -> new AdmissionLine());
  }

  /** All users' lines that have the same limits share one. */
  AdmissionRetries retriesFor(ScheduledStatement statement, Reserve reserve) {
    return retries.computeIfAbsent(
        List.of(statement.callsModels(), reserve), _ -> new AdmissionRetries());
  }

  /** The workers in the order in which a small statement that calls models should take them. */
  List<Peer> forFewCalls(List<Peer> workers) {
    Multiset<Peer> load = HashMultiset.create();
    placements.values().forEach(placement -> load.add(placement.node));
    // Large scans have left the crowded ones, which would make those look idle.
    Set<Peer> lastResort = crowded.toLeave(() -> workers);
    return seniority.sort(workers).stream()
        .sorted(
            Comparator.<Peer, Boolean>comparing(lastResort::contains)
                .thenComparingInt(worker -> load.count(worker) / LIGHT_LOAD))
        .toList();
  }

  long nextId() {
    return ids.incrementAndGet();
  }
}
