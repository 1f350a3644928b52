package dev.lanternfish.tables;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.tables.iceberg.FileChanges;
import dev.lanternfish.tables.iceberg.Merges;
import dev.lanternfish.tables.iceberg.MetadataFiles;
import dev.lanternfish.tables.iceberg.TableEditor;
import dev.lanternfish.tables.schema.TableColumn;
import dev.lanternfish.tables.schema.TableSchema;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.TableMetadata;

/**
 * Carries a transaction's change of a table over another's that committed first, or finds that it
 * relied on something that the other changed. The smaller change is repeated on the result of the
 * larger, so that a large write loses little by losing a race to a small one.
 */
final class TableMerge {
  /** The merge would read more manifest entries than it was allowed to. */
  static final class TooCostly extends RuntimeException {}

  private final MetadataFiles files;
  private final TableEditor editor;
  private final long snapshotVersion;
  private boolean undidMerges;

  /** Takes the catalog version on which the transaction began. */
  TableMerge(MetadataFiles files, TableEditor editor, long snapshotVersion) {
    this.files = files;
    this.editor = editor;
    this.snapshotVersion = snapshotVersion;
  }

  /** If so, the changes may name files of any version since the transaction began. */
  boolean undidMerges() {
    return undidMerges;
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
        boolean mayUndo = snapshotVersion >= Retention.horizon(catalog, theirs.folder());
        yield Optional.of(merge(change, before, theirs, mayUndo, maxCost));
      }
      case ROWS -> throw ConflictException.of(new ConflictException.Race(before.name(), true));
    };
  }

  /**
   * @param mayUndo whether the files that were merged since the transaction began are still kept
   */
  private TableChange merge(
      TableChange change, TableEntry before, TableEntry theirEntry, boolean mayUndo, long maxCost) {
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

    var our = new FileChanges(files, base, ours);
    var their = new FileChanges(files, base, theirs);
    List<DataFile> undone = List.of();
    if (!change.absence().added().isEmpty() || !change.removed().isEmpty()) {
      requireAffordable(their, maxCost);
      var merges = new Merges(files, theirs, their);
      if (merges.addedData().stream().anyMatch(change.absence()::mayBeIn)) {
        throw ConflictException.of(new ConflictException.Race(before.name(), true));
      }
      undone = merges.holding(change.removed());
      if (merges.changedData().stream().anyMatch(change.removed()::contains)
          || (!undone.isEmpty() && !mayUndo)) {
        throw ConflictException.on(before.name());
      }
      if (!undone.isEmpty()) {
        undidMerges = true;
        theirs = files.table(merges.undo(editor, undone));
        their = new FileChanges(files, base, theirs);
      }
    }

    boolean repeatOurs = theyAltered || (!weAltered && our.cost() <= their.cost());
    FileChanges repeated = repeatOurs ? our : their;
    requireAffordable(repeated, maxCost);
    // Their manifests descend from those that we rewrote, and our removals are listed once more.
    boolean rewrites = repeatOurs && change.forgets();
    if (rewrites) {
      requireAffordable(their, maxCost);
    }
    String merged = editor.apply(repeatOurs ? theirs : ours, repeated);
    var after =
        new TableEntry(
            before.name(), rewrites ? editor.rewriteManifests(files.table(merged)) : merged);
    return before.hasContentOf(theirEntry)
        ? change.removing(undone).movedOverMerges(theirEntry, after)
        : change.removing(undone).movedTo(theirEntry, after);
  }

  private static void requireAffordable(FileChanges changes, long maxCost) {
    if (changes.cost() > maxCost) {
      throw new TooCostly();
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
