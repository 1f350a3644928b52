package dev.lanternfish.catalog;

import dev.lanternfish.tables.ConflictException;
import dev.lanternfish.tables.Storage;
import dev.lanternfish.tables.Table;
import dev.lanternfish.tables.Transaction;
import dev.lanternfish.tables.schema.TableColumn;
import dev.lanternfish.tables.spi.PageSink;
import dev.lanternfish.tables.spi.WrittenFile;
import io.trino.spi.Page;
import io.trino.spi.PageBuilder;
import io.trino.spi.block.RunLengthEncodedBlock;
import java.util.Collections;
import java.util.List;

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
    return rows.getSizeInBytes() < MAX_BYTES
        && other.id().equals(table.id())
        && other.columns().equals(table.columns());
  }

  long bytes() {
    return rows.getSizeInBytes();
  }

  void add(Page page) {
    rows.declarePositions(page.getPositionCount());
    for (int column = 0; column < page.getChannelCount(); column++) {
      rows.getBlockBuilder(column)
          .appendBlockRange(page.getBlock(column), 0, page.getPositionCount());
    }
  }

  /**
   * @param uploader may abandon the upload, which touches nothing of the transaction's
   */
  void write(Transaction transaction, Storage storage, SqlTransaction.Uploader uploader) {
    Table now =
        transaction
            .table(table.name())
            .filter(this::fitsIn)
            .orElseThrow(
                () ->
                    new ConflictException(
                        "another transaction changed or dropped table \"" + table.name() + "\""));
    transaction.append(now.name(), uploader.run(() -> upload(now, storage)));
  }

  private List<WrittenFile> upload(Table now, Storage storage) {
    try (PageSink sink = storage.sink(now.writeTarget())) {
      Page page = rows.build();
      for (TableColumn added : addedTo(now)) {
        page =
            page.appendColumn(
                RunLengthEncodedBlock.create(
                    added.type().blockType(), null, page.getPositionCount()));
      }
      sink.append(page);
      return sink.finish();
    }
  }

  /** Whether it is the same table, apart from new columns that these rows can do without. */
  private boolean fitsIn(Table now) {
    return now.id().equals(table.id())
        && Collections.indexOfSubList(now.columns(), table.columns()) == 0
        && addedTo(now).stream().allMatch(TableColumn::acceptsAbsence);
  }

  private List<TableColumn> addedTo(Table now) {
    return now.columns().subList(table.columns().size(), now.columns().size());
  }
}
