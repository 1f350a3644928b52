package dev.lanternfish.engine.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Edit;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.tables.ConflictException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RecordBookTest {
  private final Catalog catalog = new Catalog(new InMemoryStore());
  private final RecordBook book = new RecordBook(7);
  private final AuditRecord first = new AuditRecord(AuditRecord.Event.STATEMENT, "ana", 1);
  private final AuditRecord second = new AuditRecord(AuditRecord.Event.STATEMENT, "bo", 2);

  @Test
  void aBatchWhoseCommitLostItsReplyIsNotSavedAgain() {
    PendingRecord unanswered = queued(first, 1);
    catalog.commit(book.ofQueue(seen(), queueOf(unanswered)).edit()::changeOf);
    assertThat(book.ofQueue(seen(), queueOf(unanswered, queued(second, 2))).records())
        .containsExactly(second);
  }

  @Test
  void onlyOneOfTwoCoordinatorsSavesTheSameRecord() {
    PendingRecord committed = queued(first, 1);
    catalog.commit(book.keep(Map.of(committed, first))::changeOf);
    RecordBook.Append own = book.ofQueue(seen(), queueOf(committed));
    RecordBook.Append adopted = RecordBook.ofOthers(seen(), _ -> true, Set.of(), List.of());
    assertThat(adopted.records())
        .singleElement()
        .extracting(AuditRecord::row)
        .isEqualTo(first.row());

    catalog.commit(adopted.edit()::changeOf);
    assertThatThrownBy(() -> catalog.commit(own.edit()::changeOf))
        .isInstanceOf(ConflictException.class);
    assertThat(book.ofQueue(seen(), queueOf(committed)).records()).isEmpty();
  }

  @Test
  void aDraftIsSavedByOthersOnlyAfterItsRunAndNeverBesideTheRealRecord() {
    var pending = new PendingRecord(1, () -> first);
    Edit draft = latest -> book.keepDraft(latest, pending, second, "run");
    catalog.commit(draft::changeOf);
    assertThat(RecordBook.ofOthers(seen(), _ -> true, Set.of("run"), List.of()).records())
        .isEmpty();
    assertThat(RecordBook.ofOthers(seen(), _ -> true, Set.of(), List.of()).records()).hasSize(1);

    pending.queue(first, 1);
    catalog.commit(book.ofQueue(seen(), queueOf(pending)).edit()::changeOf);
    catalog.commit(draft::changeOf);

    assertThat(RecordBook.ofOthers(seen(), _ -> true, Set.of(), List.of()).records()).isEmpty();
  }

  @Test
  void aRunThatWasTakenForLostAddsTheCallsThatItsDraftLacked() {
    var run = new PendingRecord(1, () -> first);
    Edit draft =
        latest -> book.keepDraft(latest, run, second.with(AuditRecord.Field.CALLS, 3L), "run");
    catalog.commit(draft::changeOf);
    catalog.commit(RecordBook.ofOthers(seen(), _ -> true, Set.of(), List.of()).edit()::changeOf);

    run.queue(first.with(AuditRecord.Field.CALLS, 10L), 1);
    RecordBook.Append rest = book.ofQueue(seen(), queueOf(run));
    catalog.commit(rest.edit()::changeOf);

    assertThat(rest.records())
        .extracting(record -> record.values().get(AuditRecord.Field.CALLS))
        .containsExactly(7L);
    assertThat(book.ofQueue(seen(), queueOf(run)).records()).isEmpty();
  }

  @Test
  void aStandInIsSavedOnlyWhileTheTableLacksItsRecord() {
    var reading = new PendingRecord(5, () -> first);
    reading.setStandIn(new PendingRecord.StandIn(6, 1, first));
    List<KeptRecords.Kept> file = List.of(reading.asKept(7).orElseThrow());

    var others = new RecordQueue.Contents(List.of(queued(second, 1)), Set.of(5L));
    catalog.commit(book.ofQueue(seen(), others).edit()::changeOf);
    assertThat(RecordBook.unsaved(seen(), file)).hasSize(1);

    reading.queue(first, 2);
    catalog.commit(book.ofQueue(seen(), queueOf(reading)).edit()::changeOf);
    assertThat(RecordBook.unsaved(seen(), file)).isEmpty();
  }

  @Test
  void aCoordinatorThatWasTakenForLostSavesItsRecordAndNoCostTwice() {
    var write = new PendingRecord(5, () -> first);
    first.with(AuditRecord.Field.COST, 2.5).with(AuditRecord.Field.CALLS, 3L);
    write.setStandIn(new PendingRecord.StandIn(6, 1, first));
    List<KeptRecords.Kept> file = List.of(write.asKept(7).orElseThrow());
    catalog.commit(RecordBook.ofOthers(seen(), _ -> true, Set.of(), file).edit()::changeOf);
    assertThat(RecordBook.unsaved(seen(), file)).isEmpty();

    write.queue(first, 1);
    assertThat(book.ofQueue(seen(), queueOf(write)).records().getFirst().values())
        .containsEntry(AuditRecord.Field.COST, 0.0)
        .containsEntry(AuditRecord.Field.CALLS, 0L);
  }

  private static RecordQueue.Contents queueOf(PendingRecord... records) {
    return new RecordQueue.Contents(List.of(records), Set.of());
  }

  private CatalogView seen() {
    return new CatalogView(catalog.snapshot());
  }

  private static PendingRecord queued(AuditRecord record, long position) {
    var pending = new PendingRecord(position, () -> record);
    pending.queue(record, position);
    return pending;
  }
}
