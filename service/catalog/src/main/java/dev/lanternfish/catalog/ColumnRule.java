package dev.lanternfish.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.google.common.collect.Sets;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * The only models that a column's values may be sent to. It is kept under the column's first id, so
 * it follows renames and changes of type, and binds older snapshots too.
 *
 * @param relation the oid of the column's table
 * @param origin the column that it was set on, for messages
 * @param releases the columns whose values it holds, if each of them had a {@link ColumnRelease}
 */
public record ColumnRule(
    String columnId,
    int relation,
    String origin,
    Set<String> models,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        Set<String> releases) {
  public static final Keyspace<ColumnRule> KEYSPACE = Keyspace.of("column-rule", ColumnRule.class);

  private static final String BY_NAME = "name/";

  /** A column that got a new id with a new type. */
  record Retyped(String columnId, int relation, String firstId) {
    static final Keyspace<Retyped> KEYSPACE = Keyspace.of("retyped-column", Retyped.class);
  }

  /**
   * A second key for the rule of a catalog's column. The other engine may make the table again,
   * with new ids, and its grants would then outlive the rule.
   */
  public static String keyByName(String table, String column) {
    return BY_NAME + Keyspace.path(table, column);
  }

  public boolean isByName() {
    return columnId.startsWith(BY_NAME);
  }

  /** Of a rule that {@link #isByName}. */
  public String columnName() {
    return columnId.substring(columnId.indexOf('/', BY_NAME.length()) + 1);
  }

  public static void removeIf(CatalogView catalog, Predicate<ColumnRule> unwanted) {
    catalog.removeAll(
        KEYSPACE,
        catalog.list(KEYSPACE).stream().filter(unwanted).map(ColumnRule::columnId).toList());
  }

  public static String firstId(CatalogView catalog, String columnId) {
    return catalog.get(Retyped.KEYSPACE, columnId).map(Retyped::firstId).orElse(columnId);
  }

  public static void noteNewId(CatalogView catalog, int relation, String firstId, String newId) {
    catalog.put(Retyped.KEYSPACE, newId, new Retyped(newId, relation, firstId));
  }

  /** What is left once a column also holds values that are under another rule. */
  public ColumnRule and(ColumnRule other) {
    return new ColumnRule(
        columnId,
        relation,
        other.models.containsAll(models) ? origin : other.origin,
        new TreeSet<>(Sets.intersection(models, other.models)),
        releases.isEmpty() || other.releases.isEmpty()
            ? Set.of()
            : new TreeSet<>(Sets.union(releases, other.releases)));
  }

  public ColumnRule withReleases(Set<String> columns) {
    return new ColumnRule(columnId, relation, origin, models, columns);
  }

  /** The oid of the function that still releases all the columns whose values it holds. */
  public Optional<Integer> releaser(CatalogView catalog) {
    List<Optional<Integer>> functions =
        releases.stream()
            .map(id -> catalog.get(ColumnRelease.KEYSPACE, id).map(ColumnRelease::function))
            .distinct()
            .toList();
    return functions.size() == 1 ? functions.getFirst() : Optional.empty();
  }

  /** Adds this rule to any that its column has. */
  public void tighten(CatalogView catalog) {
    Optional<ColumnRule> old = catalog.get(KEYSPACE, columnId);
    ColumnRule both = old.map(other -> other.and(this)).orElse(this);
    if (!old.equals(Optional.of(both))) {
      catalog.put(KEYSPACE, columnId, both);
    }
  }

  public ColumnRule on(String otherColumnId, int otherRelation) {
    return new ColumnRule(otherColumnId, otherRelation, origin, models, releases);
  }

  /** Removes the rules of the tables that nothing can read any more. */
  static void forgetUnused(CatalogView catalog) {
    Set<Integer> readable = new HashSet<>();
    catalog.list(Keyspace.RELATIONS).forEach(relation -> readable.add(relation.oid()));
    catalog.list(DroppedRelation.KEYSPACE).forEach(relation -> readable.add(relation.oid()));
    removeIf(catalog, rule -> !readable.contains(rule.relation));
    Set<String> inUse = new HashSet<>();
    catalog.list(KEYSPACE).forEach(rule -> inUse.addAll(rule.releases));
    ColumnRelease.removeIf(
        catalog,
        release -> !readable.contains(release.relation()) && !inUse.contains(release.columnId()));
    catalog.list(Retyped.KEYSPACE).stream()
        .filter(column -> !readable.contains(column.relation))
        .forEach(column -> catalog.remove(Retyped.KEYSPACE, column.columnId));
  }
}
