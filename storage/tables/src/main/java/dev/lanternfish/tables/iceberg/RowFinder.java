package dev.lanternfish.tables.iceberg;

import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.VarbinaryType.VARBINARY;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.store.Requests;
import dev.lanternfish.tables.parquet.ParquetFiles;
import dev.lanternfish.tables.schema.IcebergTypes;
import dev.lanternfish.tables.schema.TableSchema;
import dev.lanternfish.tables.spi.PageSource;
import io.trino.spi.block.Block;
import io.trino.spi.connector.SourcePage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Finds rows by their {@link RowIdentity}, in whichever files they have been moved to. */
public record RowFinder(MetadataFiles metadata, ParquetFiles parquet, TableScanner scanner) {
  /** Some of a file's rows, and where they are in it. */
  record Found(FileScanTask task, RowSet rows, RoaringBitmap positions) {
    boolean isEveryRow() {
      return positions.getLongCardinality() == MergeTask.liveRows(task);
    }
  }

  /** The identities in a page whose first columns are those of {@link #PLACE}. */
  private record Identities(Block files, Block positions) {
    Identities(SourcePage page) {
      this(page.getBlock(0), page.getBlock(1));
    }

    String file(int row) {
      return VARBINARY.getSlice(files, row).toStringUtf8();
    }

    int position(int row) {
      return Math.toIntExact(BIGINT.getLong(positions, row));
    }
  }

  private static final List<Integer> PLACE =
      List.of(Scan.FIRST_FILE, Scan.FIRST_POSITION, Scan.ROW_POSITION);

  /**
   * Whether some files that came with a change may hold a row that the table lacked before it, and
   * that passes a test. A file of only new rows counts without being read.
   *
   * @param test is given the row's values of the fields, as Iceberg has them, without the NULLs
   */
  public boolean mayHaveNewRow(
      TableMetadata before,
      TableMetadata after,
      List<DataFile> added,
      List<NestedField> fields,
      Predicate<Map<NestedField, Object>> test) {
    List<DataFile> removed = new FileChanges(metadata, after, before).addedData();
    RowSet old = rowsOf(before, tasks(before, beside(added, removed, before)));
    return tasks(after, locations(added)).stream()
        .anyMatch(task -> !mayHold(task, old) || hasRowBesides(old, after, task, fields, test));
  }

  private boolean hasRowBesides(
      RowSet old,
      TableMetadata table,
      FileScanTask task,
      List<NestedField> fields,
      Predicate<Map<NestedField, Object>> test) {
    TableSchema schema = TableSchema.of(table);
    List<Integer> columns =
        fields.stream().map(table.schema().columns()::indexOf).filter(at -> at >= 0).toList();
    if (columns.size() < fields.size()) {
      return true;
    }
    try (PageSource pages = open(table, task, columns)) {
      for (SourcePage page = pages.next(); page != null; page = pages.next()) {
        var ids = new Identities(page);
        for (int row = 0; row < page.getPositionCount(); row++) {
          if (old.contains(ids.file(row), ids.position(row))) {
            continue;
          }
          Map<NestedField, Object> values = new HashMap<>();
          for (int i = 0; i < columns.size(); i++) {
            SqlType type = schema.type(columns.get(i));
            if (Values.read(type, page.getBlock(PLACE.size() + i), row) instanceof Object value) {
              values.put(fields.get(i), IcebergTypes.value(type, value));
            }
          }
          if (test.test(values)) {
            return true;
          }
        }
      }
    }
    return false;
  }

  /** Those of these data files that the table has, with their delete files. */
  List<FileScanTask> tasks(TableMetadata table, Set<String> files) {
    return metadata.index().named(table, files);
  }

  /** The candidates that share a partition with one of some files. A row never leaves its own. */
  static Set<String> beside(List<DataFile> files, List<DataFile> candidates, TableMetadata table) {
    Function<DataFile, String> partition = file -> SmallFiles.partitionOf(table.spec(), file);
    Set<String> partitions = files.stream().map(partition).collect(Collectors.toSet());
    return locations(
        candidates.stream().filter(file -> partitions.contains(partition.apply(file))).toList());
  }

  private static Set<String> locations(List<DataFile> files) {
    return files.stream().map(DataFile::location).collect(Collectors.toSet());
  }

  RowSet rowsOf(TableMetadata table, List<FileScanTask> tasks) {
    return union(Requests.map(tasks, task -> read(table, task, null)));
  }

  /** Leaves out the files that have none of the rows. */
  List<Found> find(RowSet wanted, TableMetadata table, Set<String> files) {
    return Requests.map(
            tasks(table, wanted.isEmpty() ? Set.of() : files),
            task -> mayHold(task, wanted) ? List.of(read(table, task, wanted)) : List.<Found>of())
        .stream()
        .flatMap(List::stream)
        .filter(found -> !found.rows.isEmpty())
        .toList();
  }

  static RowSet union(List<Found> found) {
    var all = new RowSet();
    found.forEach(each -> all.addAll(each.rows));
    return all;
  }

  private boolean mayHold(FileScanTask task, RowSet rows) {
    return rows.hasRowsFrom(RowIdentity.name(task.file().location()))
        || RowIdentity.isStoredIn(parquet.footer(TableScanner.file(task.file())));
  }

  /** The file's rows that are wanted, or all of them. */
  private Found read(TableMetadata table, FileScanTask task, @Nullable RowSet wanted) {
    var found = new Found(task, new RowSet(), new RoaringBitmap());
    try (PageSource pages = open(table, task, List.of())) {
      for (SourcePage page = pages.next(); page != null; page = pages.next()) {
        var ids = new Identities(page);
        Block places = page.getBlock(2);
        for (int row = 0; row < page.getPositionCount(); row++) {
          String file = ids.file(row);
          if (wanted == null || wanted.contains(file, ids.position(row))) {
            found.rows.add(file, ids.position(row));
            found.positions.add(Math.toIntExact(BIGINT.getLong(places, row)));
          }
        }
      }
    }
    return found;
  }

  private PageSource open(TableMetadata table, FileScanTask task, List<Integer> more) {
    var source = TableSchema.of(table).source(table.uuid(), table.metadataFileLocation());
    List<Integer> columns = Stream.concat(PLACE.stream(), more.stream()).toList();
    return scanner.chain(new Scan(source, columns, null), List.of(TableScanner.whole(task)));
  }
}
