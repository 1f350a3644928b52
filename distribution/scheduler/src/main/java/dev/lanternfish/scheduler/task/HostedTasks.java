package dev.lanternfish.scheduler.task;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.Maps;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.exec.Futures;
import dev.lanternfish.exec.driver.DriverPool;
import dev.lanternfish.exec.memory.TaskMemory;
import dev.lanternfish.expr.value.TimeWords;
import dev.lanternfish.net.Peer;
import dev.lanternfish.scheduler.protocol.Assignment;
import dev.lanternfish.scheduler.protocol.AssignmentFailure;
import dev.lanternfish.scheduler.protocol.Report;
import dev.lanternfish.scheduler.protocol.TaskMethods;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The tasks of one assignment on this node. If one fails, all stop. */
final class HostedTasks {
  private static final Logger LOG = LoggerFactory.getLogger(HostedTasks.class);

  /** Of the pool: the most that is set aside for the tasks' minimums. */
  private static final double MINIMUMS_SHARE = 0.35;

  /** What tasks whose minimums pass that are admitted with instead. */
  private static final double IN_TURNS_SHARE = 0.1;

  private final TaskSite site;
  private final DriverPool pool;
  private final DriverPool.Share share;
  private final List<Task> tasks;
  private final TaskMemory memory;
  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private final AtomicBoolean started = new AtomicBoolean();
  private volatile CompletableFuture<Void> waitingPoll = CompletableFuture.completedFuture(null);
  private volatile long lastPolledNanos = System.nanoTime();

  HostedTasks(TaskSite site, DriverPool pool) {
    this.site = site;
    this.pool = pool;
    memory = site.newAccount();
    tasks = site.assignment().tasks().stream().map(spec -> new Task(spec, site)).toList();
    share = pool.open(site.assignment().statement());
    Futures.allOrFirstFailure(tasks.stream().map(Task::done).toList(), ended);
    ended.whenComplete((_, failure) -> onEnded(failure));
  }

  /** Admits every task or none. Nothing else may use this object until it returns. */
  boolean admit(int cores) {
    long capacity = site.node().memory().capacity();
    long shareBytes = (long) (capacity * MINIMUMS_SHARE);
    boolean admitted = false;
    try {
      long plannedBytes = 0;
      for (Task task : tasks) {
        task.plan(cores, shareBytes / tasks.size(), plannedBytes);
        plannedBytes += task.minimumBytes();
      }
      boolean inTurns = plannedBytes > shareBytes;
      if (memory.tryAdmit(inTurns ? (long) (capacity * IN_TURNS_SHARE) : plannedBytes)) {
        if (inTurns) {
          arrangeTurns(shareBytes);
        } else {
          tasks.forEach(task -> task.takeMinimumFrom(memory));
        }
        tasks.forEach(Task::createOperators);
        admitted = true;
      }
      return admitted;
    } finally {
      if (!admitted) {
        stop();
      }
    }
  }

  /** Their operators take their minimums only as they use them, and their scans take turns. */
  private void arrangeTurns(long shareBytes) {
    tasks.forEach(Task::deferMinimums);
    Map<Integer, Task> byFragment = Maps.uniqueIndex(tasks, Task::fragment);
    ScanTurns turns = new ScanTurns(memory, shareBytes);
    for (Assignment.Turn turn : site.assignment().turns()) {
      if (byFragment.get(turn.fragment()) instanceof Task task) {
        turns.add(task, turn);
      }
    }
  }

  CompletableFuture<Report> poll(TaskMethods.Poll request) {
    site.idle().set(request.idle());
    if (!ended.isDone()) {
      share.setHeld(request.held());
    }
    lastPolledNanos = System.nanoTime();
    CompletableFuture<Void> waiting = new CompletableFuture<>();
    waitingPoll = waiting;
    start();
    if (ended.isDone()) {
      waiting.complete(null);
    }
    return waiting
        .completeOnTimeout(null, TaskMethods.POLL_WAIT.toMillis(), MILLISECONDS)
        .thenApply(_ -> report());
  }

  private void start() {
    if (started.compareAndSet(false, true)) {
      tasks.forEach(task -> task.start(pool));
      // The coordinator opens the next piece when it hears of this.
      exhausted().thenRunAsync(() -> waitingPoll.complete(null), Thread::startVirtualThread);
    }
  }

  void stop() {
    fail(new SqlException(SqlState.QUERY_CANCELED, "the statement's tasks were stopped"));
  }

  void fail(SqlException reason) {
    ended.completeExceptionally(reason);
  }

  CompletableFuture<Void> ended() {
    return ended;
  }

  /** Completes once a piece has passed all its rows to its calls, or has ended. */
  CompletableFuture<?> exhausted() {
    return tasks.getFirst().readAhead().map(ReadAhead::exhausted).orElse(ended);
  }

  /** Whether it is a piece that reads ahead, and has rows whose calls have not started. */
  boolean hasRowsToAsk() {
    return tasks.getFirst().hasRowsToAsk();
  }

  void raise(TaskMethods.Allowance allowance) {
    tasks.getFirst().raise(allowance);
  }

  OpenCalls openCalls() {
    return tasks.stream().map(Task::openCalls).reduce(OpenCalls.NONE, OpenCalls::plus);
  }

  boolean wasStarted() {
    return started.get();
  }

  boolean isForsaken() {
    return System.nanoTime() - lastPolledNanos > TaskMethods.POLL_TIMEOUT.toNanos();
  }

  private void onEnded(@Nullable Throwable failure) {
    if (failure != null && SqlException.from(failure).state() == SqlState.INTERNAL_ERROR) {
      LOG.error("query {}: a task failed", site.assignment().statement().id(), failure);
    }
    tasks.forEach(task -> task.done().cancel(false));
    memory.close();
    // Drivers that never ran still need a turn, to close their operators.
    start();
    share.release();
    waitingPoll.complete(null);
  }

  private Report report() {
    boolean over = ended.isDone();
    Peer self = site.node().rpc().self();
    return new Report(
        over,
        over && ended.isCompletedExceptionally()
            ? AssignmentFailure.of(ended.exceptionNow(), self)
            : null,
        tasks.stream().mapToLong(Task::bufferedBytes).sum(),
        site.node().storage().storeSilence(),
        TimeWords.wereMetUnder(site.assignment().statement()),
        share.readUse(),
        tasks.stream().map(Task::report).toList());
  }
}
