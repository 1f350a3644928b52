package dev.lanternfish.tables;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.tables.commit.Absence;
import dev.lanternfish.tables.iceberg.FileChanges;
import dev.lanternfish.tables.iceberg.FileNames;
import dev.lanternfish.tables.iceberg.MergeTask;
import dev.lanternfish.tables.iceberg.MetadataFiles;
import dev.lanternfish.tables.iceberg.RowRebase;
import dev.lanternfish.tables.iceberg.TableEditor;
import dev.lanternfish.tables.schema.TableColumn;
import dev.lanternfish.tables.schema.TableSchema;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.TableMetadata;

/**
 * Carries a transaction's change of a table over another's that committed first, or finds that it
 * relied on something that the other changed. The smaller change is repeated on the result of the
 * larger, so that a large write loses little by losing a race to a small one.
 */
final class TableMerge {
  /** The merge would read more manifest entries than it was allowed to, or data files. */
  static final class TooCostly extends RuntimeException {
    private final transient TableName table;

    TooCostly(TableName table) {
      this.table = table;
    }

    TableName table() {
      return table;
    }
  }

  private final Storage storage;
  private final MetadataFiles files;
  private final TableEditor editor;
  private final FileNames names;

  TableMerge(Storage storage, TableEditor editor, FileNames names) {
    this.storage = storage;
    this.files = storage.metadata();
    this.editor = editor;
    this.names = names;
  }

  /** Empty if the table was only read, and is gone. */
  Optional<TableChange> onto(CatalogSnapshot catalog, TableChange change, long maxCost) {
    TableEntry before = change.before();
    if (before == null) {
      return Optional.of(change);
    }
    Optional<TableEntry> found = TableEntry.find(catalog, before.name());
    if (found.equals(Optional.of(before))) {
      return Optional.of(change);
    }
    boolean sameContent = found.filter(before::hasContentOf).isPresent();
    if (sameContent && before.equals(change.after())) {
      return found.map(theirs -> change.movedOverMerges(theirs, theirs));
    }
    if (sameContent && change.reliance() == TableChange.Reliance.ROWS) {
      // Our version replaces the merged one.
      return found.map(theirs -> change.movedOverMerges(theirs, change.after()));
    }
    return switch (change.reliance()) {
      case NOTHING -> found.map(theirs -> change.movedTo(theirs, theirs));
      case SHAPE -> {
        TableEntry theirs = found.orElseThrow(() -> ConflictException.on(before.name()));

        yield Optional.of(merge(change, before, theirs, maxCost));
      }
      case ROWS -> throw ConflictException.of(new ConflictException.Race(before.name(), true));
    };
  }

  private TableChange merge(
      TableChange change, TableEntry before, TableEntry theirEntry, long maxCost) {
    TableEntry ourEntry = requireNonNull(change.after());
    TableMetadata base = files.table(before.metadataLocation());
    TableMetadata ours = files.table(ourEntry.metadataLocation());
    TableMetadata theirs = files.table(theirEntry.metadataLocation());
    boolean weAltered = !sameShape(base, ours);
    boolean theyAltered = !sameShape(base, theirs);
    if (!theirs.uuid().equals(base.uuid())
        || (theyAltered && (weAltered || !takesRowsOf(base, theirs)))) {
      throw ConflictException.on(before.name());
    }
    if (ourEntry.equals(before)) {
      return change.movedTo(theirEntry, theirEntry);
    }

    var their = new FileChanges(files, base, theirs);
    if (change.forgets()) {
      requireAffordable(before, their, maxCost);
      // A version that replaces a merged one brings back the deleted rows that the merge left out.
      if (their.addsMarkedData()) {
        throw ConflictException.on(before.name());
      }
    }

    var our = new FileChanges(files, base, ours);
    var versions = new RowRebase.Versions(base, ours, theirs);
    // Which rows share a file is then no longer the users' doing, so only rows can conflict.
    boolean byRows = theirEntry.everMerged() && !filledNewColumn(base, theirs);
    Set<String> contested = Set.of();
    if (!change.absence().added().isEmpty() || !change.removed().isEmpty()) {
      requireAffordable(before, their, maxCost);
      Absence absence = change.absence();
      List<DataFile> suspects = absence.suspects(their.addedData());
      contested = Sets.intersection(their.changedData(), change.removed()).immutableCopy();
      if (byRows && maxCost < Long.MAX_VALUE && !(suspects.isEmpty() && contested.isEmpty())) {
        throw new TooCostly(before.name());
      }
      if (!suspects.isEmpty()
          && (!byRows
              || storage
                  .rowFinder()
                  .mayHaveNewRow(base, theirs, suspects, absence.fields(), absence::mayEqual))) {
        throw ConflictException.of(new ConflictException.Race(before.name(), true));
      }
    }

    boolean repeatOurs = theyAltered || (!weAltered && our.cost() <= their.cost());
    // Their manifests descend from those that we rewrote, and our removals are listed once more.
    boolean rewrites = change.forgets() && (repeatOurs || !contested.isEmpty());
    String merged;
    TableChange moved = change;
    if (contested.isEmpty()) {
      FileChanges repeated = repeatOurs ? our : their;
      requireAffordable(before, repeated, maxCost);
      if (rewrites) {
        requireAffordable(before, their, maxCost);
      }
      merged = editor.apply(repeatOurs ? theirs : ours, repeated);
    } else if (byRows) {
      merged = rebaseRows(versions, ourEntry, contested, change.forgets());
      moved = change.removing(new FileChanges(files, theirs, files.table(merged)).changedData());
    } else {
      throw ConflictException.on(before.name());
    }
    var after =
        new TableEntry(
            before.name(), rewrites ? editor.rewriteManifests(files.table(merged)) : merged);
    return before.hasContentOf(theirEntry)
        ? moved.movedOverMerges(theirEntry, after)
        : moved.movedTo(theirEntry, after);
  }

  private String rebaseRows(
      RowRebase.Versions versions, TableEntry ourEntry, Set<String> contested, boolean erases) {
    var ours = new Table(ourEntry, files, names);
    String merged =
        new RowRebase(
                storage.rowFinder(),
                editor,
                task ->
                    storage.merge(MergeTask.of(ours.source(), ours.rewriteTarget(), List.of(task))),
                versions)
            .run(contested, erases)
            .orElseThrow(() -> ConflictException.on(ourEntry.name()));
    // That version has their columns.
    return sameShape(versions.base(), versions.ours())
        ? merged
        : editor.apply(
            versions.ours(), new FileChanges(files, versions.ours(), files.table(merged)));
  }

  /** Such a column's default changed every row, though the rows kept their identity. */
  private static boolean filledNewColumn(TableMetadata old, TableMetadata now) {
    return IntStream.range(old.schema().columns().size(), now.schema().columns().size())
        .anyMatch(column -> TableSchema.firstDefault(now, column) != null);
  }

  private static void requireAffordable(TableEntry table, FileChanges changes, long maxCost) {
    if (changes.cost() > maxCost) {
      throw new TooCostly(table.name());
    }
  }

  private static boolean sameShape(TableMetadata a, TableMetadata b) {
    return a.lastColumnId() == b.lastColumnId()
        && a.schema().sameSchema(b.schema())
        && TableSchema.of(a).columns().equals(TableSchema.of(b).columns());
  }

  /** Whether rows written for one version are right for another, with NULL in its new columns. */
  private static boolean takesRowsOf(TableMetadata old, TableMetadata now) {
    List<TableColumn> columns = TableSchema.of(now).columns();
    int kept = old.schema().columns().size();
    return Collections.indexOfSubList(now.schema().columns(), old.schema().columns()) == 0
        && columns.subList(0, kept).equals(TableSchema.of(old).columns())
        && columns.stream().skip(kept).allMatch(TableColumn::acceptsAbsence);
  }
}
