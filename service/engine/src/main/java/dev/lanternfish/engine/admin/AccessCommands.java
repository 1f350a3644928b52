package dev.lanternfish.engine.admin;

import static dev.lanternfish.catalog.RoleEntry.DAILY_MODEL_COST;

import com.google.common.collect.Sets;
import dev.lanternfish.catalog.Access;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.ClusterSetting;
import dev.lanternfish.catalog.DefaultPrivileges;
import dev.lanternfish.catalog.DroppedRelation;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.LocationEntry;
import dev.lanternfish.catalog.ModelEntry;
import dev.lanternfish.catalog.NotifierEntry;
import dev.lanternfish.catalog.Principal;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.catalog.ResourceGroup;
import dev.lanternfish.catalog.RoleEntry;
import dev.lanternfish.catalog.SchemaEntry;
import dev.lanternfish.catalog.settings.Options;
import dev.lanternfish.catalog.settings.Quantities;
import dev.lanternfish.catalog.settings.Setting;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.engine.access.DirectoryRoles;
import dev.lanternfish.engine.job.JobOwners;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.pgwire.ScramVerifier;
import dev.lanternfish.sql.statement.AccessStatement;
import dev.lanternfish.sql.statement.AccessStatement.AlterRole;
import dev.lanternfish.sql.statement.AccessStatement.AlterRoleSetting;
import dev.lanternfish.sql.statement.AccessStatement.CreateRole;
import dev.lanternfish.sql.statement.AccessStatement.DropRoles;
import dev.lanternfish.sql.statement.AccessStatement.Grant;
import dev.lanternfish.sql.statement.AccessStatement.GrantRoles;
import dev.lanternfish.sql.statement.AccessStatement.Revoke;
import dev.lanternfish.sql.statement.AccessStatement.RevokeRoles;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Defines users and roles, and passes on the statements about privileges. */
public final class AccessCommands {

  private final StatementScope scope;

  public AccessCommands(StatementScope scope) {
    this.scope = scope;
  }

  /** Returns the command's tag. */
  public String run(AccessStatement statement) {
    return switch (statement) {
      case CreateRole create -> create(create);
      case AlterRole alter -> alter(alter);
      case AlterRoleSetting alter when alter.setting().equals(ResourceGroup.ROLE_OPTION) -> {
        new ResourceGroupCommands(scope).assign(alter.name(), alter.value());
        yield "ALTER ROLE";
      }
      case AlterRoleSetting alter -> alterSetting(alter);
      case DropRoles drop -> drop(drop);
      case Grant grant -> {
        new Grants(scope).grant(grant);
        yield "GRANT";
      }
      case Revoke revoke -> {
        new Grants(scope).revoke(revoke);
        yield "REVOKE";
      }
      case GrantRoles grant -> {
        changeMembers(grant.roles(), grant.members(), Sets::union);
        scope.change(
            catalog ->
                grant
                    .members()
                    .forEach(
                        member ->
                            DirectoryRoles.granted(catalog, member, Set.copyOf(grant.roles()))));
        yield "GRANT ROLE";
      }
      case RevokeRoles revoke -> {
        changeMembers(revoke.roles(), revoke.members(), Sets::difference);
        yield "REVOKE ROLE";
      }
      case AccessStatement.AlterDefaultPrivileges alter -> {
        new Grants(scope).alterDefaults(alter);
        yield "ALTER DEFAULT PRIVILEGES";
      }
      case AccessStatement.ReassignOwned reassign -> {
        reassign.roles().forEach(role -> new Ownership(scope).reassign(role, reassign.heir()));
        yield "REASSIGN OWNED";
      }
      case AccessStatement.DropOwned drop -> {
        drop.roles().forEach(role -> new Ownership(scope).drop(role, drop.cascade()));
        yield "DROP OWNED";
      }
      case AccessStatement.CreateResourceGroup create ->
          new ResourceGroupCommands(scope).create(create);
      case AccessStatement.AlterResourceGroup alter ->
          new ResourceGroupCommands(scope).alter(alter);
      case AccessStatement.DropResourceGroup drop -> new ResourceGroupCommands(scope).drop(drop);
      case AccessStatement.CreateLocation create -> {
        new LocationCommands(scope).create(create);
        yield "CREATE LOCATION";
      }
      case AccessStatement.DropLocation drop -> {
        new LocationCommands(scope).drop(drop);
        yield "DROP LOCATION";
      }
      case AccessStatement.CreateNotifier create -> new NotifierCommands(scope).create(create);
      case AccessStatement.AlterNotifier alter -> new NotifierCommands(scope).alter(alter);
      case AccessStatement.DropNotifier drop -> new NotifierCommands(scope).drop(drop);
      case AccessStatement.AlterSystem alter -> {
        scope.change(catalog -> ClusterSetting.named(alter.setting()).set(catalog, alter.value()));
        yield "ALTER SYSTEM";
      }
    };
  }

  private String create(CreateRole create) {

    if (RoleEntry.isReserved(create.name())) {
      throw new SqlException(
          SqlState.RESERVED_NAME, "role name \"" + create.name() + "\" is reserved");
    }
    RoleEntry role = withAttributes(RoleEntry.named(create.name()), create.attributes());
    scope.change(catalog -> catalog.create(Keyspace.ROLES, role.name(), role));
    return "CREATE ROLE";
  }

  private String alter(AlterRole alter) {
    scope.change(
        catalog -> {
          catalog.update(
              Keyspace.ROLES, alter.name(), role -> withAttributes(role, alter.attributes()));
          requireAnAdministrator(catalog);
          if ("false".equals(alter.attributes().get("login"))) {
            JobOwners.cancelAll(catalog, alter.name());
          }
        });
    return "ALTER ROLE";
  }

  private static RoleEntry withAttributes(RoleEntry role, Map<String, String> attributes) {
    var given = new Options("role", attributes);
    boolean login = given.optional("login", Boolean::valueOf).orElse(role.login());
    boolean superuser = given.optional("superuser", Boolean::valueOf).orElse(role.superuser());
    ScramVerifier password =
        given
            .optional("password", ScramVerifier::parse)
            .orElse(Optional.ofNullable(role.password()))
            .orElse(null);
    given.rejectUnknown();
    return role.withAttributes(login, superuser, password);
  }

  private String alterSetting(AlterRoleSetting alter) {
    String value = alter.value();
    UnaryOperator<RoleEntry> update;
    if (alter.setting().equals(DAILY_MODEL_COST)) {

      Double limit =
          new Options("role", value == null ? Map.of() : Map.of(DAILY_MODEL_COST, value))
              .optional(DAILY_MODEL_COST, Quantities::amount)
              .orElse(null);
      update = role -> role.withDailyModelCost(limit);
    } else {

      Setting setting = Setting.named(alter.setting());
      String parsed = value == null ? null : setting.parse(value);
      update =
          role ->
              role.withSettings(
                  parsed == null
                      ? role.settings().without(setting)
                      : role.settings().with(setting, parsed));
    }
    scope.change(catalog -> catalog.update(Keyspace.ROLES, alter.name(), update));
    return "ALTER ROLE";
  }

  private String drop(DropRoles drop) {

    for (String name : drop.names()) {
      if (isSelf(name)) {
        throw new SqlException(SqlState.OBJECT_IN_USE, "current user cannot be dropped");
      }
      if (!scope.skipsMissing(drop.ifExists(), Keyspace.ROLES, name)) {
        scope.change(catalog -> dropRole(catalog, name));
      }
    }
    return "DROP ROLE";
  }

  private static void dropRole(CatalogView catalog, String name) {
    for (ModelEntry model : catalog.list(Keyspace.MODELS)) {
      if (model.sharingRole().equals(Optional.of(name))) {
        throw new SqlException(
            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
            "role \"%s\" cannot be dropped because model %s names it in share_answers"
                .formatted(name, model.name()));
      }
    }
    catalog.remove(Keyspace.ROLES, name);
    requireAnAdministrator(catalog);
    requireUnused(catalog, name, Keyspace.SCHEMAS, SchemaEntry::access, SchemaEntry::name);
    requireUnused(catalog, name, Keyspace.RELATIONS, RelationEntry::access, RelationEntry::name);
    requireUnused(catalog, name, Keyspace.MODELS, ModelEntry::access, ModelEntry::name);
    requireUnused(
        catalog, name, LocationEntry.KEYSPACE, LocationEntry::access, LocationEntry::name);
    requireUnused(
        catalog, name, NotifierEntry.KEYSPACE, NotifierEntry::access, NotifierEntry::name);
    String nobody = name + " (dropped)";
    JobOwners.cancelAll(catalog, name);
    JobOwners.reassign(catalog, name, nobody);
    DefaultPrivileges.forgetRole(catalog, name);
    DroppedRelation.changeAll(catalog, access -> access.without(name, nobody));
    for (RoleEntry member : catalog.list(Keyspace.ROLES)) {
      if (member.memberOf().contains(name)) {
        catalog.put(
            Keyspace.ROLES,
            member.name(),
            member.withMemberOf(Sets.difference(member.memberOf(), Set.of(name))));
      }
    }
  }

  private static <T> void requireUnused(
      CatalogView catalog,
      String role,
      Keyspace<T> space,
      Function<T, Access> access,
      Function<T, String> name) {
    for (T entry : catalog.list(space)) {
      if (access.apply(entry).mentions(role)) {
        throw new SqlException(
            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
            "role \"%s\" cannot be dropped because it owns or has privileges on %s %s: see REASSIGN OWNED and DROP OWNED"
                .formatted(role, space.noun(), name.apply(entry)));
      }
    }
  }

  private static void requireAnAdministrator(CatalogView catalog) {
    if (catalog.list(Keyspace.ROLES).stream()
        .noneMatch(role -> role.superuser() && role.login() && role.password() != null)) {
      throw new SqlException(
          SqlState.OBJECT_IN_USE, "at least one administrator must be able to log in");
    }
  }

  private void changeMembers(
      List<String> roles,
      List<String> members,
      BiFunction<Set<String>, Set<String>, Set<String>> combine) {

    scope.change(
        catalog -> {
          roles.forEach(role -> catalog.require(Keyspace.ROLES, role));
          for (String member : members) {
            catalog.update(
                Keyspace.ROLES,
                member,
                old -> old.withMemberOf(combine.apply(old.memberOf(), Set.copyOf(roles))));
            requireNoCycle(catalog, member);
          }
        });
  }

  private static void requireNoCycle(CatalogView catalog, String member) {
    for (String role : catalog.require(Keyspace.ROLES, member).memberOf()) {
      if (Principal.of(catalog, role).roles().contains(member)) {
        throw new SqlException(
            SqlState.INVALID_GRANT_OPERATION,
            "role \"%s\" is a member of role \"%s\"".formatted(role, member));
      }
    }
  }

  private boolean isSelf(String role) {
    return role.equals(scope.login());
  }
}
