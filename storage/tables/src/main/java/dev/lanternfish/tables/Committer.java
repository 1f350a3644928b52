package dev.lanternfish.tables;

import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Change;
import dev.lanternfish.tables.iceberg.FileNames;
import dev.lanternfish.tables.iceberg.TableEditor;
import dev.lanternfish.tables.spi.WrittenFile;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Turns a transaction's staged changes into one entry of the catalog. */
final class Committer {
  /** The manifest entries that a merge may read while other commits wait for it. */
  private static final long MERGE_COST_IN_COMMIT = 500;

  /** After so many catch-ups that came too late, the commit merges at any cost. */
  private static final int CATCH_UPS = 5;

  private final Tables tables;
  private final StagedChanges staged;
  private final FileNames names;
  private final TableEditor editor;
  private final @Nullable String claimant;

  /**
   * @param claimant the job whose {@link WriteClaim} the commit may pass
   */
  Committer(
      Tables tables,
      StagedChanges staged,
      FileNames names,
      TableEditor editor,
      @Nullable String claimant) {
    this.tables = tables;
    this.staged = staged;
    this.names = names;
    this.editor = editor;
    this.claimant = claimant;
  }

  /** Commits changes that edit no table, with an append of these files. */
  CatalogSnapshot commitInGroup(
      TableName table, List<WrittenFile> files, Function<CatalogSnapshot, Change> last) {
    Function<CatalogSnapshot, Change> rest =
        newest -> {
          requireKept(newest);
          // Throws unless the table is the same, and still takes these rows.
          var _ = staged.merged(newest, Long.MAX_VALUE);
          String folder = TableEntry.find(newest, table).orElseThrow().folder();
          Retention.requireKept(names.catalogVersion(), Retention.horizon(newest, folder));
          WriteClaim.check(newest, table, false, claimant);
          Change all = staged.replay(newest, true);
          return all.and(last.apply(newest.with(all)));
        };
    return tables.appends().commit(table, new AppendGroups.Append(files, editor, rest));
  }

  /** Takes a last step, which is given the catalog without and with the transaction's changes. */
  CatalogSnapshot commit(BiFunction<CatalogSnapshot, CatalogSnapshot, Change> last) {
    // A job's pin does not hold the versions that it merges onto.
    try (var _ = tables.hold(tables.catalog().cached().version())) {
      for (int attempt = 1; ; attempt++) {
        long maxCost = attempt > CATCH_UPS ? Long.MAX_VALUE : MERGE_COST_IN_COMMIT;
        try {
          return tables
              .catalog()
              .commit(
                  newest -> {
                    requireKept(newest);
                    // Others' changes in the same entry may never commit, so nothing of them is
                    // kept.
                    staged.mergeOnto(newest.committed(), maxCost);
                    List<TableChange> proposed = staged.merged(newest, maxCost);
                    proposed.forEach(change -> WriteClaim.check(newest, change, claimant));
                    Change all =
                        StagedChanges.writes(proposed, newest)
                            .and(noteNewFiles(proposed, newest))
                            .and(staged.replay(newest, true));
                    return all.and(last.apply(newest, newest.with(all)));
                  });
        } catch (TableMerge.TooCostly _) {
          CatalogSnapshot newest = tables.catalog().snapshot();
          requireKept(newest);
          staged.mergeOnto(newest, Long.MAX_VALUE);
        }
      }
    }
  }

  /**
   * Writes the changed tables' entries again, with {@link TableEntry#newSince} for the collector.
   */
  private Change noteNewFiles(List<TableChange> proposed, CatalogSnapshot newest) {
    Change all = Change.NONE;
    for (TableChange change : proposed) {
      if (change.after() instanceof TableEntry after && !after.equals(change.before())) {
        all = all.and(after.following(change.before(), newest, editor.oldestFile()).put());
      }
    }
    return all;
  }

  /** Throws if the collector may have deleted a file that the changes name. */
  private void requireKept(CatalogSnapshot newest) {
    long version = names.catalogVersion();
    long oldest =
        names.forJob() && Retention.isPinned(newest, version) ? staged.mergedOnto() : version;
    Retention.requireKept(oldest, Retention.horizon(newest));
    for (TableChange change : staged.tables()) {
      if (change.after() instanceof TableEntry after && !after.equals(change.before())) {
        boolean spared =
            change.before() == null || Retention.isPinned(newest, version, after.folder());
        Retention.requireKept(spared ? oldest : version, Retention.horizon(newest, after.folder()));
      }
    }
  }
}
