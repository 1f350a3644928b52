package dev.lanternfish.engine.audit;

import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A record from the start of its statement until it is in the table of records. Thread-safe. */
public final class PendingRecord {
  /**
   * What is saved in place of a record if its coordinator is lost before it is queued. It has an id
   * of its own, so a coordinator that was only taken for lost still saves the real record.
   *
   * @param position the next free one of the queue, when it was made
   */
  record StandIn(long id, long position, AuditRecord content) {}

  private final long id;
  private volatile @Nullable StandIn standIn;
  private volatile @Nullable Supplier<AuditRecord> content;
  private volatile long position = Long.MAX_VALUE;
  private volatile boolean inCommit;
  private volatile boolean drafted;

  PendingRecord(long id, Supplier<AuditRecord> ifCommitted) {
    this.id = id;
    this.content = ifCommitted;
  }

  /** Whether it needs no more care, since it was saved or dropped. */
  boolean isSettled() {
    return content == null;
  }

  /** Unique in this process. */
  long id() {
    return id;
  }

  /** Its place among all the records that this process has queued, or past them all until then. */
  long position() {
    return position;
  }

  /** Empty once it is settled. */
  Optional<AuditRecord> content() {
    return Optional.ofNullable(content).map(Supplier::get);
  }

  /** Whether it has joined its statement's commit, which may have succeeded. */
  public boolean isInCommit() {
    return inCommit;
  }

  boolean isQueued() {
    return position != Long.MAX_VALUE;
  }

  Optional<StandIn> standIn() {
    return Optional.ofNullable(standIn);
  }

  void setStandIn(StandIn latest) {
    standIn = latest;
  }

  /** Itself once it is queued, and until then its stand-in. */
  Optional<KeptRecords.Kept> asKept(long writer) {
    return isQueued()
        ? content().map(record -> new KeptRecords.Kept(writer, id, position, 0, record.values()))
        : standIn()
            .map(
                other ->
                    new KeptRecords.Kept(
                        writer, id, other.position(), other.id(), other.content().values()));
  }

  void setIfCommitted(AuditRecord record) {
    content = () -> record;
  }

  /** Roughly the heap that it takes. */
  public long bytes() {
    return content().map(AuditRecord::bytes).orElse(0L);
  }

  boolean mayHaveCopy() {
    return inCommit || drafted;
  }

  void noteDraft() {
    drafted = true;
  }

  void joinCommit() {
    inCommit = true;
  }

  void queue(AuditRecord last, long place) {
    content = () -> last;
    position = place;
  }

  void settle() {
    content = null;
    standIn = null;
  }
}
