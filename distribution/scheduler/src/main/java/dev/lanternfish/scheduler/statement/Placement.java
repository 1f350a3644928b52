package dev.lanternfish.scheduler.statement;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.exec.memory.Reserve;
import dev.lanternfish.net.Peer;
import dev.lanternfish.scheduler.protocol.Assignment;
import dev.lanternfish.scheduler.protocol.AssignmentFailure;
import dev.lanternfish.scheduler.protocol.Funnel;
import dev.lanternfish.scheduler.protocol.Report;
import dev.lanternfish.scheduler.protocol.TaskMethods;
import dev.lanternfish.scheduler.protocol.TaskMethods.SplitRequest;
import dev.lanternfish.scheduler.protocol.TaskSpec;
import dev.lanternfish.scheduler.task.OpenCalls;
import dev.lanternfish.scheduler.task.RootTies;
import dev.lanternfish.tables.schema.ScannedSchema;
import dev.lanternfish.tables.spi.Split;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An assignment on a node, as its coordinator follows it. */
final class Placement {
  /** Answers its tasks' requests for splits. */
  interface Splits {
    @Nullable Split next(Placement placement, SplitRequest request);

    /** How many splits the task may take before it needs them. */
    default int spare(SplitRequest request) {
      return 0;
    }

    /** Whether {@link #next} may wait for the store. Once false, it stays so. */
    default boolean mayBlock(SplitRequest request) {
      return false;
    }

    /** May drop the splits that a dynamic filter rules out. It may block. */
    default void narrow(TaskMethods.Narrowing request) {}
  }

  final long id;
  final Peer node;

  /** That of the statement's table of outcomes. */
  final long epoch;

  final List<TaskSpec> tasks;

  /** Completes if its node is found slow or late while it prepares or runs. */
  final CompletableFuture<Void> slowed = new CompletableFuture<>();

  private final ScheduledStatement statement;
  private final Reserve reserve;
  private final Splits splits;
  private final CompletableFuture<Report> ended = new CompletableFuture<>();
  private volatile Report report = Report.NOTHING_YET;

  Placement(
      ScheduledStatement statement,
      Reserve reserve,
      Splits splits,
      Peer node,
      List<TaskSpec> tasks) {
    this.id = statement.scheduler.nextId();
    this.statement = statement;
    this.epoch = statement.epoch().id();
    this.reserve = reserve;
    this.splits = splits;
    this.node = node;
    this.tasks = tasks;
  }

  boolean isLocal() {
    return node.equals(statement.node.rpc().self());
  }

  private List<ScannedSchema> schemas() {
    return statement
        .node
        .storage()
        .schemasOf(tasks.stream().flatMap(task -> task.fragment().scan().stream()).toList());
  }

  /** Whether the node admitted the tasks. */
  CompletableFuture<Boolean> prepare(RootTies ties) {
    Assignment assignment =
        new Assignment(
            id,
            statement.context,
            statement.callsModels(),
            epoch,
            reserve,
            statement.returnsFewRows(),
            statement.predicateSlack,
            tasks,
            tasks.size() == 1 ? List.of() : statement.scanOrder,
            isLocal() ? List.of() : schemas());
    if (isLocal()) {
      return completedFuture(statement.scheduler.host.prepare(assignment, node, ties));
    }
    if (reserve == Reserve.SMALL || reserve == Reserve.ADMINISTRATOR) {
      statement.node.calls().watch(node);
    }
    statement.scheduler.preparing.add(this);
    return statement
        .node
        .rpc()
        .call(node, TaskMethods.PREPARE, assignment)
        .whenComplete((_, _) -> statement.scheduler.preparing.remove(this));
  }

  /** Starts the prepared tasks, and follows them until they end. */
  void start() {
    statement.runsOn(node);
    statement.scheduler.placements.put(id, this);
    noteIfSlow();
    poll();
  }

  void noteIfSlow() {
    if (statement.workers.isSlow(node) || statement.workers.isLate(node)) {
      slowed.complete(null);
    }
  }

  private void poll() {
    TaskMethods.Poll request = new TaskMethods.Poll(id, statement.isIdle(), statement.isHeld());
    CompletableFuture<Report> polled =
        isLocal()
            ? statement.scheduler.host.poll(request)
            : statement.node.rpc().call(node, TaskMethods.POLL, request);
    polled
        .exceptionally(thrown -> Report.failed(AssignmentFailure.of(thrown, node)))
        .thenApply(this::giveUpIfCutOff)
        .thenAccept(
            latest -> {
              report = latest;
              statement.processor.add(node, latest);
              if (latest.use().crowded()) {
                statement.scheduler.crowded.note(node);
              }
              if (latest.ended()) {
                statement.scheduler.placements.remove(id);
                ended.complete(latest);
              } else {
                poll();
              }
            });
  }

  /** Requests to a store that drops packets take minutes to fail, and other workers may be fine. */
  private Report giveUpIfCutOff(Report latest) {
    if (latest.ended()
        || isLocal()
        || latest.tasks().stream().anyMatch(Placement::asksAhead)
        || latest.storeSilence().compareTo(statement.workload().storePatience()) < 0) {
      return latest;
    }
    if (!statement.workers.tryLeaveOut(node) || !statement.replayable) {
      return latest;
    }
    stop();
    return Report.failed(
        new AssignmentFailure(
            AssignmentFailure.Cause.STORE_SILENT,
            node,
            SqlState.IO_ERROR,
            "%s has had no answer from the store for %d s"
                .formatted(node, latest.storeSilence().toSeconds())));
  }

  /** A piece that has its rows on disk needs nothing of the store for now. */
  private static boolean asksAhead(Report.Task task) {
    return task.waitingRows() > 0;
  }

  CompletableFuture<TaskMethods.NextSplit> nextSplit(SplitRequest request) {
    Supplier<TaskMethods.NextSplit> next =
        () -> new TaskMethods.NextSplit(splits.next(this, request), splits.spare(request));
    if (!splits.mayBlock(request)) {
      return CompletableFuture.completedFuture(next.get());
    }
    var reply = new CompletableFuture<TaskMethods.NextSplit>();
    Thread.startVirtualThread(
        () -> {
          try {
            reply.complete(next.get());
          } catch (RuntimeException | Error e) {
            reply.completeExceptionally(SqlException.from(e));
          }
        });
    return reply;
  }

  void narrow(TaskMethods.Narrowing request) {
    splits.narrow(request);
  }

  /** It has no effect until the node has the tasks, and may be lost, so it must be repeated. */
  void raise(TaskMethods.Allowance allowance) {
    statement.node.rpc().call(node, TaskMethods.RAISE, new TaskMethods.Raise(id, allowance));
  }

  /** Asks the node to stop the tasks. If it never hears, their lease or the silence ends them. */
  void stop() {
    if (isLocal()) {
      statement.scheduler.host.stop(id);
    } else if (!ended.isDone()) {
      statement.node.rpc().call(node, TaskMethods.STOP, id);
    }
  }

  /** Of another node's it knows only what the last report said, and so of none that is unsent. */
  OpenCalls openCalls() {
    if (isLocal()) {
      return statement.scheduler.host.openCalls(id);
    }
    Funnel all = report.tasks().stream().map(Report.Task::funnel).reduce(Funnel.NONE, Funnel::plus);
    return new OpenCalls(all.asked(), all.answered(), 0);
  }

  Report report() {
    return report;
  }

  /** Completes with the last report, which has a failure if the node fell silent. */
  CompletableFuture<Report> ended() {
    return ended;
  }
}
