package dev.lanternfish.engine.ddl;

import dev.lanternfish.engine.catalog.Access;
import dev.lanternfish.engine.catalog.Keyspace;
import dev.lanternfish.engine.catalog.Principal;
import dev.lanternfish.engine.catalog.RelationEntry;
import dev.lanternfish.engine.catalog.SchemaEntry;
import dev.lanternfish.engine.query.Scope;
import dev.lanternfish.sql.statement.AccessStatement.Grant;
import dev.lanternfish.sql.statement.AccessStatement.Revoke;
import dev.lanternfish.sql.statement.AccessStatement.Securable;
import java.util.List;
import java.util.function.BiFunction;

/** Grants and revokes privileges on the objects that the user owns. */
final class Grants {
  private final Scope scope;

  Grants(Scope scope) {
    this.scope = scope;
  }

  void grant(Grant grant) {
    change(grant.on(), grant.grantees(), (on, role) -> on.grant(role, grant.privileges()));
  }

  void revoke(Revoke revoke) {
    change(revoke.on(), revoke.grantees(), (on, role) -> on.revoke(role, revoke.privileges()));
  }

  private void change(
      Securable on, List<String> grantees, BiFunction<Access, String, Access> change) {
    Principal principal = scope.principal();
    for (String grantee : grantees) {
      if (!grantee.equals(Access.PUBLIC)) {
        scope.change(catalog -> catalog.require(Keyspace.ROLES, grantee));
      }
      AccessUpdate update =
          (access, kind, name) -> {
            principal.requireOwner(access, kind, name);
            return change.apply(access, grantee);
          };
      switch (on) {
        case Securable.Tables tables ->
            tables.names().forEach(name -> changeRelation(scope.names().require(name), update));
        case Securable.AllTablesInSchemas all ->
            all.schemas().stream()
                .map(schema -> scope.catalog().require(Keyspace.SCHEMAS, schema))
                .flatMap(schema -> scope.catalog().list(Keyspace.RELATIONS, schema.name()).stream())
                .toList()
                .forEach(relation -> changeRelation(relation, update));
        case Securable.Models models -> models.names().forEach(name -> changeModel(name, update));
        case Securable.Schemas schemas ->
            schemas.names().forEach(name -> changeSchema(name, update));
      }
    }
  }

  private void changeRelation(RelationEntry relation, AccessUpdate update) {
    scope.changeRelation(
        relation, old -> old.withAccess(update.apply(old.access(), old.kind(), old.name())));
  }

  private void changeModel(String name, AccessUpdate update) {
    scope.change(
        catalog ->
            catalog.update(
                Keyspace.MODELS,
                name,
                old -> old.withAccess(update.apply(old.access(), "model", name))));
  }

  private void changeSchema(String name, AccessUpdate update) {
    scope.change(
        catalog ->
            catalog.update(
                Keyspace.SCHEMAS,
                name,
                old -> new SchemaEntry(name, update.apply(old.access(), "schema", name))));
  }

  private interface AccessUpdate {
    Access apply(Access access, String kind, String name);
  }
}
