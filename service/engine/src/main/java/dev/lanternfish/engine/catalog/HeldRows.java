package dev.lanternfish.engine.catalog;

import dev.lanternfish.tables.ConflictException;
import dev.lanternfish.tables.PageSink;
import dev.lanternfish.tables.Storage;
import dev.lanternfish.tables.Table;
import dev.lanternfish.tables.Transaction;
import io.trino.spi.Page;
import java.util.ArrayList;
import java.util.List;

/**
 * The rows of consecutive {@code INSERT ... VALUES} into one table, not yet in a file. Drivers send
 * a batch as one statement for each row, and a file for each would slow the batch and every scan.
 */
final class HeldRows {
  private static final long MAX_BYTES = 16 << 20;

  private final Table table;
  private final List<Page> pages = new ArrayList<>();
  private long bytes;

  HeldRows(Table table) {
    this.table = table;
  }

  /** Whether rows made for that table can join these. */
  boolean accepts(Table other) {
    return bytes < MAX_BYTES && isSameAs(other);
  }

  void add(Page page) {
    pages.add(page);
    bytes += page.getRetainedSizeInBytes();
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
      pages.forEach(sink::append);
      transaction.append(now.name(), sink.finish());
    }
  }

  private boolean isSameAs(Table other) {
    return other.id().equals(table.id()) && other.columns().equals(table.columns());
  }
}
