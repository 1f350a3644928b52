package dev.lanternfish.exec.call;

import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import dev.lanternfish.core.Spool;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.model.ModelCaller;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.exec.Operator;
import dev.lanternfish.exec.OperatorContext;
import dev.lanternfish.exec.PendingFailure;
import dev.lanternfish.exec.memory.DiskBuffer;
import dev.lanternfish.exec.memory.Reservation;
import dev.lanternfish.plan.GroupGate;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.ModelCall;
import dev.lanternfish.plan.Pace;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import io.trino.spi.type.BigintType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Takes rows through a {@link ModelCall}'s steps.
 *
 * <p>A row starts only if its gateways' {@link Backlogs}, the memory budget and the rows still
 * wanted all allow it, and only while the next operator wants output. So a stalled gateway or
 * reader stops the asking, and through the buffer before this operator, the scan.
 */
final class CallOperator implements Operator {
  static final long MINIMUM_BYTES = 512 << 10;
  static final int PAGE_ROWS = 4096;
  static final long PAGE_BYTES = 1 << 20;

  /** Of the node's pool. It leaves other statements' calls room beside a job's. */
  private static final double MAX_POOL_SHARE = 0.25;

  /**
   * The last tasks of a stage must fill the quota alone. One that could not hold this many times
   * its waiting rows wants company, whether or not it waits for the quota now.
   */
  private static final int HEADROOM = 3;

  /** Where predicates can swap, this many sub-batches show their costs before the rest start. */
  private static final int TRIAL_SUB_BATCHES = 4;

  /** Once waiting rows hold this much memory, the long columns of further ones wait on disk. */
  private static final long SPOOL_BEYOND_BYTES = 4 << 20;

  private static final long LONGEST_TURN_NANOS = 200_000_000;

  private static final BitSet NO_STEPS = new BitSet();

  private final ModelCall node;
  private final ModelSettings settings;
  private final ModelCaller caller;
  private final CallCounters counters;
  private final RowCount.Meter started;
  private final ClientDemand demand;
  private final GateFailures.@Nullable Listener gate;
  private final Reservation memory;
  private final long maxBytes;
  private final CompiledSteps route;
  private final CompletableFuture<Void> ready;
  private final Inbox inbox = new Inbox();
  private final Asker asker;
  private final ErrorPolicy errors;
  private final Backlogs backlogs;
  private final Spool spool;
  private final DiskBuffer disk;
  private final long trialRows;
  private final Intake intake;
  private final Exit exit;

  /** Null once all rows are wanted. */
  private @Nullable LimitWindow limitWindow;

  private boolean inputEnded;
  private long startedRows;
  private long waitingRows;
  private long droppedRows;
  private long outputRows;
  private long waitingBytes;
  private long bytesPerRow;
  private boolean waitsForQuota;
  private long lookedAt;
  private boolean working;
  private CompletableFuture<?> blocked = NOT_BLOCKED;
  private CompletableFuture<?> nextRaise = NOT_BLOCKED;

  /**
   * @param drivers how many of the task's run this node, and so share its memory and its quota
   */
  CallOperator(
      OperatorContext context,
      ModelCall node,
      ClientDemand demand,
      GateFailures.@Nullable Listener gate,
      Intake.Factory intakes,
      CallEnvironment environment,
      int drivers) {
    this.gate = gate;
    this.node = node;
    this.demand = demand;
    settings = context.statement().models();
    counters = environment.counters();
    started =
        (node.input().firstCall().isEmpty() ? counters.startedRows() : new RowCount()).newMeter();
    boolean filters = node.steps().stream().anyMatch(step -> step.keep() != null);
    boolean ahead = node.pace() == Pace.AHEAD;
    limitWindow =
        new LimitWindow(node.keepOrder(), !ahead, filters || ahead ? environment.slack() : 0);
    memory = context.memory();
    maxBytes =
        Math.max(
            MINIMUM_BYTES, (long) (context.task().memory().poolBytes() * MAX_POOL_SHARE / drivers));
    route = new CompiledSteps(node, context.statement(), environment.proxies());
    errors =
        new ErrorPolicy(
            route, counters, settings.failuresBecomeNull(), !node.keepOrder() && gate == null);
    ready = route.ready();
    ready.whenComplete((_, _) -> inbox.wake());
    trialRows =
        route.order().hasChoice() ? (long) TRIAL_SUB_BATCHES * settings.subBatch() : Limit.ALL;
    intake = intakes.create(route, context.task());
    exit = node.keepOrder() ? new Exit.InOrder(node) : new Exit.AsAnswered(node);
    caller = environment.callers().get();
    spool = new Spool(context.task().spillDirectory());
    disk = context.task().memory().newDiskBuffer(context.task().spillDirectory());
    backlogs =
        new Backlogs(
            node,
            caller,
            environment.tasks() * drivers,
            settings.subBatch(),
            context.statement().workload().job());
    asker =
        new Asker(
            caller,
            backlogs,
            route,
            inbox,
            spool,
            disk,
            settings.showRows() && settings.errorPolicy() == ModelSettings.ErrorPolicy.ERROR);
  }

  @Override
  public boolean needsInput() {
    inbox.check();
    return intake.needsInput();
  }

  @Override
  public void addInput(Page page) {
    intake.add(page);
    counters.received(page.getPositionCount());
  }

  @Override
  public void finish() {
    inputEnded = true;
    intake.finish();
  }

  @Override
  public @Nullable Page getOutput() {
    inbox.check();
    if (nextRaise.isDone()) {
      nextRaise = demand.nextRaise();
      nextRaise.thenRun(inbox::wake);
    }
    blocked = inbox.ready();
    long now = System.nanoTime();
    backlogs.update(now);
    noteWaitForQuota(backlogs.waitForQuota() && waitingBytes < maxBytes / HEADROOM);
    if (wantedRows() == Limit.ALL) {
      limitWindow = null;
      asker.stopHedging();
    } else if (limitWindow != null) {
      limitWindow.stragglers(now).forEach(asker::hedge);
      // A longer gap is the reader's doing.
      counters.waitedForSlack(
          limitWindow.slackBinds() ? Math.min(now - lookedAt, LONGEST_TURN_NANOS) : 0);
    }
    lookedAt = now;
    long allowed = wantedRows() - outputRows;
    Page page = allowed > 0 ? exit.take(allowed) : null;
    outputRows += page == null ? 0 : page.getPositionCount();
    working = page == null && (judgeAnswered() | chooseRows() | startRows());
    memory.forceResize(heldBytes());
    if (hasAskedAll()) {
      inbox.noteAllAsked();
    }
    boolean mayAsk = !intake.isEmpty() || backlogs.haveParked() || limitWindow != null;
    boolean choosing = !intake.isEmpty() && intake.ready() == 0 && lacksRows();
    if (choosing || (waitingRows > 0 && (mayAsk || waitsForQuota))) {
      inbox.wakeSoon();
    }
    return page;
  }

  /** Whether every row has started, and no answer can lead to another call or spare one. */
  private boolean hasAskedAll() {
    return (startedRows >= node.limit() || (inputEnded && intake.isEmpty()))
        && gate == null
        && node.steps().size() == 1
        && node.steps().getFirst().keep() == null;
  }

  private void noteWaitForQuota(boolean waits) {
    if (waits != waitsForQuota) {
      waitsForQuota = waits;
      counters.waitsForQuota(waits);
    }
  }

  @Override
  public long pace(long lackingRows) {
    if (node.pace() != Pace.NONE) {
      demand.raiseTo(LongMath.saturatedAdd(outputRows, lackingRows));
    }
    return Math.max(0, wantedRows() - (startedRows - droppedRows));
  }

  @Override
  public @Nullable PendingFailure failedRow() {
    return exit.failedRow();
  }

  @Override
  public @Nullable PendingFailure endGroupsBefore(PendingFailure next) {
    return waitingRows > 0 || !exit.isEmpty() ? null : next.projected(node.outputs());
  }

  private long wantedRows() {
    return Math.min(node.limit(), demand.rows());
  }

  private long startedBytes() {
    return waitingBytes + caller.heldBytes() + backlogs.parkedBytes() + exit.bytes();
  }

  private long heldBytes() {
    return startedBytes() + intake.bytes();
  }

  private boolean lacksRows() {
    return startedRows - waitingRows - droppedRows < wantedRows();
  }

  private boolean chooseRows() {
    long now = System.nanoTime();
    return limitWindow != null && lacksRows() && intake.work(limitWindow.awaited(now), now);
  }

  private boolean startRows() {
    int admitted = intake.ready() > 0 && ready.isDone() ? admit() : 0;
    if (admitted == 0) {
      return false;
    }
    Page taken = intake.take(admitted);
    int count = taken.getPositionCount();
    List<WaitingRow> rows = route.earlierKeys(taken).mapToObj(WaitingRow::new).toList();
    intake.started(rows);
    rows.forEach(exit::enter);
    if (limitWindow instanceof LimitWindow limited) {
      long now = System.nanoTime();
      rows.forEach(row -> limited.started(row, now));
    }
    startedRows += count;
    waitingRows += count;
    long before = startedBytes();
    long askedBefore = asker.asked();
    moveOn(NO_STEPS, route.widen(taken), rows);
    started.add(count, asker.asked() > askedBefore);
    bytesPerRow = (startedBytes() - before) / count;
    return true;
  }

  /** How many rows may start now. Room for them and their answers is then reserved. */
  private int admit() {
    long credits =
        limitWindow == null ? Limit.ALL : limitWindow.room(wantedRows(), System.nanoTime());
    long wish = Math.min(credits, intake.ready());
    long untried = Math.max(trialRows, 2 * (startedRows - waitingRows)) - waitingRows;
    long room = Math.min(backlogs.room(), untried);
    long rowBytes = Math.max(bytesPerRow, intake.rowBytes() + route.answerBytes());
    int subBatch = settings.subBatch();
    // The first sub-batch shows how large the arguments are.
    long most = startedRows == 0 ? subBatch : Math.clamp(PAGE_BYTES / rowBytes, 1, PAGE_ROWS);
    long count = Math.min(Math.min(wish, most), room >= wish ? room : room - room % subBatch);
    long held = heldBytes();
    for (; count > 0; count /= 2) {
      long needed = held + count * rowBytes;
      // An operator that holds no row always takes one, or a large text would never be asked about.
      boolean withinMinimum = startedBytes() + count * rowBytes <= MINIMUM_BYTES;
      if (withinMinimum
          || (count == 1 && waitingRows == 0 && exit.isEmpty())
          || (needed <= maxBytes && !disk.isFull() && memory.tryResize(needed))) {

        return (int) count;
      }
    }
    return 0;
  }

  private boolean judgeAnswered() {
    List<WaitingRow> answered = inbox.take(PAGE_ROWS, PAGE_BYTES);
    if (answered.isEmpty()) {
      return false;
    }
    Map<CompiledSteps.Stop, List<WaitingRow>> byStop = new IdentityHashMap<>();
    for (WaitingRow row : answered) {
      byStop.computeIfAbsent(requireNonNull(row.stop), _ -> new ArrayList<>()).add(row);
    }
    byStop.forEach(
        (stop, all) -> {
          errors.apply(stop, all);
          List<WaitingRow> rows =
              gateAwaitsFailedRows()
                  ? all
                  : all.stream().filter(row -> row.failure == null).toList();
          if (!rows.isEmpty()) {
            judge(stop, route.rebuild(stop, rows), rows);
          }
          if (rows.size() < all.size()) {
            setAside(stop, all.stream().filter(row -> row.failure != null).toList());
          }
        });
    return true;
  }

  private boolean gateAwaitsFailedRows() {
    return gate != null && node.input() instanceof GroupGate;
  }

  /** A trial ends with its failure, so its row reaches no later call. */
  private void setAside(CompiledSteps.Stop stop, List<WaitingRow> failed) {
    if (gate != null) {
      passFailures(gate, route.rebuild(stop, failed), failed);
      decide(failed, WaitingRow.Fate.DROPPED);
    } else if (node.pace() != Pace.NONE) {
      exit.fail(route.rebuild(stop, failed), failed);
    }
  }

  private void judge(CompiledSteps.Stop stop, Page wide, List<WaitingRow> rows) {
    if (gate != null) {
      passFailures(gate, wide, rows);
    }
    if (stop.keep() == null) {
      leave(stop, wide, rows);
      return;
    }
    int[] kept = stop.keep().select(wide).positions();
    List<WaitingRow> dropped = new ArrayList<>(rows.size() - kept.length);
    for (int position = 0, next = 0; position < rows.size(); position++) {
      if (next < kept.length && kept[next] == position) {
        next++;
      } else {
        dropped.add(rows.get(position));
      }
    }
    route.order().judged(stop.step(), rows.size(), dropped.size());
    droppedRows += dropped.size();
    decide(dropped, WaitingRow.Fate.DROPPED);
    if (kept.length > 0) {
      leave(
          stop,
          wide.copyPositions(kept, 0, kept.length),
          Arrays.stream(kept).mapToObj(rows::get).toList());
    }
  }

  /**
   * The rows go on with NULL answers, since the gate waits for each. Its last column is their
   * group.
   */
  private void passFailures(GateFailures.Listener listener, Page wide, List<WaitingRow> rows) {
    Block groups = wide.getBlock(node.input().types().size() - 1);
    for (int position = 0; position < rows.size(); position++) {
      if (rows.get(position).failure instanceof SqlException failure) {
        listener.failed(BigintType.BIGINT.getLong(groups, position), failure);
      }
    }
  }

  /** Moves rows on from a stop, in such numbers that their next arguments fit. */
  private void leave(CompiledSteps.Stop stop, Page wide, List<WaitingRow> rows) {
    boolean isLast = stop.done().cardinality() == node.steps().size();
    for (int from = 0; from < rows.size(); ) {
      int left = rows.size() - from;
      int count = isLast ? left : route.fittingRows(wide.getRegion(from, left));
      moveOn(stop.done(), wide.getRegion(from, count), rows.subList(from, from + count));
      from += count;
    }
  }

  private void moveOn(BitSet done, Page wide, List<WaitingRow> rows) {
    CompiledSteps.Stop stop = route.next(done);
    if (stop == null) {
      decide(rows, WaitingRow.Fate.KEPT);
      exit.keep(wide, rows);
    } else {
      long askedBefore = asker.asked();
      Asker.Asked asked = asker.ask(stop, wide, rows, waitingBytes > SPOOL_BEYOND_BYTES);
      waitingBytes += asked.growth();
      counters.askedFor(asker.asked() - askedBefore);
      List<WaitingRow> complete = asked.complete();
      if (!complete.isEmpty()) {
        errors.apply(stop, complete);
        judge(stop, route.rebuild(stop, complete, wide, asked.positions().toArray()), complete);
      }
    }
  }

  private void decide(List<WaitingRow> rows, WaitingRow.Fate fate) {
    long now = System.nanoTime();
    disk.add(-rows.stream().mapToLong(row -> row.diskBytes).sum());
    for (WaitingRow row : rows) {
      waitingBytes -= row.bytes;
      row.decide(fate);
      intake.decided(row);
      if (limitWindow != null) {
        limitWindow.decided(row, now);
      }
    }
    waitingRows -= rows.size();
    counters.decided(rows.size(), fate);
  }

  @Override
  public boolean isWorking() {
    return working;
  }

  @Override
  public CompletableFuture<?> blocked() {
    return blocked;
  }

  @Override
  public boolean isFinished() {
    return outputRows == node.limit()
        || (inputEnded && intake.isEmpty() && waitingRows == 0 && exit.isEmpty());
  }

  @Override
  public void close() {
    noteWaitForQuota(false);
    intake.close();
    caller.close();
    spool.close();
    disk.close();
  }
}
