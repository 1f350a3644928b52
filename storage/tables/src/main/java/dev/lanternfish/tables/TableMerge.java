package dev.lanternfish.tables;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.tables.iceberg.FileChanges;
import dev.lanternfish.tables.iceberg.MetadataFiles;
import dev.lanternfish.tables.iceberg.TableEditor;
import dev.lanternfish.tables.schema.TableColumn;
import dev.lanternfish.tables.schema.TableSchema;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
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

  TableMerge(MetadataFiles files, TableEditor editor) {
    this.files = files;
    this.editor = editor;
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
    return switch (change.reliance()) {
      case NOTHING -> found.map(theirs -> change.movedTo(theirs, theirs));
      case SHAPE -> {
        TableEntry theirs = found.orElseThrow(() -> ConflictException.on(before.name()));
        yield Optional.of(change.movedTo(theirs, merge(change, before, theirs, maxCost)));
      }
      case ROWS -> throw ConflictException.of(new ConflictException.Race(before.name(), true));
    };
  }

  private TableEntry merge(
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
      return theirEntry;
    }
    var our = new FileChanges(files, base, ours);
    var their = new FileChanges(files, base, theirs);
    boolean checksAbsence = !change.absence().added().isEmpty();
    if (checksAbsence || !change.removed().isEmpty()) {
      requireAffordable(their, maxCost);
      if (their.addedData().stream().anyMatch(change.absence()::mayBeIn)) {
        throw ConflictException.of(new ConflictException.Race(before.name(), true));
      }
      if (their.changedData().stream().anyMatch(change.removed()::contains)) {
        throw ConflictException.on(before.name());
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
    return new TableEntry(
        before.name(), rewrites ? editor.rewriteManifests(files.table(merged)) : merged);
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
