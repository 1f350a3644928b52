package dev.lanternfish.tables.copy;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.tables.parquet.ParquetFileWriter;
import dev.lanternfish.tables.schema.TableSchema;
import io.trino.spi.Page;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;

/** COPY TO as one Parquet file, with the types that a table's files have. */
public final class ParquetExport {
  private ParquetExport() {}

  static void requireDistinctNames(List<Column> columns) {
    Set<String> names = new HashSet<>();
    for (Column column : columns) {
      if (!names.add(column.name())) {
        throw new SqlException(
            SqlState.DUPLICATE_COLUMN, "column \"" + column.name() + "\" specified more than once");
      }
    }
  }

  /** Leaves the stream open, and returns the count of rows. */
  public static long write(List<Column> columns, Iterator<Page> pages, OutputStream out) {
    requireDistinctNames(columns);
    long rows = 0;
    try (var file = new ParquetFileWriter(new Passing(out), TableSchema.ofColumns(columns))) {
      while (pages.hasNext()) {
        Page page = pages.next();
        file.append(page);
        rows += page.getPositionCount();
      }
      file.finish();
    }
    return rows;
  }

  private static final class Passing extends ObjectStore.Upload {
    private final OutputStream out;

    Passing(OutputStream out) {
      this.out = out;
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      try {
        out.write(bytes, offset, length);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public long retainedBytes() {
      return 0;
    }

    @Override
    public void finish() {}

    @Override
    public void close() {}
  }
}
