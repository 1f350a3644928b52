package dev.lanternfish.engine.query;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.planner.refresh.RowDifferences;
import dev.lanternfish.planner.refresh.ViewRows;
import dev.lanternfish.tables.Table;
import dev.lanternfish.tables.iceberg.RowIdentity;
import dev.lanternfish.tables.spi.WrittenFile;
import java.util.List;
import java.util.Optional;

/**
 * Makes a view's rows those that a refresh has computed in full. Most of them are usually there
 * already, and then only the difference is stored. See journal/kept-identities.md.
 *
 * @param ordered whether the query orders its rows, so that the files must be all old or all new
 */
record FullRefresh(StatementScope scope, Table view, boolean ordered) {
  /**
   * @param groups as {@link RowDifferences#groups} gives them
   * @param mixed how many of those have both old and new rows
   */
  private record Difference(
      ScanSource fresh, ScanSource groups, long oldRows, long newRows, long mixed) {}

  void store(List<WrittenFile> written) {
    // The files of another query may hold columns that are gone.
    RelationEntry entry = scope.refreshing().orElseThrow();
    if (view.rows() == 0
        || written.isEmpty()
        || entry.materialized().orElseThrow().replacement() != null) {
      replaceAll(KeptIdentities.apply(scope, view, ViewRows::all, written));
      return;
    }
    Difference found = compare(written).orElse(null);
    if (found == null) {
      scope.transaction().changeTables().relyOnRows(view.name());
    } else if (found.oldRows == view.rows() && found.mixed == 0) {
      replaceAll(written);
    } else if (ordered || found.oldRows == view.rows()) {
      replaceAll(KeptIdentities.apply(scope, view, ViewRows::all, written));
    } else {
      storeOnly(found);
    }
  }

  private void replaceAll(List<WrittenFile> files) {
    scope.transaction().changeTables().replace(view.name(), view.files(), files);
  }

  /** Empty if nothing differs. */
  private Optional<Difference> compare(List<WrittenFile> written) {
    try (var scratch = new ScratchTables(scope, view)) {
      ScanSource fresh = scratch.withOnly(view, written);
      return scratch
          .storeForThisRun(
              scope, "differing rows", RowDifferences.groups(view.source(), fresh, ordered))
          .map(
              groups -> {
                List<Long> totals =
                    new Queries(scope)
                        .collectAside(RowDifferences.totals(groups)).getFirst().stream()
                            .map(total -> (Long) requireNonNull(total))
                            .toList();
                return new Difference(fresh, groups, totals.get(0), totals.get(1), totals.get(2));
              });
    }
  }

  private void storeOnly(Difference found) {
    List<WrittenFile> added =
        found.newRows == 0
            ? List.of()
            : new Queries(scope)
                .writeAside(
                    RowDifferences.copyOf(found.fresh, found.groups),
                    view.writeTarget(RowIdentity.AFTER_IDENTITY));
    if (found.oldRows == 0) {
      scope.transaction().changeTables().append(view.name(), added);
      return;
    }
    Query places = RowDifferences.placesIn(view.source(), found.groups);
    ScanSource stale;
    try (var scratch = new ScratchTables(scope, view)) {
      stale = scratch.storeForThisRun(scope, "stale rows", places).orElseThrow();
    }
    new StaleRows(scope, view, ViewRows.placesIn(stale)).replaceWith(added, found.mixed > 0);
  }
}
