package dev.lanternfish.engine.audit;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.ClusterSetting;
import dev.lanternfish.catalog.Edit;
import dev.lanternfish.catalog.SqlTransaction;
import dev.lanternfish.catalog.settings.Quantities;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.engine.audit.AuditRecord.Field;
import dev.lanternfish.engine.audit.KeptFiles.KeptFile;
import dev.lanternfish.engine.audit.KeptRecords.Kept;
import dev.lanternfish.engine.coordination.Coordinators;
import dev.lanternfish.net.Method;
import dev.lanternfish.net.Peer;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.store.StoreClock;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.tables.ConflictException;
import dev.lanternfish.tables.Storage;
import dev.lanternfish.tables.Table;
import dev.lanternfish.tables.TableName;
import dev.lanternfish.tables.Tables;
import dev.lanternfish.tables.Transaction;
import dev.lanternfish.tables.schema.TableColumn;
import dev.lanternfish.tables.spi.PageSink;
import dev.lanternfish.tables.spi.PageSource;
import dev.lanternfish.tables.spi.Split;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The store of records: an Iceberg table with no name in SQL, partitioned by day. A statement only
 * queues its record, and each coordinator appends its queue now and then. A commit carries the
 * records of its writes meanwhile, so that they outlive the coordinator. Other records that must do
 * so are in {@link KeptRecords}. See journal/audit-trail.md. Thread-safe.
 */
public final class AuditLog {
  public static final Duration FLUSH_INTERVAL = Duration.ofSeconds(10);

  private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);
  private static final TableName TABLE = new TableName("system", "records");
  private static final List<Column> COLUMNS =
      Arrays.stream(Field.values()).map(Field::column).toList();
  private static final int ROWS_IN_PAGE = 1000;
  private static final Duration ROOM_PAUSE = Duration.ofMillis(10);

  /** How long a process that is gone may yet come back with records that others have saved. */
  private static final Duration WRITER_MEMORY = Duration.ofDays(7);

  /** Answers with the coordinator's incarnation. */
  private static final Method<Boolean, Long> FLUSH =
      new Method<>("audit.flush", Boolean.class, Long.class, Coordinators.TIMEOUT);

  private final Tables tables;
  private final Catalog catalog;
  private final Storage storage;
  private final Coordinators coordinators;
  private final RecordBook book;
  private final KeptFiles keptFiles;
  private final KeptRecords kept;
  private final RecordQueue queue = new RecordQueue();
  private final AtomicLong lastId = new AtomicLong();
  private final AtomicBoolean lightening = new AtomicBoolean();
  private final Object writing = new Object();
  private volatile Function<CatalogView, Set<String>> liveRuns = _ -> Set.of();

  public AuditLog(Tables tables, Catalog catalog, Storage storage, Coordinators coordinators) {
    this.tables = tables;
    this.catalog = catalog;
    this.storage = storage;
    this.coordinators = coordinators;
    book = new RecordBook(coordinators.self().incarnation());
    keptFiles = new KeptFiles(storage.store());
    kept = new KeptRecords(keptFiles, coordinators.self().incarnation());
    coordinators.answer(
        FLUSH,
        _ -> {
          flush();
          return coordinators.self().incarnation();
        });
  }

  /**
   * Starts the record of a statement.
   *
   * @param ifCommitted what it is if the statement commits while it runs
   */
  public PendingRecord open(Supplier<AuditRecord> ifCommitted) {
    return new PendingRecord(lastId.incrementAndGet(), () -> signed(ifCommitted.get()));
  }

  /** Does not block. A record is lost only if the store has refused those before it for long. */
  @CanIgnoreReturnValue
  public PendingRecord add(AuditRecord record) {
    PendingRecord pending = open(() -> record);
    add(pending, record);
    return pending;
  }

  /** The same for the record of a statement that has ended. */
  public void add(PendingRecord pending, AuditRecord record) {
    queue.add(pending, signed(record));
    lightenQueue();
  }

  /** Blocks while records come faster than a working store takes them. */
  public void awaitRoom() {
    while (queue.isOverfull()) {
      lightenQueue();
      Uninterruptibles.sleepUninterruptibly(ROOM_PAUSE);
    }
  }

  /** The edit that makes these records part of a commit. */
  public Edit keep(Collection<PendingRecord> records) {
    Map<PendingRecord, AuditRecord> unsaved = new LinkedHashMap<>();
    records.forEach(each -> each.content().ifPresent(record -> unsaved.put(each, record)));
    Edit keep = book.keep(unsaved);
    return latest -> {
      if (!retention(latest).isZero()) {
        keep.apply(latest);
      }
    };
  }

  /** Fixes what a commit will carry, for a write that has ended before its transaction. */
  public void setIfCommitted(PendingRecord pending, AuditRecord record) {
    pending.setIfCommitted(signed(record));
  }

  /** Puts a queued record where it outlives this process. */
  public CompletableFuture<@Nullable Void> keepSoon(PendingRecord record) {
    return isOff() ? CompletableFuture.completedFuture(null) : kept.add(record);
  }

  /** Stores what to save in place of a record if this process is lost before that is queued. */
  public CompletableFuture<@Nullable Void> keepStandIn(PendingRecord pending, AuditRecord standIn) {
    return keepStandIn(pending, standIn, kept::add);
  }

  /**
   * The same for one that is not needed before a model has answered. It may share a later write.
   */
  public CompletableFuture<@Nullable Void> keepStandInUnhurried(
      PendingRecord pending, AuditRecord standIn) {
    return keepStandIn(pending, standIn, kept::addUnhurried);
  }

  private CompletableFuture<@Nullable Void> keepStandIn(
      PendingRecord pending,
      AuditRecord standIn,
      Function<PendingRecord, CompletableFuture<@Nullable Void>> write) {
    if (isOff()) {
      return CompletableFuture.completedFuture(null);
    }
    if (queue.reserve(pending, lastId.incrementAndGet(), signed(standIn))) {
      return write.apply(pending);
    }
    return CompletableFuture.failedFuture(
        new SqlException(SqlState.IO_ERROR, "too many audit records are waiting to be saved"));
  }

  /**
   * Stores that these writes may have committed, before their commit is sent to another system.
   * Blocks, and throws if the store does not take that.
   */
  public void keepAsInDoubt(Collection<PendingRecord> writes) {
    for (PendingRecord write : writes) {
      try {
        write
            .content()
            .ifPresent(
                record -> keepStandIn(write, record.copy().with(Field.STATE, "in_doubt")).join());
      } catch (CompletionException e) {
        throw SqlException.from(e);
      }
    }
  }

  private boolean isOff() {
    return retention(new CatalogView(catalog.cached())).isZero();
  }

  /** Tells which runs of jobs may still commit, and so must not be recorded as lost. */
  public void spareRuns(Function<CatalogView, Set<String>> live) {
    liveRuns = live;
  }

  /**
   * Notes in the catalog how far a job's run has come, as its record in case this process is lost.
   */
  public void keepIfLost(
      CatalogView latest, PendingRecord pending, String run, UnaryOperator<AuditRecord> asLost) {
    if (!retention(latest).isZero()) {
      pending
          .content()
          .ifPresent(record -> book.keepDraft(latest, pending, asLost.apply(record.copy()), run));
    }
  }

  /** Commits what is queued, or leaves it queued and throws. */
  public void flush() {
    synchronized (writing) {
      queue.saveWith(queued -> append(seen -> book.ofQueue(seen, queued)));
    }
  }

  /** Saves this coordinator's records, and those that lost ones left in their commits. */
  public void save() {
    flush();
    kept.trim();
    adopt(gone());
  }

  /** The table with every coordinator's records so far, unless there have been none. */
  public Optional<ScanSource.Table> read(SqlTransaction reader) {
    List<Long> flushed = coordinators.askAll(FLUSH, true);
    tryTo(() -> adopt(writer -> !flushed.contains(writer)));
    return reader.latest(TABLE).map(Table::source);
  }

  /** Removes the days that are past the retention period, and merges each day's small files. */
  public void maintain(Instant ownTime) {
    Instant now = StoreClock.agreedTime(storage.store(), ownTime);
    // Only the book tells which records in a file are saved, and a restore can bring old files.
    Set<Long> withFiles =
        keptFiles.of(_ -> true).stream().map(KeptFile::writer).collect(Collectors.toSet());
    LongPredicate done = gone().and(writer -> !withFiles.contains(writer));
    try (Transaction transaction = tables.begin()) {
      Edit forget = latest -> RecordBook.forget(latest, done, now.minus(WRITER_MEMORY));
      transaction.update(forget::changeOf);
      Duration retention = retention(new CatalogView(transaction.catalog()));
      if (retention.isZero()) {
        if (transaction.contains(TABLE)) {
          transaction.drop(TABLE);
        }
      } else if (transaction.table(TABLE).orElse(null) instanceof Table table) {
        rewrite(transaction, table, now.minus(retention));
      }
      transaction.commit();
    } catch (ConflictException e) {
      LOG.debug("The audit records will be tidied later: {}", e.getMessage());
    }
  }

  private void rewrite(Transaction transaction, Table table, Instant cutOff) {
    var isKept =
        new Expr.Call(
            ">=",
            List.of(
                new Expr.ColumnRef(Field.AT.ordinal(), SqlType.TIMESTAMPTZ),
                new Expr.Constant(
                    SqlType.TIMESTAMPTZ, ChronoUnit.MICROS.between(Instant.EPOCH, cutOff))),
            SqlType.BOOLEAN);
    List<Integer> all = IntStream.range(0, COLUMNS.size()).boxed().toList();
    List<Split> kept = storage.splits(new Scan(table.source(), all, isKept));
    Set<String> small = Set.copyOf(table.untidyFiles());
    Set<String> removed = new HashSet<>(table.files());
    try (PageSink sink = storage.sink(table.writeTarget())) {
      for (Split split : kept) {
        if (small.contains(split.file().uri())) {
          copy(new Scan(table.source(), all, null), split, sink);
        } else {
          removed.remove(split.file().uri());
        }
      }
      transaction.replace(TABLE, removed, sink.finish());
    }
  }

  private void copy(Scan scan, Split split, PageSink sink) {
    try (PageSource source = storage.open(scan, split)) {
      for (var page = source.next(); page != null; page = source.next()) {
        sink.append(page.getPage());
      }
    }
  }

  private AuditRecord signed(AuditRecord record) {
    return record.with(Field.COORDINATOR, coordinators.self().name());
  }

  private void lightenQueue() {
    if (queue.isHeavy() && lightening.compareAndSet(false, true)) {
      Thread.startVirtualThread(
          () -> {
            try {
              while (queue.isHeavy()) {
                tryTo(this::flush);
              }
            } finally {
              lightening.set(false);
            }
          });
    }
  }

  private LongPredicate gone() {
    Set<Long> live =
        coordinators.peers().stream().map(Peer::incarnation).collect(Collectors.toSet());
    return writer -> !live.contains(writer);
  }

  private void adopt(LongPredicate writers) {
    LongPredicate gone = gone();
    List<KeptFile> files = keptFiles.of(writers);
    List<Kept> left =
        keptFiles.read(files).stream()
            .filter(each -> !each.isStandIn() || gone.test(each.writer()))
            .toList();
    var newest = new CatalogView(catalog.snapshot());
    if (RecordBook.hasCopies(newest, writers, liveRuns.apply(newest))
        || !RecordBook.unsaved(newest, left).isEmpty()) {
      append(seen -> RecordBook.ofOthers(seen, writers, liveRuns.apply(seen), left));
    }
    if (PostedRecords.anyIn(newest)) {
      append(PostedRecords::takeAll);
    }
    // A member that is only slow still needs its stand-ins.
    keptFiles.delete(
        files.stream().filter(file -> gone.test(file.writer())).map(KeptFile::key).toList());
  }

  private static void tryTo(Runnable save) {
    try {
      save.run();
    } catch (SqlException e) {
      LOG.warn("Some audit records will be saved later: {}", e.getMessage());
    }
  }

  private void append(Function<CatalogView, RecordBook.Append> choice) {
    try {
      appendOnce(choice);
    } catch (ConflictException _) {
      // Another coordinator made the table first, or saved some of the records.
      appendOnce(choice);
    }
  }

  private void appendOnce(Function<CatalogView, RecordBook.Append> choice) {
    try (Transaction transaction = tables.begin()) {
      var seen = new CatalogView(transaction.catalog());
      RecordBook.Append append = choice.apply(seen);
      if (!retention(seen).isZero()) {
        write(transaction, append.records());
      } else if (!RecordBook.hasCopies(seen, _ -> true, Set.of()) && !PostedRecords.anyIn(seen)) {
        return;
      }
      transaction.commit(append.edit()::changeOf);
    }
  }

  private void write(Transaction transaction, List<AuditRecord> records) {
    Table table =
        transaction
            .table(TABLE)
            .orElseGet(
                () ->
                    transaction.create(
                        TABLE, TableColumn.of(COLUMNS), Map.of("partitioning", "day(at)")));
    List<SqlType> types = Lists.transform(COLUMNS, Column::type);
    try (PageSink sink = storage.sink(table.writeTarget())) {
      for (List<AuditRecord> part : Lists.partition(records, ROWS_IN_PAGE)) {
        sink.append(Values.page(types, part.stream().map(AuditRecord::row).toList()));
      }
      transaction.append(TABLE, sink.finish());
    }
  }

  private static Duration retention(CatalogView catalog) {
    return Quantities.duration(ClusterSetting.AUDIT_RETENTION.get(catalog), ChronoUnit.DAYS);
  }
}
