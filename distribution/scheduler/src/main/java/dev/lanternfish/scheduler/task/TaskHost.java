package dev.lanternfish.scheduler.task;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.lanternfish.cluster.StatementLeases;
import dev.lanternfish.exec.driver.DriverPool;
import dev.lanternfish.net.Peer;
import dev.lanternfish.net.PeerLostException;
import dev.lanternfish.net.Timers;
import dev.lanternfish.scheduler.exchange.Exchanges;
import dev.lanternfish.scheduler.exchange.RemoteOutlet;
import dev.lanternfish.scheduler.protocol.Assignment;
import dev.lanternfish.scheduler.protocol.AssignmentFailure;
import dev.lanternfish.scheduler.protocol.PieceSpec;
import dev.lanternfish.scheduler.protocol.Report;
import dev.lanternfish.scheduler.protocol.TaskMethods;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks for any coordinator. Every node has one. Tasks end when their coordinator says so,
 * when their statement's lease ends, or when they are no longer polled.
 */
public final class TaskHost implements AutoCloseable {
  /** A driver that reads or writes the store holds its thread, so there are more than cores. */
  private static final int THREADS_PER_CORE = 2;

  private final NodeServices node;
  private final int cores = Runtime.getRuntime().availableProcessors();
  private final DriverPool drivers = new DriverPool(cores, Math.max(4, cores * THREADS_PER_CORE));
  private final Exchanges exchanges;
  private final Map<Long, HostedTasks> hosted = new ConcurrentHashMap<>();
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("tasks").daemon().factory());
  private final CompletableFuture<Void> drained = new CompletableFuture<>();
  private volatile boolean draining;

  public TaskHost(NodeServices node) {
    this.node = node;
    exchanges = new Exchanges(node.rpc());
    node.rpc()
        .handleBlocking(TaskMethods.PREPARE, (from, assignment) -> prepare(assignment, from, null));
    node.rpc().handle(TaskMethods.POLL, (_, request) -> poll(request));
    node.rpc()
        .handle(
            TaskMethods.STOP,
            (_, id) -> {
              stop(id);
              return completedFuture(null);
            });
    node.rpc()
        .handle(
            TaskMethods.RAISE,
            (_, raise) -> {
              if (hosted.get(raise.assignment()) instanceof HostedTasks tasks) {
                tasks.raise(raise.allowance());
              }
              return completedFuture(null);
            });
    Timers.repeat(timer, Duration.ZERO, Duration.ofSeconds(1), this::dropForsaken);
    Timers.repeat(timer, Duration.ZERO, Duration.ofMillis(100), drivers::replaceStuckThreads);
    Timers.repeat(
        timer,
        Duration.ZERO,
        Duration.ofMillis(100),
        () -> drivers.makeRoomForCalls(node.calls().coreWaitNanos()));
    Timers.repeat(
        timer,
        Duration.ZERO,
        Duration.ofSeconds(1),
        () ->
            node.storage().store().shareAmong(node.cluster().membership().activeWorkers().size()));
    Metrics.gauge("lanternfish.tasks.assignments", hosted, Map::size);
    Metrics.gauge("lanternfish.tasks.buffered.bytes", node.memory(), pool -> pool.usedBytes());
  }

  public NodeServices node() {
    return node;
  }

  /** For short work that must not block. */
  public ScheduledExecutorService timer() {
    return timer;
  }

  /**
   * See {@link TaskMethods#PREPARE}.
   *
   * @param ties given only by this node's own statements
   */
  public boolean prepare(Assignment assignment, Peer coordinator, @Nullable RootTies ties) {
    node.storage().receive(assignment.schemas());
    HostedTasks tasks =
        new HostedTasks(
            new TaskSite(
                assignment,
                coordinator,
                node,
                exchanges,
                ties,
                new AtomicBoolean(),
                turnOf(assignment)),
            drivers);
    if ((draining && ties == null) || !tasks.admit(cores)) {
      return false;
    }
    hosted.put(assignment.id(), tasks);
    if (ties == null) {
      StatementLeases.Lease lease =
          node.cluster()
              .leases()
              .hold(assignment.statement(), end -> timer.execute(() -> onLeaseEnded(tasks, end)));
      tasks.ended().whenComplete((_, _) -> lease.close());
    }
    return true;
  }

  private CompletableFuture<?> turnOf(Assignment assignment) {
    return assignment.tasks().getFirst().piece() instanceof PieceSpec piece
            && piece.after() != null
            && hosted.get(piece.after()) instanceof HostedTasks before
        ? before.exhausted()
        : completedFuture(null);
  }

  private void onLeaseEnded(HostedTasks tasks, StatementLeases.End end) {
    tasks.fail(
        gone(
            end == StatementLeases.End.LAPSED
                ? "its lease on the statement lapsed"
                : "its lease was revoked"));
  }

  /** See {@link TaskMethods#POLL}. */
  public CompletableFuture<Report> poll(TaskMethods.Poll request) {
    long id = request.assignment();
    HostedTasks tasks = hosted.get(id);
    if (tasks == null) {
      return completedFuture(
          Report.failed(AssignmentFailure.of(gone("it has dropped the tasks"), node.rpc().self())));
    }
    return tasks
        .poll(request)
        .thenApply(
            report -> {
              if (report.ended()) {
                forget(id);
              }
              return report;
            });
  }

  /** See {@link TaskMethods#STOP}. */
  public void stop(long id) {
    HostedTasks tasks = hosted.get(id);
    if (tasks != null) {
      boolean polled = tasks.wasStarted();
      tasks.stop();
      if (!polled) {
        forget(id);
      }
    }
  }

  public OpenCalls openCalls(long id) {
    return hosted.get(id) instanceof HostedTasks tasks ? tasks.openCalls() : OpenCalls.NONE;
  }

  /** An outlet of a task that was prepared here and has not ended. */
  public RemoteOutlet outlet(long id) {
    return exchanges.outlet(id).orElseThrow(() -> gone("it has dropped the tasks"));
  }

  public Optional<RemoteOutlet> findOutlet(long id) {
    return exchanges.outlet(id);
  }

  /** See {@link Exchanges#needsNoMore}. */
  public boolean needsNoMore(long outlet) {
    return exchanges.needsNoMore(outlet);
  }

  /**
   * Takes no more tasks from other nodes, and completes once those it has are reported on. Call it
   * after the node is marked as draining, which is what ends their supply of splits.
   */
  public CompletableFuture<Void> drain() {
    draining = true;
    // Such a piece could not end in time. Owners await the requests that they have sent for it.
    hosted.values().stream()
        .filter(HostedTasks::hasRowsToAsk)
        .forEach(tasks -> tasks.fail(gone("it is stopping")));
    checkDrained();
    return drained;
  }

  private void dropForsaken() {
    hosted.forEach(
        (id, tasks) -> {
          if (tasks.isForsaken()) {
            tasks.fail(gone("its coordinator stopped polling"));
            forget(id);
          }
        });
  }

  private void forget(long id) {
    hosted.remove(id);
    checkDrained();
  }

  private void checkDrained() {
    if (draining && hosted.isEmpty()) {
      // Later, so that the last report is on its way before the node closes its links.
      drained.completeOnTimeout(null, 200, MILLISECONDS);
    }
  }

  private PeerLostException gone(String reason) {
    return new PeerLostException(node.rpc().self(), reason);
  }

  @Override
  public void close() {
    hosted.values().forEach(tasks -> tasks.fail(gone("it is shutting down")));
    timer.shutdownNow();
    drivers.close();
  }
}
