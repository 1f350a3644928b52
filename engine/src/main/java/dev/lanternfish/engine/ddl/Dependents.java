package dev.lanternfish.engine.ddl;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.engine.catalog.Draft;
import dev.lanternfish.engine.catalog.Keyspace;
import dev.lanternfish.engine.catalog.RelationEntry;
import dev.lanternfish.sql.statement.QualifiedName;
import java.util.ArrayList;
import java.util.List;

/** Finds the views that a change to a relation would break. */
final class Dependents {
  private Dependents() {}

  /** The views that read a relation, directly or through other views. */
  static List<RelationEntry> of(Draft catalog, RelationEntry relation) {
    List<RelationEntry> others = new ArrayList<>(catalog.list(Keyspace.RELATIONS));
    List<RelationEntry> found = new ArrayList<>(List.of(relation));
    for (int i = 0; i < found.size(); i++) {
      QualifiedName read = found.get(i).qualifiedName();
      List<RelationEntry> readers = others.stream().filter(view -> view.dependsOn(read)).toList();
      others.removeAll(readers);
      found.addAll(readers);
    }
    return found.subList(1, found.size());
  }

  static void requireNone(Draft catalog, RelationEntry relation, String action) {
    List<RelationEntry> views = of(catalog, relation);
    if (!views.isEmpty()) {
      throw new SqlException(
          SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
          "cannot %s %s because view %s depends on it"
              .formatted(action, relation.name(), views.getFirst().name()));
    }
  }
}
