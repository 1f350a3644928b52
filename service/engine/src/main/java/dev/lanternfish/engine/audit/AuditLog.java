package dev.lanternfish.engine.audit;

import com.google.common.collect.Lists;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.engine.Coordinators;
import dev.lanternfish.engine.audit.AuditRecord.Field;
import dev.lanternfish.engine.catalog.ClusterSetting;
import dev.lanternfish.engine.catalog.Draft;
import dev.lanternfish.engine.catalog.Work;
import dev.lanternfish.engine.settings.Quantities;
import dev.lanternfish.net.Method;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.tables.ConflictException;
import dev.lanternfish.tables.PageSink;
import dev.lanternfish.tables.PageSource;
import dev.lanternfish.tables.Split;
import dev.lanternfish.tables.Storage;
import dev.lanternfish.tables.Table;
import dev.lanternfish.tables.TableColumn;
import dev.lanternfish.tables.TableName;
import dev.lanternfish.tables.Tables;
import dev.lanternfish.tables.Transaction;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The store of records: an Iceberg table with no name in SQL, partitioned by day. A statement only
 * queues its record, and each coordinator appends its queue now and then. Thread-safe.
 */
public final class AuditLog {
  public static final Duration FLUSH_INTERVAL = Duration.ofSeconds(10);

  private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);
  private static final TableName TABLE = new TableName("system", "records");
  private static final List<Column> COLUMNS =
      Arrays.stream(Field.values()).map(Field::column).toList();
  private static final long MAX_QUEUED_BYTES = 32 << 20;
  private static final int ROWS_IN_PAGE = 1000;
  private static final Method<Boolean, Boolean> FLUSH =
      new Method<>("audit.flush", Boolean.class, Boolean.class, Coordinators.TIMEOUT);

  private final Tables tables;
  private final Storage storage;
  private final Coordinators coordinators;
  private final Object writing = new Object();
  private final List<AuditRecord> queue = new ArrayList<>();
  private long queuedBytes;

  public AuditLog(Tables tables, Storage storage, Coordinators coordinators) {
    this.tables = tables;
    this.storage = storage;
    this.coordinators = coordinators;
    coordinators.answer(
        FLUSH,
        _ -> {
          flush();
          return true;
        });
  }

  /** Does not block. A record is lost only if the store has refused those before it for long. */
  public synchronized void add(AuditRecord record) {
    if (queuedBytes > MAX_QUEUED_BYTES) {
      Metrics.counter("lanternfish.audit.dropped").increment();
      return;
    }
    boolean wasLight = queuedBytes < MAX_QUEUED_BYTES / 4;
    queue.add(record.with(Field.COORDINATOR, coordinators.self().name()));
    queuedBytes += record.bytes();
    if (wasLight && queuedBytes >= MAX_QUEUED_BYTES / 4) {
      var _ = coordinators.ask(coordinators.self(), FLUSH, true);
    }
  }

  /** Commits what is queued, or leaves it queued and throws. */
  public void flush() {
    synchronized (writing) {
      List<AuditRecord> batch;
      synchronized (this) {
        batch = List.copyOf(queue);
      }
      if (batch.isEmpty()) {
        return;
      }
      try {
        append(batch);
      } catch (ConflictException _) {
        // Another coordinator made the table first.
        append(batch);
      }
      synchronized (this) {
        queue.subList(0, batch.size()).clear();
        queuedBytes -= batch.stream().mapToLong(AuditRecord::bytes).sum();
      }
    }
  }

  /** The table with every coordinator's records so far, unless there have been none. */
  public Optional<ScanSource.Table> read(Work reader) {
    coordinators.askAll(FLUSH, true);
    return reader.latest(TABLE).map(Table::source);
  }

  /** Removes the days that are past the retention period, and merges each day's small files. */
  public void maintain(Instant now) {
    try (Transaction transaction = tables.begin()) {
      Duration retention = retention(transaction);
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

  private void append(List<AuditRecord> batch) {
    try (Transaction transaction = tables.begin()) {
      if (retention(transaction).isZero()) {
        return;
      }
      Table table =
          transaction
              .table(TABLE)
              .orElseGet(
                  () ->
                      transaction.create(
                          TABLE, TableColumn.of(COLUMNS), Map.of("partitioning", "day(at)")));
      List<SqlType> types = Lists.transform(COLUMNS, Column::type);
      try (PageSink sink = storage.sink(table.writeTarget())) {
        for (List<AuditRecord> part : Lists.partition(batch, ROWS_IN_PAGE)) {
          sink.append(Values.page(types, part.stream().map(AuditRecord::row).toList()));
        }
        transaction.append(TABLE, sink.finish());
      }
      transaction.commit();
    }
  }

  private static Duration retention(Transaction transaction) {
    return Quantities.duration(
        ClusterSetting.AUDIT_RETENTION.get(new Draft(transaction.catalog())), ChronoUnit.DAYS);
  }
}
