package dev.lanternfish.tables.iceberg;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import dev.lanternfish.tables.iceberg.RowFinder.Found;
import dev.lanternfish.tables.spi.WrittenFile;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.TableMetadata;

/**
 * Repeats our change of a table on theirs, when both changed some of the same files. The rows of
 * those files stay where they have put them: we mark there the ones that we deleted, and drop our
 * copies of the others. For one use. See journal/automatic-merges.md.
 */
public final class RowRebase {
  /** A version of a table, and two that were made from it. */
  public record Versions(TableMetadata base, TableMetadata ours, TableMetadata theirs) {}

  private final RowFinder finder;
  private final TableEditor editor;
  private final Function<FileScanTask, WrittenFile> rewrite;
  private final TableMetadata base;
  private final TableMetadata ours;
  private final TableMetadata theirs;

  /** What their version loses and gains, by location. */
  private final Map<String, ContentFile<?>> removed = new LinkedHashMap<>();

  private final Map<String, ContentFile<?>> added = new LinkedHashMap<>();

  /**
   * @param rewrite copies one of our files without its marked rows
   */
  public RowRebase(
      RowFinder finder,
      TableEditor editor,
      Function<FileScanTask, WrittenFile> rewrite,
      Versions versions) {
    this.finder = finder;
    this.editor = editor;
    this.rewrite = rewrite;
    base = versions.base;
    ours = versions.ours;
    theirs = versions.theirs;
  }

  /**
   * Stores the version with both changes. Empty if both deleted or updated one row, or if we meant
   * to get rid of a file that they have kept.
   *
   * @param erases whether our change must leave none of the files that it removed
   */
  public Optional<String> run(Set<String> contested, boolean erases) {
    var our = new FileChanges(finder.metadata(), base, ours);
    var their = new FileChanges(finder.metadata(), base, theirs);
    List<FileScanTask> shared = finder.tasks(base, contested);
    Function<FileChanges, Set<String>> successors =
        side ->
            Sets.union(
                contested,
                RowFinder.beside(
                    Lists.transform(shared, FileScanTask::file), side.addedData(), base));

    RowSet rows = finder.rowsOf(base, shared);
    List<Found> keptByUs = finder.find(rows, ours, successors.apply(our));
    RowSet deletedByUs = rows.without(RowFinder.union(keptByUs));
    List<Found> toDelete = finder.find(deletedByUs, theirs, successors.apply(their));
    boolean compacts = erases || deletedByUs.isEmpty();
    if (!deletedByUs.without(RowFinder.union(toDelete)).isEmpty()
        || (compacts && !finder.tasks(theirs, contested).isEmpty())) {
      return Optional.empty();
    }

    putUncontested(our.removed(), contested, removed);
    putUncontested(our.added(), contested, added);
    keptByUs.stream()
        .filter(found -> !contested.contains(found.task().file().location()))
        .forEach(this::dropCopies);
    toDelete.forEach(this::delete);
    return Optional.of(
        editor.change(theirs, List.copyOf(removed.values()), List.copyOf(added.values())));
  }

  private static void putUncontested(
      List<ContentFile<?>> files, Set<String> contested, Map<String, ContentFile<?>> into) {
    for (ContentFile<?> file : files) {
      String data = file instanceof DeleteFile marks ? marks.referencedDataFile() : file.location();
      if (!contested.contains(data)) {
        put(into, file);
      }
    }
  }

  /** Marks would not do: a copy of a row that they have erased must not enter the table. */
  private void dropCopies(Found copies) {
    added.remove(copies.task().file().location());
    copies.task().deletes().forEach(marks -> added.remove(marks.location()));
    if (!copies.isEveryRow()) {
      DeleteFile marks = editor.mark(ours, copies.task(), copies.positions());
      FileScanTask rest = ManifestIndex.tasksOf(ours).apply(copies.task().file(), List.of(marks));
      put(added, TableEditor.dataFile(ours, rewrite.apply(rest)));
    }
  }

  private void delete(Found rows) {
    rows.task().deletes().forEach(marks -> put(removed, marks));
    if (rows.isEveryRow()) {
      put(removed, rows.task().file());
    } else {
      put(added, editor.mark(theirs, rows.task(), rows.positions()));
    }
  }

  private static void put(Map<String, ContentFile<?>> files, ContentFile<?> file) {
    files.put(file.location(), file);
  }
}
