package dev.lanternfish.scheduler.task;

import dev.lanternfish.core.Json;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.exec.memory.Reserve;
import dev.lanternfish.exec.page.PageCodec;
import dev.lanternfish.exec.stream.Transform;
import dev.lanternfish.expr.PageProcessor;
import dev.lanternfish.expr.library.Functions;
import dev.lanternfish.plan.Filter;
import dev.lanternfish.plan.Fragment;
import dev.lanternfish.plan.Partitioning;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.TableWrite;
import dev.lanternfish.scheduler.piece.StageKey;
import dev.lanternfish.scheduler.protocol.Assignment;
import dev.lanternfish.scheduler.protocol.TaskSpec;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.S3Settings;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.tables.Storage;
import dev.lanternfish.tables.Table;
import dev.lanternfish.tables.TableName;
import dev.lanternfish.tables.Tables;
import dev.lanternfish.tables.Transaction;
import dev.lanternfish.tables.schema.TableColumn;
import dev.lanternfish.tables.spi.PageSink;
import dev.lanternfish.tables.spi.PageSource;
import dev.lanternfish.tables.spi.Split;
import io.trino.spi.Page;
import io.trino.spi.connector.SourcePage;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * Writes and scans a small table that exists only in memory. A fresh JVM spends over a second
 * loading and setting up the classes for that, and this way no statement waits for it.
 */
public final class TaskWarmUp {
  private static final int ROWS = 2000;
  private static final TableName TABLE = new TableName("public", "rehearsal");
  private static final List<Column> COLUMNS =
      List.of(
          new Column("id", SqlType.BIGINT),
          new Column("created_at", SqlType.TIMESTAMP),
          new Column("status", SqlType.TEXT),
          new Column("body", SqlType.TEXT));
  private static final StatementContext STATEMENT =
      new StatementContext(
          "rehearsal", "", "", false, Instant.EPOCH, ZoneOffset.UTC, ModelSettings.DEFAULT);

  private TaskWarmUp() {}

  /** Returns the rows that the scan kept. */
  public static long run() {
    try (ObjectStore store = new InMemoryStore();
        Storage storage = new Storage(store, S3Settings.NONE);
        Transaction transaction = new Tables(storage, new Catalog(store)).begin()) {
      Table empty =
          transaction.create(TABLE, COLUMNS.stream().map(TableColumn::of).toList(), Map.of());
      try (PageSink sink = storage.sink(empty.writeTarget())) {
        sink.append(rows());
        transaction.append(TABLE, sink.finish());
      }
      return scan(storage, transaction.table(TABLE).orElseThrow());
    }
  }

  private static Page rows() {
    return Values.page(
        COLUMNS.stream().map(Column::type).toList(),
        LongStream.range(0, ROWS)
            .mapToObj(
                id -> List.of(id, id, id % 2 == 0 ? "open" : "closed", "the text of row " + id))
            .toList());
  }

  private static long scan(Storage storage, Table table) {
    Expr open =
        Functions.call(
            "=",
            List.of(new Expr.ColumnRef(2, SqlType.TEXT), new Expr.Constant(SqlType.TEXT, "open")));
    Scan scan = new Scan(table.source(), List.of(0, 1, 2, 3), open);
    Filter filter = new Filter(scan, open);
    Fragment fragment =
        new Fragment(
            0,
            new TableWrite(filter, table.writeTarget()),
            Fragment.Placement.WORKERS,
            Partitioning.GATHER);
    TaskSpec task =
        new TaskSpec(fragment, new TaskSpec.Size(1, 1, 1, 0), List.of(), List.of(), null);
    Json.read(
        Json.write(
            new Assignment(
                0,
                STATEMENT,
                false,
                0,
                Reserve.NONE,
                true,
                0,
                List.of(task),
                List.of(),
                storage.schemasOf(List.of(scan)))),
        Assignment.class);

    StageKey.of(fragment, List.of(storage.splits(scan)), 1);

    PageProcessor processor = Transform.of(filter).compile(STATEMENT);
    long kept = 0;
    for (Split split : storage.splits(scan)) {
      try (PageSource source = storage.open(scan, Json.read(Json.write(split), Split.class))) {
        for (SourcePage page = source.next(); page != null; page = source.next()) {
          kept += PageCodec.decode(PageCodec.encode(processor.process(page))).getPositionCount();
        }
      }
    }
    return kept;
  }
}
