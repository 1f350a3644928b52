package dev.lanternfish.engine.admin;

import dev.lanternfish.catalog.Access;
import dev.lanternfish.catalog.CatalogEntry;
import dev.lanternfish.catalog.ColumnGrants;
import dev.lanternfish.catalog.DefaultPrivileges;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.LocationEntry;
import dev.lanternfish.catalog.NotifierEntry;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.catalog.RequiredPrivilege;
import dev.lanternfish.catalog.SchemaEntry;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.engine.ddl.TableAlterations;
import dev.lanternfish.engine.query.ColumnPrivileges;
import dev.lanternfish.engine.query.OutsideTables;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.pgwire.Notice;
import dev.lanternfish.sql.statement.AccessStatement;
import dev.lanternfish.sql.statement.AccessStatement.Grant;
import dev.lanternfish.sql.statement.AccessStatement.Privilege;
import dev.lanternfish.sql.statement.AccessStatement.Revoke;
import dev.lanternfish.sql.statement.AccessStatement.Securable;
import dev.lanternfish.sql.syntax.QualifiedName;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;

/** Grants and revokes privileges. */
final class Grants {
  private final StatementScope scope;

  Grants(StatementScope scope) {
    this.scope = scope;
  }

  void grant(Grant grant) {
    changeColumns(
        grant.on(),
        grant.columns(),
        grant.grantees(),
        (on, role, privileges, column) ->
            role.equals(on.owner()) ? on.columns() : on.columns().grant(role, privileges, column));
    if (grant.on() instanceof Securable.Tables tables) {
      for (QualifiedName name : tables.names()) {
        RelationEntry table = scope.names().require(name);
        if (table.isOutside()) {
          grant.privileges().forEach(privilege -> requireUsable(table, privilege));
          new OutsideTables(scope).register(table);
        }
      }
    }
    if (grant.on() instanceof Securable.Schemas schemas) {
      schemas.names().forEach(name -> registerIfOutside(name, grant.privileges()));
    }
    change(grant.on(), grant.grantees(), (on, role) -> on.grant(role, grant.privileges()));
  }

  /** A grant that has no use now must not come alive unnoticed in a later release. */
  private void requireUsable(RelationEntry table, Privilege privilege) {
    if (!table.supports(privilege, scope.catalog())) {
      throw SqlException.unsupported("granting " + privilege + " on this catalog's tables");
    }
  }

  private void registerIfOutside(String schema, Set<Privilege> privileges) {
    if (CatalogEntry.of(scope.catalog(), schema).orElse(null) instanceof CatalogEntry outside) {
      scope.require(new RequiredPrivilege.Administrator("grant privileges in a catalog"));
      if (privileges.contains(Privilege.CREATE)
          && !CatalogEntry.takesWrites(scope.catalog(), schema)) {
        throw SqlException.unsupported("granting CREATE in a read-only catalog");
      }
      scope.change(
          catalog -> {
            catalog.require(CatalogEntry.KEYSPACE, outside.name());
            if (!catalog.contains(Keyspace.SCHEMAS, schema)) {
              catalog.put(Keyspace.SCHEMAS, schema, SchemaEntry.outside(schema));
            }
          });
    }
  }

  void revoke(Revoke revoke) {
    change(revoke.on(), revoke.grantees(), (on, role) -> on.revoke(role, revoke.privileges()));
    changeColumns(
        revoke.on(),
        revoke.columns(),
        revoke.grantees(),
        (on, role, privileges, column) -> on.columns().revoke(role, privileges, column));
  }

  private interface ColumnChange {
    ColumnGrants apply(Access on, String role, Set<Privilege> privileges, String column);
  }

  private void changeColumns(
      Securable on, Map<String, Set<Privilege>> columns, List<String> roles, ColumnChange change) {
    if (columns.isEmpty()) {
      return;
    }
    for (QualifiedName name : ((Securable.Tables) on).names()) {
      RelationEntry relation = scope.names().require(name);
      Map<String, String> keys = new ColumnPrivileges(scope, relation).keysByName();
      if (relation.body() instanceof RelationEntry.Stored) {
        scope.transaction().changeTables().relyOnColumns(relation.tableName());
      }
      Map<String, Set<Privilege>> byKey = new HashMap<>();
      columns.forEach(
          (column, privileges) -> {
            if (!keys.containsKey(column)) {
              throw TableAlterations.missingColumn(column, relation.name());
            }
            byKey.put(keys.get(column), privileges);
          });
      changeRelation(
          relation,
          before -> {
            Access access = before;
            for (String role : roles) {
              for (var each : byKey.entrySet()) {
                access =
                    access.withColumns(change.apply(access, role, each.getValue(), each.getKey()));
              }
            }
            return access;
          });
    }
  }

  void alterDefaults(AccessStatement.AlterDefaultPrivileges alter) {
    List<String> creators = alter.creators().isEmpty() ? List.of(scope.role()) : alter.creators();
    List<String> schemas =
        alter.schemas().isEmpty() ? List.of(DefaultPrivileges.EVERYWHERE) : alter.schemas();
    for (String grantee : alter.grantees()) {
      requireGrantee(grantee);
      UnaryOperator<Access> update =
          access ->
              alter.grant()
                  ? access.grant(grantee, alter.privileges())
                  : access.revoke(grantee, alter.privileges());
      scope.change(
          catalog -> {
            alter.schemas().forEach(catalog::ownSchema);
            for (String creator : creators) {
              catalog.require(Keyspace.ROLES, creator);
              schemas.forEach(schema -> DefaultPrivileges.change(catalog, creator, schema, update));
            }
          });
    }
  }

  private void requireGrantee(String grantee) {
    if (!grantee.equals(Access.PUBLIC)) {
      scope.change(catalog -> catalog.require(Keyspace.ROLES, grantee));
    }
  }

  private void change(
      Securable on, List<String> grantees, BiFunction<Access, String, Access> change) {

    for (String grantee : grantees) {
      requireGrantee(grantee);
      UnaryOperator<Access> update = access -> change.apply(access, grantee);
      switch (on) {
        case Securable.Tables tables ->
            tables.names().forEach(name -> changeRelation(scope.names().require(name), update));
        case Securable.AllTablesInSchemas all ->
            scope
                .names()
                .tablesIn(all.schemas())
                .forEach(relation -> changeRelation(relation, update));
        case Securable.Functions functions ->
            functions
                .signatures()
                .forEach(name -> changeRelation(scope.names().require(name), update));
        case Securable.AllFunctionsInSchemas all ->
            scope
                .names()
                .functionsIn(all.schemas())
                .forEach(function -> changeRelation(function, update));
        case Securable.Locations locations ->
            locations.names().forEach(name -> changeLocation(name, update));
        case Securable.Notifiers notifiers ->
            notifiers.names().forEach(name -> changeNotifier(name, update));
        case Securable.Models models -> models.names().forEach(name -> changeModel(name, update));
        case Securable.Schemas schemas ->
            schemas.names().forEach(name -> changeSchema(name, update));
      }
    }
  }

  private void changeRelation(RelationEntry relation, UnaryOperator<Access> update) {

    if (relation.isOutside() && !scope.catalog().contains(Keyspace.RELATIONS, relation.key())) {
      warnOfNoGrant(relation.qualifiedName().toString());
      return;
    }
    scope.changeRelation(relation, old -> old.withAccess(update.apply(old.access())));
  }

  private void changeModel(String name, UnaryOperator<Access> update) {
    scope.change(
        catalog ->
            catalog.update(
                Keyspace.MODELS, name, old -> old.withAccess(update.apply(old.access()))));
  }

  private void changeLocation(String name, UnaryOperator<Access> update) {
    scope.noteChangedLocation(name);
    scope.change(
        catalog ->
            catalog.update(
                LocationEntry.KEYSPACE, name, old -> old.withAccess(update.apply(old.access()))));
  }

  private void changeNotifier(String name, UnaryOperator<Access> update) {
    scope.change(
        catalog ->
            catalog.update(
                NotifierEntry.KEYSPACE, name, old -> old.withAccess(update.apply(old.access()))));
  }

  /** REVOKE must work while a catalog is down, so it cannot tell a mistyped name. */
  private void warnOfNoGrant(String name) {
    scope
        .caller()
        .notice(Notice.warning(SqlState.WARNING, "nothing is granted on \"" + name + "\""));
  }

  private void changeSchema(String name, UnaryOperator<Access> update) {
    if (CatalogEntry.of(scope.catalog(), name).isPresent()
        && !scope.catalog().contains(Keyspace.SCHEMAS, name)) {
      warnOfNoGrant(name);
      return;
    }
    scope.change(
        catalog ->
            catalog.update(
                Keyspace.SCHEMAS, name, old -> new SchemaEntry(name, update.apply(old.access()))));
  }
}
