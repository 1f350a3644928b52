package dev.lanternfish.tables.parquet;

import io.trino.parquet.metadata.BlockMetadata;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The rows of one row group that are to be read.
 *
 * @param rows counted from the row group's first, or null for all
 */
public record RowSelection(BlockMetadata rowGroup, @Nullable RoaringBitmap rows) {
  public static List<RowSelection> all(List<BlockMetadata> rowGroups) {
    return rowGroups.stream().map(group -> new RowSelection(group, null)).toList();
  }

  /** The rows at these positions of a file, of which only the pages are then read. */
  public static List<RowSelection> at(List<BlockMetadata> rowGroups, RoaringBitmap positions) {
    return within(all(rowGroups), positions);
  }

  /** Those of some rows that are at these positions of their file. */
  public static List<RowSelection> within(List<RowSelection> selections, RoaringBitmap positions) {
    List<RowSelection> selected = new ArrayList<>();
    for (RowSelection some : selections) {
      long first = some.rowGroup.fileRowCountOffset();
      RoaringBitmap rows = new RoaringBitmap();
      for (int position : positions.selectRange(first, first + some.rowGroup.rowCount())) {
        rows.add((int) (position - first));
      }
      some.narrow(rows).ifPresent(selected::add);
    }
    return selected;
  }

  /** Empty if no row is left. */
  Optional<RowSelection> narrow(RoaringBitmap kept) {
    RoaringBitmap both =
        RoaringBitmap.and(
            kept, rows == null ? RoaringBitmap.bitmapOfRange(0, rowGroup.rowCount()) : rows);
    return both.isEmpty()
        ? Optional.empty()
        : Optional.of(
            both.getLongCardinality() == count() ? this : new RowSelection(rowGroup, both));
  }

  long count() {
    return rows == null ? rowGroup.rowCount() : rows.getLongCardinality();
  }
}
