package dev.lanternfish.exec.driver;

import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.core.Heap;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.statement.Requester;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.exec.Operator;
import dev.lanternfish.exec.OperatorContext;
import dev.lanternfish.exec.PendingFailure;
import dev.lanternfish.exec.TaskContext;
import dev.lanternfish.exec.memory.TaskMemory;
import dev.lanternfish.exec.page.RowSizes;
import io.trino.spi.Page;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One copy of a pipeline. It moves pages from each operator to the next, one thread at a time. */
final class Driver {
  private static final Logger LOG = LoggerFactory.getLogger(Driver.class);

  private static final long MAX_PAGE_BYTES = 4 << 20;

  /** Of a wide row, which an operator may make at once: by an expression, and to send or keep. */
  private static final int COPIES = 2;

  private static final SqlException STOPPED =
      new SqlException(SqlState.QUERY_CANCELED, "the task has ended");

  enum Turn {
    RUNNABLE,
    BLOCKED,
    FINISHED
  }

  private static final class Link {
    final Operator operator;
    final OperatorContext context;
    final int node;
    @Nullable Page rest;
    @Nullable CompletableFuture<?> lastBlocked;

    /** Whether it was full when the last turn offered it a page. */
    boolean wasFull;

    /** The width of the last rows that it took, if they were few. */
    long rowBytes;

    Link(Operator operator, OperatorContext context, int node) {
      this.operator = operator;
      this.context = context;
      this.node = node;
    }

    boolean isFinished() {
      return rest == null && operator.isFinished();
    }

    void add(Page page) {
      rowBytes = RowSizes.ifFew(page);
      try (var _ = Heap.roomFor(COPIES, rowBytes)) {
        operator.addInput(page);
      }
    }

    @Nullable Page take() {
      try (var _ = Heap.roomFor(COPIES, rowBytes)) {
        return operator.getOutput();
      }
    }

    /** A page may repeat one long value by reference, and the next operator may copy each row. */
    @Nullable Page output() {
      Page page = rest == null ? take() : rest;
      rest = null;
      int all = page == null ? 0 : page.getPositionCount();
      if (page == null || all <= 1 || RowSizes.end(page, 0, all, MAX_PAGE_BYTES) == all) {
        return page;
      }
      int rows = RowSizes.end(page, 0, all, MAX_PAGE_BYTES / 2);
      rest = page.getRegion(rows, all - rows);
      return page.getRegion(0, rows);
    }
  }

  /** A link leaves when it is closed, so that nothing keeps what its reservation covered. */
  private final List<Link> links = new ArrayList<>();

  private final AtomicLongArray rowsByNode;
  private final CompletableFuture<Void> done = new CompletableFuture<>();
  private final StatementContext statement;
  private final TaskMemory memory;
  private final CompletableFuture<SqlException> stopped = new CompletableFuture<>();
  private boolean held;

  Driver(Pipeline pipeline, int index, TaskContext task, AtomicLongArray rowsByNode) {
    this.rowsByNode = rowsByNode;
    this.statement = task.statement();
    this.memory = task.memory();
    for (Pipeline.Step step : pipeline.steps()) {
      OperatorContext context = new OperatorContext(task, index, step.minimumBytes());
      links.add(new Link(step.create().apply(context), context, step.node()));
    }
  }

  StatementContext statement() {
    return statement;
  }

  /** Set between turns. A driver that is held can still be stopped, and must be woken to go on. */
  void setHeld(boolean held) {
    this.held = held;
  }

  CompletableFuture<Void> done() {
    return done;
  }

  /** Any thread may ask. Work under way stops at its next {@link CancellationCheck} checkpoint. */
  void stop() {
    stopped.complete(STOPPED);
  }

  /**
   * Runs until the deadline, the end, or a wait.
   *
   * @param wake called when something that the driver waits for has happened
   * @param blocker see {@link Requester#blocker}
   */
  Turn run(long deadlineNanos, Runnable wake, Consumer<Runnable> blocker) {
    try {
      Turn turn = new Requester(statement, stopped, blocker).call(() -> work(deadlineNanos, wake));
      if (turn != Turn.FINISHED) {
        return turn;
      }
      closeBefore(links.size());
      done.complete(null);
    } catch (Throwable failure) {
      // First, so that the task has failed before a closed sink can look like the end of the rows.
      done.completeExceptionally(
          failure instanceof OutOfMemoryError ? SqlException.from(failure) : failure);
      closeBefore(links.size());
    }
    return Turn.FINISHED;
  }

  /** What waits for the driver's end runs after this, and so is not stopped with it. */
  private Turn work(long deadlineNanos, Runnable wake) {
    try (var _ = CancellationCheck.begin(stopped)) {
      memory.checkOverdraft();
      while (!stopped.isDone() && !links.getLast().operator.isFinished()) {
        if (held) {
          // Its operators still get to see that they are idle, so that scans give up their readers.
          mustWait(wake);
          return Turn.BLOCKED;
        }
        if (!movePages() && !pace() && mustWait(wake)) {
          return Turn.BLOCKED;
        }
        if (System.nanoTime() - deadlineNanos >= 0) {
          return Turn.RUNNABLE;
        }
      }
      return Turn.FINISHED;
    }
  }

  private boolean movePages() {
    Link last = links.getLast();
    boolean moved = false;
    for (int i = 0; i + 1 < links.size(); i++) {
      Link link = links.get(i);
      Operator next = links.get(i + 1).operator;
      boolean full = !link.isFinished() && !next.needsInput();
      links.get(i + 1).wasFull = full;
      if (!link.isFinished() && !full) {
        Page page = link.output();
        if (page != null && page.getPositionCount() > 0) {
          if (link.node >= 0) {
            rowsByNode.addAndGet(link.node, page.getPositionCount());
          }
          links.get(i + 1).add(page);
        }
        moved |= page != null || link.operator.isWorking();
      }
      if (link.isFinished()) {
        closeBefore(i + 1);
        // The next operator is now the first.
        i = -1;
        next.finish();
        moved = true;
      }
    }
    if (!last.isFinished()) {
      moved |= last.take() != null || last.operator.isWorking();
    }
    return moved || last.isFinished();
  }

  /**
   * An operator that is full may already hold all the rows that are lacking. Returns whether one
   * has got room since the last turn, and so has no wait left that would wake the driver.
   */
  private boolean pace() {
    boolean gotRoom = false;
    long lackingRows = Long.MAX_VALUE;
    for (int i = links.size() - 1; i >= 0; i--) {
      Link link = links.get(i);
      if (lackingRows > 0
          && link.rest == null
          && link.operator.failedRow() instanceof PendingFailure failed
          && endGroupsOrFail(i, failed)) {
        return true;
      }
      lackingRows = link.operator.pace(link.rest == null ? lackingRows : 0);
      boolean hasRoom = link.operator.needsInput();
      gotRoom |= hasRoom && link.wasFull && i > 0;
      lackingRows = hasRoom ? lackingRows : 0;
    }
    return gotRoom;
  }

  /**
   * A failed row is needed only if the rows that are held back for it turn out to be too few.
   * Returns whether some can now move.
   */
  private boolean endGroupsOrFail(int source, PendingFailure failed) {
    PendingFailure next = failed;
    for (int i = source + 1; i < links.size(); i++) {
      Operator operator = links.get(i).operator;
      if (!operator.needsInput()) {
        // It wants no more rows for now, though a gate below it has asked ahead.
        return false;
      }
      next = operator.endGroupsBefore(next);
      if (next == null || !operator.needsInput()) {
        return next != null;
      }
    }
    throw failed.cause();
  }

  /** A wait that has ended since the last look earns another turn, so no wake-up is lost. */
  private boolean mustWait(Runnable wake) {
    boolean waiting = false;
    boolean released = false;
    for (Link link : links) {
      CompletableFuture<?> blocked = link.operator.blocked();
      boolean pending = !blocked.isDone();
      if (blocked != link.lastBlocked) {
        link.lastBlocked = blocked;
        if (pending) {
          blocked.whenComplete((_, _) -> wake.run());
        } else {
          released = true;
        }
      }
      waiting |= pending;
    }
    return waiting && !released;
  }

  private void closeBefore(int end) {
    for (int i = 0; i < end; i++) {
      Link link = links.removeFirst();
      try (OperatorContext _ = link.context;
          var _ = CancellationCheck.begin(new CompletableFuture<>())) {
        link.operator.close();
      } catch (RuntimeException e) {
        LOG.warn("query {}: an operator failed to close", statement, e);
      }
    }
  }
}
