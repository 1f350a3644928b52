package dev.lanternfish.engine.audit;

import com.google.common.io.Files;
import com.google.common.primitives.Longs;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.engine.audit.AuditRecord.Field;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.Sealed;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Small files that hold the records which must outlive their coordinator, until the table has them.
 * Only one process writes each file, so keeping a record holds up nobody's commit. Records that
 * arrive together share a write. Thread-safe.
 */
final class KeptRecords {
  private static final Logger LOG = LoggerFactory.getLogger(KeptRecords.class);
  private static final String FOLDER = "audit/";

  /**
   * With one, a record would usually wait for the write that is under way, and then for its own.
   */
  private static final int MAX_WRITES = 4;

  /** A write repeats its file's unsaved records, so a file with this many takes no more. */
  private static final int FULL = 32;

  /**
   * @param position in its writer's queue, by which the {@link RecordBook} knows if it is saved
   * @param standIn the id of the {@link PendingRecord.StandIn} that this is, or 0 for a real record
   */
  record Kept(long writer, long id, long position, long standIn, Map<Field, Object> values) {
    boolean isStandIn() {
      return standIn != 0;
    }
  }

  record KeptFile(String key, long writer) {}

  private record Content(List<Kept> records) {}

  /** One of this process's files. Names are reused, since a versioned bucket remembers each one. */
  private static final class Slot {
    final String key;
    Set<PendingRecord> records = Set.of();
    boolean busy;

    Slot(String key) {
      this.key = key;
    }

    Stream<PendingRecord> unsaved() {
      return records.stream().filter(each -> !each.isSettled());
    }
  }

  private final ObjectStore store;
  private final long self;
  private final List<Slot> slots = new ArrayList<>();
  private final Set<PendingRecord> waiting = new HashSet<>();
  private CompletableFuture<@Nullable Void> nextWrite = new CompletableFuture<>();
  private int writers;

  KeptRecords(ObjectStore store, long self) {
    this.store = store;
    this.self = self;
  }

  /** Completes once a file has the record or, if that is not yet queued, its stand-in. */
  synchronized CompletableFuture<@Nullable Void> add(PendingRecord record) {
    waiting.add(record);
    if (writers < MAX_WRITES) {
      writers++;
      Thread.startVirtualThread(this::writeWaiting);
    }
    return nextWrite.copy();
  }

  private void writeWaiting() {
    while (true) {
      Slot slot;
      CompletableFuture<@Nullable Void> written;
      synchronized (this) {
        if (waiting.isEmpty()) {
          writers--;
          return;
        }
        slot = take(each -> each.unsaved().count() < FULL).orElseGet(this::takeNew);
        slot.records = Stream.concat(slot.unsaved(), waiting.stream()).collect(Collectors.toSet());
        waiting.clear();
        written = nextWrite;
        nextWrite = new CompletableFuture<>();
      }
      try {
        List<Kept> records = slot.unsaved().flatMap(each -> each.asKept(self).stream()).toList();
        store.replace(slot.key, Sealed.write(new Content(records)));
        release(slot);
        written.complete(null);
      } catch (RuntimeException | Error e) {
        release(slot);
        written.completeExceptionally(e);
      }
    }
  }

  /** Deletes this process's files whose records have all been saved. */
  void trim() {
    while (take(each -> !each.records.isEmpty() && each.unsaved().findAny().isEmpty()).orElse(null)
        instanceof Slot slot) {
      try {
        store.delete(slot.key);
        slot.records = Set.of();
        release(slot);
      } catch (SqlException e) {
        // The slot is never released, since the delete may yet arrive and remove newer records.
        LOG.warn("Could not delete {}: {}", store.uri(slot.key), e.getMessage());
        return;
      }
    }
  }

  private synchronized Optional<Slot> take(Predicate<Slot> suitable) {
    Optional<Slot> slot = slots.stream().filter(each -> !each.busy).filter(suitable).findFirst();
    slot.ifPresent(found -> found.busy = true);
    return slot;
  }

  private synchronized Slot takeNew() {
    var slot = new Slot(FOLDER + self + "." + slots.size());
    slot.busy = true;
    slots.add(slot);
    return slot;
  }

  private synchronized void release(Slot slot) {
    slot.busy = false;
  }

  List<KeptFile> filesOf(LongPredicate processes) {
    List<KeptFile> files = new ArrayList<>();
    for (ObjectStore.Listed file : store.list(FOLDER)) {
      if (Longs.tryParse(Files.getNameWithoutExtension(file.key())) instanceof Long writer
          && processes.test(writer)) {
        files.add(new KeptFile(file.key(), writer));
      }
    }
    return files;
  }

  /** A damaged file must not stop the saving of other records. */
  List<Kept> read(KeptFile file) {
    try {
      return store
          .get(file.key())
          .map(bytes -> Sealed.read(bytes, Content.class, store.uri(file.key())).records())
          .orElse(List.of());
    } catch (SqlException e) {
      if (e.state() != SqlState.DATA_CORRUPTED) {
        throw e;
      }
      LOG.warn("The last audit records of a coordinator are lost: {}", e.getMessage());
      return List.of();
    }
  }

  void delete(KeptFile file) {
    store.delete(file.key());
  }
}
