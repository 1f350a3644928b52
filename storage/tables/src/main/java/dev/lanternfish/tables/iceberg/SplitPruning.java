package dev.lanternfish.tables.iceberg;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.tables.parquet.FileColumn;
import dev.lanternfish.tables.parquet.Footer;
import dev.lanternfish.tables.parquet.ParquetFiles;
import dev.lanternfish.tables.schema.Pruning;
import dev.lanternfish.tables.schema.TableSchema;
import dev.lanternfish.tables.spi.Split;
import java.util.List;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.expressions.Expression;

/**
 * Drops the splits that the bounds of row groups and pages rule out, before any is dealt. That
 * takes each file's footer, so it is done only where the manifests leave a few files, as for a
 * look-up.
 */
public final class SplitPruning {
  private static final int MOST_FILES = 16;

  private SplitPruning() {}

  public static List<Split> apply(
      Scan scan, List<Split> splits, TableMetadata table, ParquetFiles parquet) {
    List<ScanSource.File> files =
        splits.stream().map(Split::file).distinct().limit(MOST_FILES + 1).toList();
    if (scan.filter() == null
        || splits.size() <= 1
        || files.size() > MOST_FILES
        || !TableSchema.isOurs(table)
        || Pruning.namesFiles(scan)) {
      return splits;
    }
    TableSchema schema = TableSchema.of(table);
    Expression filter = Pruning.of(scan, schema, List.of(), false);
    if (filter.op() == Expression.Operation.TRUE) {
      return splits;
    }
    SetMultimap<ScanSource.File, Long> wantedStarts = HashMultimap.create();
    try {
      parquet.prefetchIndexes(files);
      for (ScanSource.File file : files) {
        Footer footer = parquet.footer(file);
        List<FileColumn> columns = FileColumn.locate(schema, field -> footer.byId(field.fieldId()));
        parquet
            .withinBounds(Split.whole(file, 0), schema.iceberg(), columns, filter)
            .forEach(rows -> wantedStarts.put(file, Footer.start(rows.rowGroup())));
      }
    } catch (SqlException _) {
      // The scan may never need that file. If it does, its reader reports the failure.
      return splits;
    }
    return splits.stream()
        .filter(
            split ->
                wantedStarts.get(split.file()).stream()
                    .anyMatch(
                        start -> start >= split.start() && start < split.start() + split.length()))
        .toList();
  }
}
