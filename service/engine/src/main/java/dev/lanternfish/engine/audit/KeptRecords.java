package dev.lanternfish.engine.audit;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.engine.audit.AuditRecord.Field;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Small files that hold the records which must outlive their coordinator, until the table has them.
 * Only one process writes each file, so keeping a record holds up nobody's commit. Records that
 * arrive together share a write. No name is used twice, so a late or broken request harms no other
 * record. Thread-safe.
 */
final class KeptRecords {
  private static final Logger LOG = LoggerFactory.getLogger(KeptRecords.class);

  /**
   * With one, a record would usually wait for the write that is under way, and then for its own.
   */
  private static final int MAX_WRITES = 4;

  private static final Duration LINGER = Duration.ofMillis(150);

  /**
   * @param position in its writer's queue, by which the {@link RecordBook} knows if it is saved
   * @param standIn the id of the {@link PendingRecord.StandIn} that this is, or 0 for a real record
   */
  record Kept(long writer, long id, long position, long standIn, Map<Field, Object> values) {
    boolean isStandIn() {
      return standIn != 0;
    }
  }

  private final KeptFiles files;
  private final long self;

  /** The files that this process has written, or tried to, and not yet deleted. */
  private final Map<String, List<PendingRecord>> written = new ConcurrentHashMap<>();

  private final Set<PendingRecord> waiting = new HashSet<>();
  private CompletableFuture<@Nullable Void> nextWrite = new CompletableFuture<>();
  private boolean isDue;
  private long lastWriteNanos = System.nanoTime() - LINGER.toNanos();
  private int writers;

  private long nextNumber;

  KeptRecords(KeptFiles files, long self) {
    this.files = files;
    this.self = self;
  }

  /** Completes once a file has the record or, if that is not yet queued, its stand-in. */
  synchronized CompletableFuture<@Nullable Void> add(PendingRecord record) {
    waiting.add(record);
    isDue = true;
    startWriter();
    return nextWrite.copy();
  }

  /** The same for a record that nobody awaits yet. While writes are frequent, it joins the next. */
  synchronized CompletableFuture<@Nullable Void> addUnhurried(PendingRecord record) {
    if (System.nanoTime() - lastWriteNanos > LINGER.toNanos()) {
      return add(record);
    }
    if (waiting.isEmpty()) {
      long number = nextNumber;
      CompletableFuture.delayedExecutor(LINGER.toNanos(), NANOSECONDS, Runnable::run)
          .execute(() -> endLinger(number));
    }
    waiting.add(record);
    return nextWrite.copy();
  }

  private synchronized void endLinger(long number) {
    if (number == nextNumber) {
      isDue = true;
      startWriter();
    }
  }

  private void startWriter() {
    if (writers < MAX_WRITES) {
      writers++;
      Thread.startVirtualThread(this::writeWaiting);
    }
  }

  private void writeWaiting() {
    while (true) {
      String key;
      List<PendingRecord> records;
      CompletableFuture<@Nullable Void> write;
      synchronized (this) {
        if (!isDue) {
          writers--;
          return;
        }
        isDue = false;
        lastWriteNanos = System.nanoTime();
        key = KeptFiles.key(self, nextNumber++);
        records = List.copyOf(waiting);
        waiting.clear();
        write = nextWrite;
        nextWrite = new CompletableFuture<>();
      }
      try {
        files.write(key, records.stream().flatMap(each -> each.asKept(self).stream()).toList());
        written.put(key, records);
        write.complete(null);
      } catch (RuntimeException | Error e) {
        written.put(key, records);
        write.completeExceptionally(e);
      }
    }
  }

  /** Deletes this process's files whose records have all been saved. */
  void trim() {
    List<String> saved =
        written.entrySet().stream()
            .filter(file -> file.getValue().stream().allMatch(PendingRecord::isSettled))
            .map(Map.Entry::getKey)
            .toList();
    try {
      files.delete(saved);
      saved.forEach(written::remove);
    } catch (SqlException e) {
      LOG.warn("Some files of saved audit records will be deleted later: {}", e.getMessage());
    }
  }
}
