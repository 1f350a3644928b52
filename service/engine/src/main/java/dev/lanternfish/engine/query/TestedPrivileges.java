package dev.lanternfish.engine.query;

import com.google.common.collect.Streams;
import dev.lanternfish.catalog.Access;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.Principal;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.catalog.RequiredPrivilege;
import dev.lanternfish.catalog.settings.Setting;
import dev.lanternfish.sql.CatalogFunction;
import dev.lanternfish.sql.statement.AccessStatement.Privilege;
import dev.lanternfish.sql.syntax.QualifiedName;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Another user's view may choose its rows by its reader's groups and privileges, which it finds in
 * the statement's snapshot. The statement then needs them in the newest catalog too. Which of them
 * the view tests can depend on its rows, so all of that kind count.
 */
final class TestedPrivileges {
  private static final Set<String> ONLY_OF_ROLES =
      Set.of(
          "pg_roles",
          "pg_user",
          "pg_group",
          "pg_auth_members",
          "enabled_roles",
          "applicable_roles");

  private final CatalogView snapshot;
  private final Principal reader;

  private final Consumer<RequiredPrivilege> require;

  TestedPrivileges(StatementScope scope) {
    this(scope, scope.viewer().user(), need -> scope.require(scope.forCurrentUser(need)));
  }

  private TestedPrivileges(StatementScope scope, String role, Consumer<RequiredPrivilege> require) {
    this.require = require;
    this.snapshot = scope.transaction().earliest().catalog();
    this.reader = Principal.evenIfDropped(snapshot, role);
  }

  /** Under SET ROLE, a view may test {@code session_user} as well as {@code current_user}. */
  static List<TestedPrivileges> ofUserAndLogin(StatementScope scope) {
    Viewer viewer = scope.viewer();
    return viewer.login().equals(viewer.user())
        ? List.of(new TestedPrivileges(scope))
        : List.of(
            new TestedPrivileges(scope),
            new TestedPrivileges(scope, viewer.login(), scope::requireOfLogin));
  }

  /** As the snapshot has them. */
  Principal reader() {
    return reader;
  }

  /** For a view that reads any built-in table, as {@code pg_has_role} does. */
  void requireGroups() {
    require(
        reader.roles().stream()
            .filter(role -> !role.equals(reader.name()) && !role.equals(Access.PUBLIC))
            .sorted()
            .map(
                role ->
                    new RequiredPrivilege.Membership(
                        role, "read rows as role " + role + " without belonging to it")));
  }

  /** For a view that reads this built-in table, whose rows may follow from its reader's grants. */
  void requireShownBy(QualifiedName table) {
    if (!ONLY_OF_ROLES.contains(table.name())) {
      require(Streams.concat(onRelations(false), onRelations(true), onSchemas()));
    }
  }

  /** For a view that calls this catalog function. */
  void requireTestedBy(String function) {
    switch (function) {
      case "has_table_privilege", "has_any_column_privilege", "has_column_privilege" ->
          require(onRelations(false));
      case "has_function_privilege" -> require(onRelations(true));
      case "has_schema_privilege" -> require(onSchemas());
      default -> {}
    }
  }

  /**
   * The function as such a view calls it. {@code is_superuser} dates from the login, so a view that
   * finds it on needs its reader to be an administrator still.
   */
  static CatalogFunction watching(String name, CatalogFunction function, StatementScope scope) {
    if (!name.equals("current_setting") || !(function instanceof CatalogFunction.Computed read)) {
      return function;
    }
    return new CatalogFunction.Computed(
        read.parameterTypes(),
        read.resultType(),
        arguments -> {
          Object value = read.body().apply(arguments);
          if ("on".equals(value)
              && arguments.getFirst() instanceof String setting
              && Setting.named(setting) == Setting.IS_SUPERUSER) {
            scope.require(
                scope.forCurrentUser(
                    new RequiredPrivilege.Administrator("read a view with is_superuser on")));
          }
          return value;
        });
  }

  private Stream<RequiredPrivilege> onRelations(boolean functions) {
    Set<Privilege> possible = functions ? Access.ON_FUNCTIONS : Access.ON_RELATIONS;
    return snapshot.list(Keyspace.RELATIONS).stream()
        .filter(relation -> !relation.temporary() && relation.routine().isPresent() == functions)
        .flatMap(
            relation ->
                Stream.concat(
                    held(possible, relation.access())
                        .map(
                            privilege ->
                                RequiredPrivilege.OnRelation.grantAlone(relation, privilege)),
                    onColumns(relation)));
  }

  private Stream<RequiredPrivilege> onColumns(RelationEntry relation) {
    return relation.access().columns().byColumn().keySet().stream()
        .flatMap(
            column ->
                Privilege.ON_COLUMNS.stream()
                    .filter(privilege -> reader.may(privilege, relation.access(), column))
                    .map(
                        privilege ->
                            RequiredPrivilege.OnRelation.grantAlone(relation, privilege)
                                .onColumn(column)));
  }

  private Stream<RequiredPrivilege> onSchemas() {
    return snapshot.list(Keyspace.SCHEMAS).stream()
        .flatMap(
            schema ->
                held(Access.ON_SCHEMAS, schema.access())
                    .map(privilege -> new RequiredPrivilege.OnSchema(schema.name(), privilege)));
  }

  private Stream<Privilege> held(Set<Privilege> possible, Access access) {
    return possible.stream().filter(privilege -> reader.may(privilege, access));
  }

  private void require(Stream<RequiredPrivilege> held) {
    require.accept(
        reader.administrator()
            ? SystemCatalog.SIGHT_OF_ALL
            : new RequiredPrivilege.AllOf(held.toList()));
  }
}
