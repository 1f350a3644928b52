package dev.lanternfish.engine.query;

import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.planner.refresh.UnchangedRows;
import dev.lanternfish.planner.refresh.ViewRows;
import dev.lanternfish.tables.Table;
import dev.lanternfish.tables.iceberg.RowIdentity;
import dev.lanternfish.tables.spi.WrittenFile;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Gives each row that a refresh computes again, with the same values, the identity that it had.
 * Other views key their random answers and samples by that. See journal/kept-identities.md.
 */
final class KeptIdentities {
  private final StatementScope scope;
  private final Table view;
  private final ScanSource fresh;
  private final ScanSource pairs;

  private KeptIdentities(StatementScope scope, Table view, ScanSource fresh, ScanSource pairs) {
    this.scope = scope;
    this.view = view;
    this.fresh = fresh;
    this.pairs = pairs;
  }

  /**
   * Empty if no row that is added equals one that is removed.
   *
   * @param view as it was before the refresh
   */
  static Optional<KeptIdentities> find(
      StatementScope scope, Table view, Function<ViewRows, Rel> removed, List<WrittenFile> added) {
    // No other view has read a column that came with a new query.
    List<String> newColumns =
        scope.refreshing().flatMap(RelationEntry::materialized).orElseThrow().newColumns();
    List<Integer> compared =
        IntStream.range(0, view.columns().size())
            .filter(column -> !newColumns.contains(view.columns().get(column).name()))
            .boxed()
            .toList();
    if (view.rows() == 0 || added.isEmpty() || compared.isEmpty()) {
      return Optional.empty();
    }
    try (var scratch = new ScratchTables(scope, view)) {
      ScanSource fresh = scratch.withOnly(view, added);
      Query pairs = UnchangedRows.pairs(view.source(), removed, fresh, compared);
      return scratch
          .storeForThisRun(scope, "unchanged rows", pairs)
          .map(stored -> new KeptIdentities(scope, view, fresh, stored));
    }
  }

  /** Returns the files to commit in place of those that are added. */
  static List<WrittenFile> apply(
      StatementScope scope, Table view, Function<ViewRows, Rel> removed, List<WrittenFile> added) {
    return find(scope, view, removed, added).map(kept -> kept.rewrite(added)).orElse(added);
  }

  /** Returns the files to commit in place of some of those that are added. */
  List<WrittenFile> rewrite(List<WrittenFile> files) {
    return files.isEmpty()
        ? files
        : new Queries(scope)
            .writeAside(
                UnchangedRows.withOldIdentities(
                    fresh, files.stream().map(view::locationOf).toList(), pairs),
                view.writeTarget(RowIdentity.WITH_TRACE));
  }
}
