package dev.lanternfish.engine.ddl;

import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Dependency;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.ModelEntry;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.sql.syntax.QualifiedName;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Finds the views and functions that a change to a relation would break, and keeps the others in
 * step.
 */
public final class Dependents {
  private Dependents() {}

  static boolean isCircular(CatalogView catalog, RelationEntry relation) {
    return catalog.dependents(relation).stream()
        .anyMatch(dependent -> dependent.oid() == relation.oid());
  }

  /** The views whose own queries use the column at a position. */
  static List<RelationEntry> ofColumn(CatalogView catalog, RelationEntry table, int position) {
    return catalog.list(Keyspace.RELATIONS).stream()
        .filter(view -> view.dependsOn(table.qualifiedName(), position))
        .toList();
  }

  /** The views whose own queries hold {@code model => 'name'}, or that keep its answers. */
  public static List<RelationEntry> ofModel(CatalogView catalog, String model) {
    Pattern argument = argumentNaming(model);
    return catalog.list(Keyspace.RELATIONS).stream()
        .filter(
            entry ->
                entry.query().orElse(null) instanceof RelationEntry.View view
                    && (argument.matcher(view.sql()).find()
                        || entry
                            .materialized()
                            .filter(its -> its.keepsAnswersOf(model))
                            .isPresent()))
        .toList();
  }

  static List<String> modelsNamedIn(CatalogView catalog, RelationEntry.View view) {
    return catalog.list(Keyspace.MODELS).stream()
        .map(ModelEntry::name)
        .filter(model -> argumentNaming(model).matcher(view.sql()).find())
        .toList();
  }

  private static Pattern argumentNaming(String model) {
    return Pattern.compile(
        "(?i:\\bmodel)\"?\\s*(=>|:=)\\s*'" + Pattern.quote(model.replace("'", "''")) + "'(?!')");
  }

  public static void requireNone(List<RelationEntry> views, SqlState state, String action) {
    if (!views.isEmpty()) {
      throw new SqlException(
          state,
          "cannot %s because %s %s depends on it"
              .formatted(action, views.getFirst().kind(), views.getFirst().name()));
    }
  }

  /** Fails with the first of the relations that a view in the catalog still reads. */
  static void requireNoneOfDropped(CatalogView catalog, Collection<RelationEntry> dropped) {
    Set<QualifiedName> read =
        catalog.list(Keyspace.RELATIONS).stream()
            .flatMap(each -> each.query().stream())
            .flatMap(view -> view.dependencies().stream())
            .map(Dependency::target)
            .collect(Collectors.toSet());
    for (RelationEntry relation : dropped) {
      if (read.contains(relation.qualifiedName())) {
        requireNone(
            catalog.dependents(relation),
            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
            "drop " + relation.kind() + " " + relation.name());
      }
    }
  }

  /** Tells the views that name a relation of a change to it. */
  static void update(
      CatalogView catalog, RelationEntry relation, UnaryOperator<Dependency> change) {
    QualifiedName name = relation.qualifiedName();
    for (RelationEntry other : catalog.list(Keyspace.RELATIONS)) {
      if (other.dependsOn(name) && other.query().orElse(null) instanceof RelationEntry.View view) {
        catalog.put(Keyspace.RELATIONS, other.key(), other.withQuery(view.following(name, change)));
      }
    }
    DependentPolicies.update(catalog, relation, change);
  }
}
