package dev.lanternfish.engine.ddl;

import com.google.common.collect.Lists;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Dependency;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.Policy;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.catalog.RequiredPrivilege;
import dev.lanternfish.catalog.SqlTransaction;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.sql.syntax.QualifiedName;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * The row policies that a change to a relation would break, as {@link Dependents} has the views.
 */
record DependentPolicies(Predicate<Dependency> isBroken) {
  record Found(RelationEntry table, Policy policy) {
    String describe() {
      return "policy " + policy.name() + " on table " + table.name();
    }
  }

  static DependentPolicies of(Collection<RelationEntry> relations) {
    Set<QualifiedName> names =
        relations.stream().map(RelationEntry::qualifiedName).collect(Collectors.toSet());
    return new DependentPolicies(on -> names.contains(on.target()));
  }

  static DependentPolicies ofColumn(RelationEntry table, int position) {
    return new DependentPolicies(
        on -> on.target().equals(table.qualifiedName()) && on.uses(position));
  }

  List<Found> in(CatalogView catalog) {
    return catalog.list(Keyspace.RELATIONS).stream()
        .flatMap(
            table ->
                table.access().rowSecurity().policies().stream()
                    .filter(policy -> policy.hasDependency(isBroken))
                    .map(policy -> new Found(table, policy)))
        .toList();
  }

  void requireNone(CatalogView catalog, SqlState state, String action) {
    List<Found> found = in(catalog);
    if (!found.isEmpty()) {
      throw new SqlException(
          state,
          "cannot %s because %s depends on it".formatted(action, found.getFirst().describe()));
    }
  }

  /** Fails if a policy in the catalog still reads one of the relations. */
  static void requireNoneOfDropped(CatalogView catalog, Collection<RelationEntry> dropped) {
    List<Found> found = of(dropped).in(catalog);
    if (found.isEmpty()) {
      return;
    }
    for (RelationEntry relation : dropped) {
      DependentPolicies ofOne = of(List.of(relation));
      if (found.getFirst().policy().hasDependency(ofOne.isBroken)) {
        ofOne.requireNone(
            catalog,
            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
            "drop " + relation.kind() + " " + relation.name());
      }
    }
  }

  /** Drops those of the transaction's snapshot, and returns them. */
  List<Found> drop(SqlTransaction work) {
    Premises.rely(
        work,
        "the policies that the drop cascades to",
        catalog -> Lists.transform(in(catalog), Found::describe));
    List<Found> found = in(work.catalog());
    for (Found each : found) {
      work.change(
          catalog ->
              catalog.put(
                  Keyspace.RELATIONS,
                  each.table().key(),
                  catalog
                      .latest(each.table())
                      .withRowSecurity(old -> PolicyCommands.without(old, each.policy()))));
    }
    return found;
  }

  /** Without a restrictive policy, its table's readers see more, as after a grant. */
  static void requireMayDrop(StatementScope scope, List<Found> dropped) {
    if (dropped.stream()
        .anyMatch(each -> each.policy().restrictive() && each.table().access().hasOtherReaders())) {
      scope.require(new RequiredPrivilege.Sharing());
    }
  }

  /** Tells the policies that name a relation of a change to it. */
  static void update(
      CatalogView catalog, RelationEntry relation, UnaryOperator<Dependency> change) {
    of(List.of(relation)).in(catalog).stream()
        .map(Found::table)
        .distinct()
        .forEach(
            table ->
                catalog.put(
                    Keyspace.RELATIONS,
                    table.key(),
                    table.withRowSecurity(
                        old ->
                            old.withPolicies(
                                old.policies().stream()
                                    .map(
                                        policy ->
                                            policy.following(relation.qualifiedName(), change))))));
  }
}
