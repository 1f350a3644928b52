package dev.lanternfish.tables.iceberg;

import dev.lanternfish.core.Heap;
import dev.lanternfish.tables.spi.WrittenFile;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.TableMetadata;

/** The heap that files' descriptions take once their columns' counts and bounds are decoded. */
public final class DecodedFiles {
  /** What one column of one file takes. */
  static final int COLUMN_BYTES = 400;

  private static final int BYTES_AT_ONCE = 20 << 20;

  private DecodedFiles() {}

  /** So many of a table's files can always be held. */
  static int atOnce(TableMetadata table) {
    return BYTES_AT_ONCE / COLUMN_BYTES / Math.max(16, table.schema().columns().size());
  }

  /** Lists files that are decoded as they are reached. Fails with 53200 before the heap is full. */
  public static <F> List<F> list(TableMetadata table, Stream<? extends F> files) {
    List<F> all = new ArrayList<>();
    int step = atOnce(table);
    files.forEachOrdered(
        file -> {
          all.add(file);
          if (all.size() % step == 0) {
            Heap.require(BYTES_AT_ONCE, (long) all.size() / step * BYTES_AT_ONCE);
          }
        });
    return all;
  }

  public static List<DataFile> of(TableMetadata table, List<WrittenFile> written) {
    return list(table, written.stream().map(file -> TableEditor.dataFile(table, file)));
  }
}
