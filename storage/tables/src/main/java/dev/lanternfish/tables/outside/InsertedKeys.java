package dev.lanternfish.tables.outside;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Collections2;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.MoreExecutors;
import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.core.Heap;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.tables.commit.Absence;
import dev.lanternfish.tables.iceberg.DecodedFiles;
import dev.lanternfish.tables.iceberg.KeyHashes;
import dev.lanternfish.tables.iceberg.MetadataFiles;
import dev.lanternfish.tables.schema.IcebergTypes;
import dev.lanternfish.tables.schema.TableSchema;
import dev.lanternfish.tables.spi.PageSource;
import dev.lanternfish.tables.spi.WrittenFile;
import io.trino.spi.connector.SourcePage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotChanges;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/** The keys that a write found missing from a catalog's table, and so adds. */
final class InsertedKeys {
  /** They take about a fiftieth of the heap. */
  private static final int MOST_HELD_KEYS =
      Math.clamp(Runtime.getRuntime().maxMemory() / 1024, 1, 1 << 28);

  /** The heap that one file's statistics of a column take. */
  private static final int COLUMN_BYTES = 300;

  private final IcebergTarget target;
  private final TableMetadata then;
  private final List<DataFile> ours;
  private final List<Set<Integer>> keys;

  /** Files that an earlier attempt to commit has read. */
  private final Set<String> cleared = ConcurrentHashMap.newKeySet();

  InsertedKeys(IcebergTarget target, List<WrittenFile> written, List<Set<Integer>> keys) {
    this.target = target;
    this.keys = keys;
    then = target.metadata();
    ours = DecodedFiles.of(then, written);
  }

  /** Whether another writer may have added any of them since. */
  boolean mayBeIn(TableMetadata now) {
    Absence bounds = boundsIn(now);
    List<DataFile> suspects =
        bounds.suspects(addedTo(now)).stream()
            .filter(file -> !cleared.contains(file.location()))
            .toList();
    if (suspects.isEmpty()) {
      return false;
    }
    if (suspects.stream().anyMatch(file -> file.format() != FileFormat.PARQUET)
        || keys.stream()
            .anyMatch(
                key ->
                    !key.stream().allMatch(column -> isUnchanged(column, now))
                        || mayShare(key, suspects))) {
      return true;
    }
    suspects.forEach(file -> cleared.add(file.location()));
    return false;
  }

  /** Other writers' bounds are in the present types. */
  private Absence boundsIn(TableMetadata now) {
    List<Integer> ids = Lists.transform(now.schema().columns(), NestedField::fieldId);
    List<Integer> moved =
        Lists.transform(then.schema().columns(), field -> ids.indexOf(field.fieldId()));
    return Absence.UNCHECKED
        .lookedUpBy(
            TableSchema.of(now),
            Lists.transform(keys, key -> Set.copyOf(Collections2.transform(key, moved::get))))
        .adding(ours);
  }

  /**
   * The history tells new rows from compacted ones. Where it has expired, every newer file counts.
   */
  private List<DataFile> addedTo(TableMetadata now) {
    var table =
        new BaseTable(
            new StaticTableOperations(now, new MetadataFiles(target.files())), now.uuid());
    List<DataFile> added = new ArrayList<>();
    Long seen = then.currentSnapshot() == null ? null : then.currentSnapshot().snapshotId();
    Long id = now.currentSnapshot() == null ? null : now.currentSnapshot().snapshotId();
    while (id != null && !id.equals(seen)) {
      if (!(now.snapshot(id) instanceof Snapshot theirs)) {
        return filesAfter(then.lastSequenceNumber(), table);
      }
      if (theirs.sequenceNumber() <= then.lastSequenceNumber()) {
        // A rollback brings back old files.
        return filesAfter(-1, table);
      }
      if (!DataOperations.REPLACE.equals(theirs.operation())) {
        SnapshotChanges.builderFor(table)
            .snapshot(theirs)
            .executeWith(MoreExecutors.newDirectExecutorService())
            .build()
            .addedDataFiles()
            .forEach(added::add);
      }
      id = theirs.parentId();
    }
    return added;
  }

  private static List<DataFile> filesAfter(long sequenceNumber, BaseTable table) {
    List<DataFile> newer = new ArrayList<>();
    try (var memory = new Heap.Claim()) {
      for (ManifestFile manifest : table.currentSnapshot().dataManifests(table.io())) {
        if (manifest.sequenceNumber() > sequenceNumber) {
          try (var files = ManifestFiles.read(manifest, table.io(), table.specs())) {
            for (DataFile file : files) {
              if (requireNonNullElse(file.fileSequenceNumber(), Long.MAX_VALUE) > sequenceNumber) {
                memory.add((long) COLUMN_BYTES * table.schema().columns().size());
                newer.add(file);
              }
            }
          }
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return newer;
  }

  private boolean mayShare(Set<Integer> key, List<DataFile> theirs) {
    // Other types have values that are equal though their bytes differ.
    List<Integer> columns =
        key.stream()
            .filter(
                column -> IcebergTypes.isOrdered(type(column)) || type(column).kind() == Kind.UUID)
            .toList();
    if (columns.isEmpty()) {
      return true;
    }
    return rows(ours) <= rows(theirs) ? share(ours, theirs, columns) : share(theirs, ours, columns);
  }

  /** Holds as many of the fewer rows as fit, and reads the others once for each such share. */
  private boolean share(List<DataFile> fewer, List<DataFile> more, List<Integer> columns) {
    var held = new KeyHashes(Math.clamp(rows(fewer), 1, MOST_HELD_KEYS));
    return anyRow(
            fewer,
            columns,
            row -> {
              while (!held.tryAdd(row)) {
                if (anyRow(more, columns, held::contains)) {
                  return true;
                }
                held.clear();
              }
              return false;
            })
        || anyRow(more, columns, held::contains);
  }

  private boolean isUnchanged(int column, TableMetadata now) {
    NestedField field = then.schema().columns().get(column);
    return field.type().equals(now.schema().findType(field.fieldId()));
  }

  private boolean anyRow(
      List<DataFile> files, List<Integer> columns, Predicate<List<@Nullable Object>> test) {
    List<SqlType> types = columns.stream().map(this::type).toList();
    for (DataFile file : files) {
      try (PageSource pages = target.open(file, columns)) {
        for (SourcePage page = pages.next(); page != null; page = pages.next()) {
          CancellationCheck.spend(0);
          if (Values.rows(types, page.getPage()).stream().anyMatch(test)) {
            return true;
          }
        }
      }
    }
    return false;
  }

  private SqlType type(int column) {
    return target.source().columns().get(column).type();
  }

  private static long rows(List<DataFile> files) {
    return files.stream().mapToLong(DataFile::recordCount).sum();
  }
}
