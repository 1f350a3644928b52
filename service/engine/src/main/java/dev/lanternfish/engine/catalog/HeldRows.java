package dev.lanternfish.engine.catalog;

import dev.lanternfish.tables.ConflictException;
import dev.lanternfish.tables.PageSink;
import dev.lanternfish.tables.Storage;
import dev.lanternfish.tables.Table;
import dev.lanternfish.tables.Transaction;
import io.trino.spi.Page;
import io.trino.spi.PageBuilder;

/**
 * The rows of consecutive {@code INSERT ... VALUES} into one table, not yet in a file. Drivers send
 * a batch as one statement for each row, and a file for each would slow the batch and every scan.
 */
final class HeldRows {
  private static final long MAX_BYTES = 16 << 20;

  private final Table table;
  private final PageBuilder rows;

  HeldRows(Table table) {
    this.table = table;
    rows =
        new PageBuilder(table.columns().stream().map(column -> column.type().blockType()).toList());
  }

  /** Whether rows made for that table can join these. */
  boolean accepts(Table other) {
    return rows.getSizeInBytes() < MAX_BYTES && isSameAs(other);
  }

  void add(Page page) {
    rows.declarePositions(page.getPositionCount());
    for (int column = 0; column < page.getChannelCount(); column++) {
      rows.getBlockBuilder(column)
          .appendBlockRange(page.getBlock(column), 0, page.getPositionCount());
    }
  }

  void write(Transaction transaction, Storage storage) {
    Table now =
        transaction
            .table(table.name())
            .filter(this::isSameAs)
            .orElseThrow(
                () ->
                    new ConflictException(
                        "another transaction changed or dropped table \"" + table.name() + "\""));
    try (PageSink sink = storage.sink(now.writeTarget())) {
      sink.append(rows.build());
      transaction.append(now.name(), sink.finish());
    }
  }

  private boolean isSameAs(Table other) {
    return other.id().equals(table.id()) && other.columns().equals(table.columns());
  }
}
