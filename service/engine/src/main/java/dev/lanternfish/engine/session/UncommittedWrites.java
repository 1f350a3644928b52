package dev.lanternfish.engine.session;

import dev.lanternfish.engine.activity.Origin;
import dev.lanternfish.engine.activity.QueryInfo;
import dev.lanternfish.engine.activity.StatementTracker;
import dev.lanternfish.engine.activity.TrackedStatement;
import dev.lanternfish.engine.audit.PendingRecord;
import dev.lanternfish.pgwire.SessionMemory;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;

/**
 * The writes of an open transaction. Their records wait here for its commit, which carries them, or
 * for a rollback. For one thread.
 */
final class UncommittedWrites {
  /** The most that one commit carries. Earlier writes are recorded as in doubt. */
  private static final long MAX_BYTES = 1 << 20;

  private record Write(
      String id,
      long number,
      PendingRecord record,
      CompletableFuture<QueryInfo.State> outcome,
      AtomicBoolean ended,
      long bytes) {}

  private final StatementTracker tracker;
  private final SessionMemory.Charge charge;

  /** Oldest first. */
  private final Deque<Write> writes = new ArrayDeque<>();

  private BiConsumer<String, QueryInfo.State> listener = (_, _) -> {};
  private long begun;
  private long bytes;

  UncommittedWrites(StatementTracker tracker, SessionMemory.Charge charge) {
    this.tracker = tracker;
    this.charge = charge;
  }

  /** Starts to follow a statement that a rollback would undo. */
  void begin(TrackedStatement tracked, Origin origin) {
    var outcome = new CompletableFuture<QueryInfo.State>();
    PendingRecord record = tracker.beginWrite(tracked, origin, outcome);
    var write =
        new Write(tracked.id(), ++begun, record, outcome, new AtomicBoolean(), record.bytes());
    tracked.whenEnded(() -> write.ended().set(true));
    while (!writes.isEmpty()
        && (bytes + write.bytes() > MAX_BYTES || !charge.trySpare(bytes + write.bytes()))) {
      settle(writes.removeFirst(), QueryInfo.State.IN_DOUBT);
    }
    writes.add(write);
    bytes += write.bytes();
  }

  /** Takes each write's id and outcome. One that runs again has an outcome for each run. */
  void onSettled(BiConsumer<String, QueryInfo.State> action) {
    listener = action;
  }

  List<PendingRecord> records() {
    return writes.stream().map(Write::record).toList();
  }

  /** Counts the writes so far, for {@link #settleAfter}. */
  long mark() {
    return begun;
  }

  void settleAll(QueryInfo.State outcome) {
    settleAfter(0, outcome);
  }

  void settleAfter(long mark, QueryInfo.State outcome) {
    while (!writes.isEmpty() && writes.getLast().number() > mark) {
      settle(writes.removeLast(), outcome);
    }
  }

  /**
   * For a transaction that starts over: its running statement tries again, under the same record.
   */
  void rollBackEnded() {
    for (Iterator<Write> each = writes.iterator(); each.hasNext(); ) {
      Write write = each.next();
      if (write.ended().get()) {
        each.remove();
        settle(write, QueryInfo.State.ROLLED_BACK);
      }
    }
  }

  private void settle(Write write, QueryInfo.State outcome) {
    bytes -= write.bytes();
    charge.shrinkTo(bytes);
    write.outcome().complete(outcome);
    listener.accept(write.id(), outcome);
  }
}
