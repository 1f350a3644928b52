package dev.lanternfish.bench.sql;

import com.google.common.collect.Iterables;
import dev.lanternfish.bench.tpch.Tpch;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.store.DirectoryStore;
import dev.lanternfish.tables.parquet.ParquetFileWriter;
import dev.lanternfish.tables.schema.TableSchema;
import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/** Writes a TPC-H table as Parquet files, on all cores. */
final class TpchFiles {
  private static final int PAGE_ROWS = 4096;

  private TpchFiles() {}

  static <E extends TpchEntity> void write(TpchTable<E> table, double scale, Path dir) {
    List<Column> columns =
        table.getColumns().stream()
            .map(column -> new Column(column.getColumnName(), Tpch.type(column)))
            .toList();
    List<SqlType> types = columns.stream().map(Column::type).toList();
    boolean scales =
        table != TpchTable.NATION && table != TpchTable.REGION && table != TpchTable.SUPPLIER;
    int parts = scales ? (int) Math.ceil(scale * (table == TpchTable.LINE_ITEM ? 3 : 1)) : 1;
    DirectoryStore store = new DirectoryStore(dir);
    IntStream.rangeClosed(1, parts)
        .parallel()
        .forEach(
            part -> {
              try (var writer =
                  new ParquetFileWriter(
                      store.createOrReplace("%04d.parquet".formatted(part)),
                      TableSchema.ofColumns(columns))) {
                for (List<E> rows :
                    Iterables.partition(table.createGenerator(scale, part, parts), PAGE_ROWS)) {
                  writer.append(
                      Values.page(
                          types,
                          rows.stream()
                              .map(
                                  row ->
                                      table.getColumns().stream()
                                          .map(column -> value(column, row))
                                          .toList())
                              .toList()));
                }
                writer.finish();
              }
            });
  }

  private static <E extends TpchEntity> Object value(TpchColumn<E> column, E row) {
    return switch (column.getType().getBase()) {
      case IDENTIFIER -> column.getIdentifier(row);
      case INTEGER -> (long) column.getInteger(row);
      case DATE -> (long) column.getDate(row);
      case DOUBLE -> BigDecimal.valueOf(Math.round(column.getDouble(row) * 100), 2);
      case VARCHAR -> column.getString(row);
    };
  }
}
