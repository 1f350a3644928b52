package dev.lanternfish.engine.admin;

import dev.lanternfish.catalog.Access;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.ColumnRelease;
import dev.lanternfish.catalog.DefaultPrivileges;
import dev.lanternfish.catalog.DroppedRelation;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.LocationEntry;
import dev.lanternfish.catalog.ModelEntry;
import dev.lanternfish.catalog.NotifierEntry;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.catalog.SchemaEntry;
import dev.lanternfish.engine.ddl.Premises;
import dev.lanternfish.engine.ddl.RelationCommands;
import dev.lanternfish.engine.ddl.SchemaCommands;
import dev.lanternfish.engine.job.JobOwners;
import dev.lanternfish.engine.query.StatementScope;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** REASSIGN OWNED and DROP OWNED, which clear the way for dropping a role. */
final class Ownership {
  private final StatementScope scope;

  Ownership(StatementScope scope) {
    this.scope = scope;
  }

  void reassign(String role, String heir) {
    scope.change(
        catalog -> {
          catalog.require(Keyspace.ROLES, role);
          catalog.require(Keyspace.ROLES, heir);
          UnaryOperator<Access> handOn =
              access -> access.owner().equals(role) ? access.withOwner(heir) : access;
          ColumnRelease.endFor(
              catalog,
              catalog.list(Keyspace.RELATIONS).stream()
                  .filter(
                      each -> !handOn.apply(each.access()).owner().equals(each.access().owner()))
                  .map(RelationEntry::oid)
                  .collect(Collectors.toSet()));
          changeAll(catalog, handOn);
          JobOwners.reassign(catalog, role, heir);
        });
  }

  /** Drops the role's relations and schemas, and revokes what it was granted. */
  void drop(String role, boolean cascade) {
    scope.catalog().require(Keyspace.ROLES, role);
    String what = "what " + role + " owns";
    List<RelationEntry> relations =
        Premises.choose(
            scope.transaction(),
            what,
            catalog ->
                catalog.list(Keyspace.RELATIONS).stream()
                    .filter(relation -> relation.access().owner().equals(role))
                    .toList());
    List<String> schemas =
        Premises.rely(
            scope.transaction(),
            what,
            catalog ->
                catalog.list(Keyspace.SCHEMAS).stream()
                    .filter(schema -> schema.access().owner().equals(role))
                    .map(SchemaEntry::name)
                    .toList());
    new RelationCommands(scope).drop(relations, cascade);
    schemas.forEach(schema -> new SchemaCommands(scope).dropSchema(schema, cascade));
    scope.change(
        catalog -> {
          changeAll(catalog, access -> access.revokeAll(role));
          changeAll(
              catalog, access -> access.withRowSecurity(access.rowSecurity().withoutRole(role)));
          DefaultPrivileges.forgetRole(catalog, role);
        });
  }

  private static void changeAll(CatalogView catalog, UnaryOperator<Access> change) {
    for (RelationEntry each : catalog.list(Keyspace.RELATIONS)) {
      ifChanged(
          each.access(),
          change,
          access -> catalog.put(Keyspace.RELATIONS, each.key(), each.withAccess(access)));
    }
    for (SchemaEntry each : catalog.list(Keyspace.SCHEMAS)) {
      ifChanged(
          each.access(),
          change,
          access ->
              catalog.put(Keyspace.SCHEMAS, each.name(), new SchemaEntry(each.name(), access)));
    }
    for (ModelEntry each : catalog.list(Keyspace.MODELS)) {
      ifChanged(
          each.access(),
          change,
          access -> catalog.put(Keyspace.MODELS, each.name(), each.withAccess(access)));
    }
    for (LocationEntry each : catalog.list(LocationEntry.KEYSPACE)) {
      ifChanged(
          each.access(),
          change,
          access -> catalog.put(LocationEntry.KEYSPACE, each.name(), each.withAccess(access)));
    }
    for (NotifierEntry each : catalog.list(NotifierEntry.KEYSPACE)) {
      ifChanged(
          each.access(),
          change,
          access -> catalog.put(NotifierEntry.KEYSPACE, each.name(), each.withAccess(access)));
    }
    DroppedRelation.changeAll(catalog, change);
  }

  private static void ifChanged(Access old, UnaryOperator<Access> change, Consumer<Access> put) {
    Access changed = change.apply(old);
    if (!changed.equals(old)) {
      put.accept(changed);
    }
  }
}
