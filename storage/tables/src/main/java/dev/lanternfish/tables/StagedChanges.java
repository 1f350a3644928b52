package dev.lanternfish.tables;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.Requests;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Change;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;

/** A transaction's changes of tables and other keys, and their move onto newer catalogs. */
final class StagedChanges {
  /** How far the changes had come at a savepoint. */
  record Mark(int steps, List<TableChange> changes) {}

  /**
   * @param isCondition whether it only checks something, which the snapshot may predate
   */
  private record Step(Function<CatalogSnapshot, Change> action, boolean isCondition) {}

  private final TableMerge merge;
  private final List<Step> steps = new ArrayList<>();

  /** By the entry that each leaves, or else by a key of its own. The last to be changed is last. */
  private final Map<Object, TableChange> changes = new LinkedHashMap<>();

  private CatalogSnapshot base;
  private CatalogSnapshot view;

  /** The oldest version after its own whose files the changes may name. */
  private long mergedOnto = Long.MAX_VALUE;

  StagedChanges(CatalogSnapshot base, TableMerge merge) {
    this.merge = merge;
    this.base = base;
    view = base;
  }

  CatalogSnapshot base() {
    return base;
  }

  /** The base with the changes. */
  CatalogSnapshot view() {
    return view;
  }

  List<TableChange> tables() {
    return List.copyOf(changes.values());
  }

  private void setTables(List<TableChange> all) {
    changes.clear();
    all.forEach(this::add);
  }

  private void add(TableChange change) {
    changes.put(Objects.<Object>requireNonNullElseGet(change.after(), Object::new), change);
  }

  long mergedOnto() {
    return mergedOnto;
  }

  CatalogSnapshot definitionsOn(CatalogSnapshot newer) {
    return newer.version() == base.version() ? view : newer.with(replay(newer, true));
  }

  void update(Function<CatalogSnapshot, Change> step) {
    view = view.with(step.apply(view));
    steps.add(new Step(step, false));
  }

  void require(Consumer<CatalogSnapshot> condition) {
    steps.add(
        new Step(
            catalog -> {
              condition.accept(catalog);
              return Change.NONE;
            },
            true));
  }

  boolean hasEditedTables() {
    return changes.values().stream()
        .anyMatch(change -> !Objects.equals(change.before(), change.after()));
  }

  boolean reliesOnRows() {
    return changes.values().stream()
        .anyMatch(change -> change.reliance() == TableChange.Reliance.ROWS);
  }

  /** What has been done so far to the table that the view has as this entry. */
  TableChange changeOf(TableEntry entry) {
    return changes.getOrDefault(entry, TableChange.of(entry, entry));
  }

  /** Replaces the change of the table that had this name. */
  void record(TableName name, TableChange change) {
    TableEntry old = TableEntry.find(view, name).orElse(null);
    changes.remove(old);
    add(change);
    if (!Objects.equals(old, change.after())) {
      Change put = change.after() instanceof TableEntry after ? after.put() : Change.NONE;
      view = view.with(Change.NONE.delete(TableEntry.key(name)).and(put));
    }
  }

  void endLookUps() {
    changes.replaceAll((_, change) -> change.with(change.absence().afterLookUp()));
  }

  Mark mark() {
    return new Mark(steps.size(), tables());
  }

  void rollbackTo(Mark mark) {
    steps.subList(mark.steps, steps.size()).clear();
    setTables(mark.changes);
    moveTo(base, false);
  }

  void clear() {
    steps.clear();
    changes.clear();
  }

  /** Keeps the result, so that the next lost race starts from here. */
  void mergeOnto(CatalogSnapshot committed, long maxCost) {
    List<TableChange> moved = merged(committed, maxCost);
    if (!moved.equals(tables())) {
      mergedOnto = Math.min(mergedOnto, committed.version());
      setTables(moved);
    }
  }

  void moveTo(CatalogSnapshot catalog, boolean withConditions) {
    List<TableChange> moved = merged(catalog, Long.MAX_VALUE);
    view = catalog.with(writes(moved, catalog).and(replay(catalog, withConditions)));
    setTables(moved);
    base = catalog;
  }

  List<TableChange> merged(CatalogSnapshot onto, long maxCost) {
    Function<TableChange, Optional<TableChange>> move = change -> merge.onto(onto, change, maxCost);
    // Other commits wait for the cheap merges, each of which takes a few requests to the store.
    boolean sideBySide =
        maxCost < Long.MAX_VALUE
            && changes.values().stream().filter(change -> needsMerge(change, onto)).count() > 1;
    return (sideBySide
            ? Requests.map(changes.values(), move).stream()
            : changes.values().stream().map(move))
        .flatMap(Optional::stream)
        .toList();
  }

  private static boolean needsMerge(TableChange change, CatalogSnapshot onto) {
    return change.reliance() == TableChange.Reliance.SHAPE
        && change.before() instanceof TableEntry before
        && !TableEntry.find(onto, before.name()).equals(Optional.of(before));
  }

  /** Names are freed first, since one table may take another's. */
  static Change writes(List<TableChange> changes, CatalogSnapshot onto) {
    List<TableChange> real =
        changes.stream().filter(each -> !Objects.equals(each.before(), each.after())).toList();
    Change all = Change.NONE;
    for (TableChange change : real) {
      if (change.before() instanceof TableEntry before) {
        all = all.delete(TableEntry.key(before.name()));
      }
    }
    for (TableChange change : real) {
      if (change.after() instanceof TableEntry after) {
        String key = TableEntry.key(after.name());
        if (onto.contains(key) && !all.writes().containsKey(key)) {
          throw new ConflictException(duplicate(after.name()));
        }
        all = all.and(after.put());
      }
    }
    return all;
  }

  Change replay(CatalogSnapshot onto, boolean withConditions) {
    Change all = Change.NONE;
    CatalogSnapshot current = onto;
    try {
      for (Step step : steps) {
        if (withConditions || !step.isCondition()) {
          Change more = step.action().apply(current);
          all = all.and(more);
          current = current.with(more);
        }
      }
    } catch (SqlException e) {
      throw new ConflictException(e);
    }
    return all;
  }

  static SqlException duplicate(TableName name) {
    return new SqlException(SqlState.DUPLICATE_TABLE, "relation \"" + name + "\" already exists");
  }
}
