package dev.lanternfish.engine.query;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.planner.refresh.ViewRows;
import dev.lanternfish.sql.bind.RowPlaces;
import dev.lanternfish.tables.Table;
import dev.lanternfish.tables.iceberg.RowIdentity;
import dev.lanternfish.tables.spi.WrittenFile;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Rows that a refresh deletes from its view, by marking them or by writing their files again. */
final class StaleRows {
  private final StatementScope scope;
  private final Queries queries;
  private final Table view;
  private final RowPlaces places;
  private final Map<String, Long> rowsByFile = new TreeMap<>();

  StaleRows(StatementScope scope, Table view, RowPlaces places) {
    this.scope = scope;
    this.queries = new Queries(scope);
    this.view = view;
    this.places = places;
    for (var row : queries.collectAside(places.countByFile())) {
      rowsByFile.put((String) requireNonNull(row.get(0)), (Long) requireNonNull(row.get(1)));
    }
  }

  long count() {
    return rowsByFile.values().stream().mapToLong(Long::longValue).sum();
  }

  /**
   * @param mayBeEqual false if no fresh row has the values of a stale one
   */
  void replaceWith(List<WrittenFile> fresh, boolean mayBeEqual) {
    Set<String> marked = view.filesToMark(rowsByFile);
    Set<String> rewritten = Sets.difference(rowsByFile.keySet(), marked);
    Map<String, int[]> positions =
        marked.isEmpty()
            ? Map.of()
            : RowPlaces.readPositions(
                queries.collectAside(places.inFiles(marked).positionsByFile()));
    List<WrittenFile> written =
        new ArrayList<>(
            rowsByFile.isEmpty() || !mayBeEqual
                ? fresh
                : KeptIdentities.apply(
                    scope, view, stored -> stored.at(places, rowsByFile.keySet()), fresh));
    if (!rewritten.isEmpty()) {
      var stored = new ViewRows(view.source());
      Rel kept = stored.places().inFiles(rewritten).without(places);
      written.addAll(
          queries.writeAside(stored.copyOf(kept), view.writeTarget(RowIdentity.WITH_TRACE)));
    }
    scope.transaction().changeTables().replace(view.name(), rewritten, positions, written);
  }
}
