package dev.lanternfish.engine.system;

import dev.lanternfish.catalog.Access;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.Principal;
import dev.lanternfish.catalog.RoleEntry;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.sql.statement.AccessStatement.Privilege;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What each role may do with each object, through its memberships too. The functions such as {@code
 * has_table_privilege} read it.
 */
final class PrivilegeLookup {
  private record Securable(
      String kind,
      String name,
      int oid,
      Access access,
      Set<Privilege> possible,
      @Nullable String column) {
    Securable(String kind, String name, int oid, Access access, Set<Privilege> possible) {
      this(kind, name, oid, access, possible, null);
    }
  }

  private record Held(String role, Securable on, List<String> privileges) {}

  private PrivilegeLookup() {}

  static BuiltInTable<Held> table() {
    return BuiltInTable.inSystem("privileges", PrivilegeLookup::held)
        .text("role_name", Held::role)
        .text("kind", held -> held.on().kind())
        .text("name", held -> held.on().name())
        .column("privileges", SqlType.arrayOf(SqlType.TEXT), Held::privileges)
        .oid("role_oid", held -> Oids.role(held.role()))
        .oid("oid", held -> held.on().oid())
        .text("column_name", held -> held.on().column());
  }

  private static List<Held> held(StatementScope scope) {
    List<Securable> objects = securables(scope);
    List<Held> all = new ArrayList<>();
    for (RoleEntry role : scope.catalog().list(Keyspace.ROLES)) {
      Principal principal = Principal.of(scope.catalog(), role.name());
      for (Securable on : objects) {
        List<String> privileges =
            on.possible().stream()
                .filter(each -> principal.may(each, on.access()))
                .map(Enum::name)
                .sorted()
                .toList();
        if (!privileges.isEmpty()) {
          all.add(new Held(role.name(), on, privileges));
        }
      }
    }
    return all;
  }

  private static List<Securable> securables(StatementScope scope) {
    List<Securable> all = new ArrayList<>();
    for (var relation : RelationInfo.all(scope)) {
      all.add(
          new Securable(
              "relation",
              relation.name().toString(),
              relation.oid(),
              relation.access(),
              Access.ON_RELATIONS));
    }
    for (var attribute :
        RelationInfo.attributes(
            RelationInfo.where(scope, relation -> !relation.access().columns().isEmpty()))) {
      if (attribute.access().isShared()) {
        all.add(
            new Securable(
                "column",
                attribute.relation().name().toString(),
                attribute.relation().oid(),
                attribute.access(),
                Privilege.ON_COLUMNS,
                attribute.column().name()));
      }
    }
    for (var schema : PgRelations.schemas(scope)) {
      all.add(
          new Securable(
              "schema",
              schema.name(),
              Oids.schema(schema.name()),
              schema.access(),
              Access.ON_SCHEMAS));
    }
    for (var function : RelationInfo.functions(scope)) {
      all.add(
          new Securable(
              "function",
              function.qualifiedName().toString(),
              function.oid(),
              function.access(),
              Access.ON_FUNCTIONS));
    }
    Set<Privilege> usage = Set.of(Privilege.USAGE);
    for (var model : scope.catalog().list(Keyspace.MODELS)) {
      all.add(new Securable("model", model.name(), 0, model.access(), usage));
    }
    for (var role : scope.catalog().list(Keyspace.ROLES)) {
      all.add(
          new Securable(
              "role", role.name(), Oids.role(role.name()), Access.ownedBy(role.name()), usage));
    }
    return all;
  }
}
