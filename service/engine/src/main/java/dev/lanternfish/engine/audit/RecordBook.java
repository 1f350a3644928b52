package dev.lanternfish.engine.audit;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Edit;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.engine.audit.AuditRecord.Field;
import dev.lanternfish.engine.audit.KeptRecords.Kept;
import dev.lanternfish.store.catalog.Change;
import dev.lanternfish.tables.ConflictException;
import java.time.Instant;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the catalog knows of each coordinator process's records: copies of those that joined a
 * commit and are not yet in the table, and how far the table has the process's queue. Each append
 * to the table updates both in its own commit, so no record is appended twice, whoever appends it.
 */
final class RecordBook {
  /**
   * @param run the job's run whose record this is only if that ends unrecorded; null in a commit's
   */
  private record Copy(long writer, long id, Map<Field, Object> values, @Nullable String run) {
    String key() {
      return RecordBook.key(writer, id);
    }
  }

  /**
   * @param saved the last position of its queue that is in the table
   * @param adopted the ids of later records, and of stand-ins, that another coordinator has
   *     appended
   * @param unqueued the ids of the records that had only a stand-in when the queue was last saved
   * @param drafted the usage in those adopted records that were only drafts, by id
   */
  private record Writer(
      long id,
      long saved,
      Set<Long> adopted,
      @JsonSetter(nulls = Nulls.AS_EMPTY) Set<Long> unqueued,
      @JsonSetter(nulls = Nulls.AS_EMPTY) Map<Long, Map<Field, Object>> drafted,
      Instant changed) {
    /** What the table still lacks of a queued record. */
    Optional<AuditRecord> toSave(PendingRecord pending) {
      if (!hasSaved(pending)) {
        return pending.content().map(record -> unsavedPart(pending, record));
      }
      return Optional.ofNullable(drafted.get(pending.id()))
          .flatMap(draft -> pending.content().map(all -> all.minusUsageOf(new AuditRecord(draft))))
          .filter(rest -> rest.values().get(Field.CALLS) instanceof Long calls && calls > 0);
    }

    boolean hasSaved(PendingRecord record) {
      return hasSaved(record.id(), record.position());
    }

    /** A file can still hold a stand-in after the real record has been saved. */
    boolean hasSaved(Kept kept) {
      if (!kept.isStandIn()) {
        return hasSaved(kept.id(), kept.position());
      }
      return adopted.contains(kept.standIn())
          || hasSaved(kept.id(), unqueued.contains(kept.id()) ? Long.MAX_VALUE : kept.position());
    }

    /** The record, less the usage that the table has from its stand-in. */
    AuditRecord unsavedPart(PendingRecord pending, AuditRecord record) {
      return pending
          .standIn()
          .filter(standIn -> adopted.contains(standIn.id()))
          .map(standIn -> record.minusUsageOf(standIn.content()))
          .orElse(record);
    }

    private boolean hasSaved(long record, long position) {
      return position <= saved || adopted.contains(record);
    }
  }

  /** Records to append, and the edit that must commit with them. */
  record Append(List<AuditRecord> records, Edit edit) {}

  private static final Keyspace<Copy> COPIES = Keyspace.of(Change.UNCOUNTED + "record", Copy.class);
  private static final Keyspace<Writer> WRITERS =
      Keyspace.of(Change.UNCOUNTED + "record-writer", Writer.class);

  private final long self;

  RecordBook(long self) {
    this.self = self;
  }

  /** Puts copies of the records in a commit, unless the table has them by then. */
  Edit keep(Map<PendingRecord, AuditRecord> records) {
    return catalog -> {
      Writer writer = writer(catalog, self);
      records.forEach(
          (pending, record) -> {
            if (!writer.hasSaved(pending)) {
              pending.joinCommit();
              var copy =
                  new Copy(self, pending.id(), writer.unsavedPart(pending, record).values(), null);
              catalog.put(COPIES, copy.key(), copy);
            }
          });
    };
  }

  /** Puts or renews a copy that others may save once the run and this process are both gone. */
  void keepDraft(CatalogView catalog, PendingRecord pending, AuditRecord record, String run) {
    if (!writer(catalog, self).hasSaved(pending)) {
      pending.noteDraft();
      var copy = new Copy(self, pending.id(), record.values(), run);
      catalog.put(COPIES, copy.key(), copy);
    }
  }

  /** The start of this process's queue, less what an earlier try or another coordinator saved. */
  Append ofQueue(CatalogView seen, RecordQueue.Contents queue) {
    List<PendingRecord> records = queue.records();
    Writer before = writer(seen, self);
    Set<Long> ids = new HashSet<>();
    for (PendingRecord each : records) {
      ids.add(each.id());
      each.standIn().ifPresent(standIn -> ids.add(standIn.id()));
    }
    return new Append(
        records.stream().flatMap(each -> before.toSave(each).stream()).toList(),
        catalog -> {
          requireUnchanged(catalog, before);
          catalog.removeAll(
              COPIES,
              records.stream()
                  .filter(PendingRecord::mayHaveCopy)
                  .map(each -> key(self, each.id()))
                  .toList());
          put(
              catalog,
              self,
              records.getLast().position(),
              Sets.difference(before.adopted(), ids),
              queue.unqueued(),
              Maps.filterKeys(before.drafted(), id -> !ids.contains(id)));
        });
  }

  static boolean hasCopies(CatalogView catalog, LongPredicate writers, Set<String> liveRuns) {
    return !copies(catalog, writers, liveRuns).isEmpty();
  }

  static List<Kept> unsaved(CatalogView catalog, List<Kept> kept) {
    return kept.stream().filter(each -> !writer(catalog, each.writer()).hasSaved(each)).toList();
  }

  /** The copies of other processes. It does no harm if one of those is still alive. */
  static Append ofOthers(
      CatalogView seen, LongPredicate writers, Set<String> liveRuns, List<Kept> kept) {
    List<Copy> inCatalog = copies(seen, writers, liveRuns);
    List<Kept> unsaved = unsaved(seen, kept);
    // A kept record comes first, since it was made when its statement had ended.
    Map<String, Copy> byKey = new LinkedHashMap<>();
    Stream.concat(
            unsaved.stream()
                .filter(each -> !each.isStandIn())
                .map(each -> new Copy(each.writer(), each.id(), each.values(), null)),
            inCatalog.stream())
        .forEach(copy -> byKey.putIfAbsent(copy.key(), copy));
    List<String> real = List.copyOf(byKey.keySet());
    unsaved.stream()
        .filter(Kept::isStandIn)
        .sorted(Comparator.comparingLong(Kept::standIn).reversed())
        .forEach(
            each ->
                byKey.putIfAbsent(
                    key(each.writer(), each.id()),
                    new Copy(each.writer(), each.standIn(), each.values(), null)));
    Collection<Copy> copies = byKey.values();
    Map<Writer, Set<Long>> ids = new HashMap<>();
    copies.forEach(
        copy ->
            ids.computeIfAbsent(writer(seen, copy.writer()), _ -> new HashSet<>()).add(copy.id()));
    // Also the stand-ins that a later one has replaced.
    unsaved.stream()
        .filter(Kept::isStandIn)
        .forEach(each -> requireNonNull(ids.get(writer(seen, each.writer()))).add(each.standIn()));
    return new Append(
        copies.stream().map(copy -> new AuditRecord(copy.values())).toList(),
        catalog -> {
          ids.keySet().forEach(before -> requireUnchanged(catalog, before));
          catalog.removeAll(COPIES, real);
          ids.forEach(
              (before, more) ->
                  put(
                      catalog,
                      before.id(),
                      before.saved(),
                      Sets.union(before.adopted(), more),
                      before.unqueued(),
                      withDrafts(before, copies)));
        });
  }

  private static Map<Long, Map<Field, Object>> withDrafts(Writer writer, Collection<Copy> copies) {
    Map<Long, Map<Field, Object>> drafted = new HashMap<>(writer.drafted());
    copies.stream()
        .filter(copy -> copy.writer() == writer.id() && copy.run() != null)
        .forEach(
            copy ->
                drafted.put(
                    copy.id(), Maps.filterKeys(copy.values(), AuditRecord.USAGE::contains)));
    return drafted;
  }

  /** Forgets some processes, unless they have saved records since a time. */
  static void forget(CatalogView catalog, LongPredicate writers, Instant since) {
    catalog.removeAll(
        WRITERS,
        catalog.list(WRITERS).stream()
            .filter(writer -> writers.test(writer.id()) && writer.changed().isBefore(since))
            .map(writer -> name(writer.id()))
            .toList());
  }

  private static List<Copy> copies(
      CatalogView catalog, LongPredicate writers, Set<String> liveRuns) {
    return catalog.list(COPIES).stream()
        .filter(copy -> writers.test(copy.writer()))
        .filter(copy -> copy.run() == null || !liveRuns.contains(copy.run()))
        .toList();
  }

  private static void requireUnchanged(CatalogView catalog, Writer before) {
    if (!writer(catalog, before.id()).equals(before)) {
      throw new ConflictException("another coordinator saved some of the same records");
    }
  }

  private static Writer writer(CatalogView catalog, long id) {
    return catalog
        .get(WRITERS, name(id))
        .orElse(new Writer(id, 0, Set.of(), Set.of(), Map.of(), Instant.EPOCH));
  }

  private static void put(
      CatalogView catalog,
      long writer,
      long saved,
      Set<Long> adopted,
      Set<Long> unqueued,
      Map<Long, Map<Field, Object>> drafted) {
    catalog.put(
        WRITERS,
        name(writer),
        new Writer(writer, saved, adopted, unqueued, drafted, Instant.now()));
  }

  private static String key(long writer, long id) {
    return Keyspace.path(name(writer), Long.toString(id));
  }

  private static String name(long writer) {
    return Long.toHexString(writer);
  }
}
