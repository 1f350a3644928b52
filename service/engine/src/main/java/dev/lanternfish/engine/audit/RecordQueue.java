package dev.lanternfish.engine.audit;

import com.google.common.base.Stopwatch;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The records that a coordinator has yet to save, oldest first. Thread-safe. */
final class RecordQueue {
  private static final long MAX_BYTES = 32 << 20;

  /** Every commit copies the catalog's keys, so it should not hold many records for long. */
  private static final int MANY_IN_COMMITS = 1000;

  /** A save that takes longer shows that the store is in trouble. */
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private record Entry(PendingRecord record, long bytes, boolean inCommit) {}

  /**
   * @param unqueued the ids of the records that have a stand-in, and will be queued after these
   */
  record Contents(List<PendingRecord> records, Set<Long> unqueued) {}

  private final Set<Long> unqueued = new HashSet<>();
  private final List<Entry> entries = new ArrayList<>();
  private long lastPosition;
  private long bytes;
  private int inCommits;
  private @Nullable Stopwatch saving;
  private boolean failed;

  /** Drops the record if the queue is full and the store does not take it. */
  synchronized void add(PendingRecord pending, AuditRecord record) {
    boolean hasStandIn = unqueued.remove(pending.id());
    if (isFull() && !pending.isInCommit() && !hasStandIn) {
      pending.settle();
      Metrics.counter("lanternfish.audit.dropped").increment();
      return;
    }
    pending.queue(record, ++lastPosition);
    var entry = new Entry(pending, record.bytes(), pending.isInCommit());
    entries.add(entry);
    count(entry, 1);
  }

  /** Gives a record a stand-in and promises it a place, unless the queue is full. */
  synchronized boolean reserve(PendingRecord pending, long standInId, AuditRecord standIn) {
    if (isFull()) {
      return false;
    }
    if (!pending.isQueued() && !pending.isSettled()) {
      pending.setStandIn(new PendingRecord.StandIn(standInId, lastPosition + 1, standIn));
      unqueued.add(pending.id());
    }
    return true;
  }

  private boolean isFull() {
    return bytes > (isStuck() ? MAX_BYTES : 2 * MAX_BYTES);
  }

  /** Whether it should be saved before its usual time. */
  synchronized boolean isHeavy() {
    return !failed && (bytes >= MAX_BYTES / 4 || inCommits >= MANY_IN_COMMITS);
  }

  /** Whether statements should wait for the save that is under way. */
  synchronized boolean isOverfull() {
    return bytes >= MAX_BYTES / 2 && !isStuck();
  }

  /**
   * Hands over all that is queued, and removes it unless the saver throws. One thread at a time.
   */
  void saveWith(Consumer<Contents> saver) {
    Contents contents;
    synchronized (this) {
      if (entries.isEmpty()) {
        return;
      }
      contents = new Contents(entries.stream().map(Entry::record).toList(), Set.copyOf(unqueued));
      saving = Stopwatch.createStarted();
    }
    int saved = 0;
    try {
      saver.accept(contents);
      saved = contents.records().size();
    } finally {
      finishSave(saved);
    }
  }

  private synchronized void finishSave(int saved) {
    saving = null;
    failed = saved == 0;
    for (Entry entry : entries.subList(0, saved)) {
      entry.record().settle();
      count(entry, -1);
    }
    entries.subList(0, saved).clear();
  }

  private boolean isStuck() {
    return failed || (saving != null && saving.elapsed().compareTo(PATIENCE) > 0);
  }

  private void count(Entry entry, int sign) {
    bytes += sign * entry.bytes();
    inCommits += entry.inCommit() ? sign : 0;
  }
}
