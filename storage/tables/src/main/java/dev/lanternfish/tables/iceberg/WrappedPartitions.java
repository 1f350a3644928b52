package dev.lanternfish.tables.iceberg;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.tables.spi.WrittenFile;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.transforms.Transform;

/**
 * Truncating rounds down, so the partition of one of the least integers may lie below its type.
 * Iceberg's Java library wraps it around to a large number, where other engines do not look for it.
 */
public final class WrappedPartitions {
  private WrappedPartitions() {}

  /**
   * Fails with 22003 if a change adds rows to such a partition. Rows that are already there may be
   * written again, or their table could be neither compacted nor repaired.
   *
   * @param changed the data files whose rows the added ones replace
   */
  public static void refuseNewRows(
      MetadataFiles files, TableMetadata table, Set<String> changed, List<WrittenFile> added) {
    for (PartitionField field : table.spec().fields()) {
      if (!field.transform().toString().startsWith("truncate")) {
        continue;
      }
      long after =
          rows(table, field, added.stream().map(file -> TableEditor.dataFile(table, file)));
      if (after > 0 && after > rows(table, field, dataFiles(files, table, changed))) {
        throw new SqlException(
            SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
            "a row's partition is out of range for column \"%s\": %s rounds its value down past the least of its type"
                .formatted(table.schema().findColumnName(field.sourceId()), field.transform()));
      }
    }
  }

  private static Stream<DataFile> dataFiles(
      MetadataFiles files, TableMetadata table, Set<String> locations) {
    return TableScanner.plan(files, table, Expressions.alwaysTrue()).stream()
        .map(FileScanTask::file)
        .filter(file -> locations.contains(file.location()));
  }

  /** A partition that wrapped around is no multiple of the width, so truncating changes it. */
  @SuppressWarnings("unchecked") // Iceberg's own values go in.
  private static long rows(TableMetadata table, PartitionField field, Stream<DataFile> files) {
    int position = table.spec().fields().indexOf(field);
    Function<Object, Object> truncate =
        ((Transform<Object, Object>) field.transform())
            .bind(table.schema().findType(field.sourceId()));
    return files
        .filter(
            file ->
                file.partition().get(position, Object.class) instanceof Number partition
                    && !truncate.apply(partition).equals(partition))
        .mapToLong(DataFile::recordCount)
        .sum();
  }
}
