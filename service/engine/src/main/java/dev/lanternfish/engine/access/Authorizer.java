package dev.lanternfish.engine.access;

import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.catalog.RequiredPrivilege;
import dev.lanternfish.catalog.ResourceGroup;
import dev.lanternfish.catalog.RoleEntry;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.engine.query.ColumnPrivileges;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.sql.statement.AccessStatement;
import dev.lanternfish.sql.statement.AccessStatement.Privilege;
import dev.lanternfish.sql.statement.AccessStatement.Securable;
import dev.lanternfish.sql.statement.Alteration;
import dev.lanternfish.sql.statement.DataStatement;
import dev.lanternfish.sql.statement.JobStatement;
import dev.lanternfish.sql.statement.ModelStatement;
import dev.lanternfish.sql.statement.SchemaStatement;
import dev.lanternfish.sql.statement.SessionStatement;
import dev.lanternfish.sql.statement.Statement;
import dev.lanternfish.sql.statement.TableElement;
import dev.lanternfish.sql.statement.TransactionStatement;
import dev.lanternfish.sql.statement.UtilityStatement;
import dev.lanternfish.sql.syntax.QualifiedName;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says what each kind of statement needs. No switch here has a default, so a new kind does not
 * compile until it is listed. Three things add to this list as they are looked up: a name needs
 * USAGE on its schema, a new relation needs CREATE on it, and the binder asks for each table,
 * function, model and file that a query uses. All go through {@link StatementScope#require}.
 */
public final class Authorizer {
  private final StatementScope scope;

  private Authorizer(StatementScope scope) {
    this.scope = scope;
  }

  public static void authorize(StatementScope scope, Statement statement) {
    if (statement instanceof SessionStatement.DeclareCursor
        || !(statement instanceof SessionStatement || statement instanceof TransactionStatement)) {
      scope.requireRole();
    }
    new Authorizer(scope).needs(statement).toList().forEach(scope::require);
  }

  private Stream<RequiredPrivilege> needs(Statement statement) {
    return switch (statement) {
      case DataStatement _, SessionStatement _, TransactionStatement _ -> Stream.of();
      case SchemaStatement ddl -> schemaNeeds(ddl);
      case AccessStatement ddl -> accessNeeds(ddl);
      case ModelStatement _ -> administrator("define gateways and models");
      case JobStatement.SubmitJob _, JobStatement.AlterJob _ when !isSelf(scope.role()) ->
          throw new SqlException(
              SqlState.FEATURE_NOT_SUPPORTED,
              "a job runs as the user who logged in, so it cannot be defined under SET ROLE: use RESET ROLE first");
      // Whose job or statement it is gets checked in the step that acts on it.
      case JobStatement _, UtilityStatement.CancelQuery _ -> Stream.of();
      case UtilityStatement.Explain explain -> needs(explain.statement());
      case UtilityStatement.CopyFrom copy ->
          Stream.concat(
              scope.names().find(copy.table()).stream()
                  .flatMap(
                      table ->
                          new ColumnPrivileges(scope, table)
                              .forEach(copyInto(table), copy.columns())),
              copy.path() == null ? Stream.of() : administrator("read server-side files"));
      case UtilityStatement.ForgetFiles _ -> administrator("forget loaded files");
      case UtilityStatement.CopyTo copy ->
          copy.path() == null ? Stream.of() : administrator("write server-side files");
    };
  }

  private RequiredPrivilege.OnRelation copyInto(RelationEntry table) {
    if (!scope.caller().principal().allowedRows(Privilege.INSERT, table.access()).all()) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "COPY FROM is not supported under row-level security: use INSERT");
    }
    return new RequiredPrivilege.OnRelation(table, Privilege.INSERT);
  }

  private Stream<RequiredPrivilege> schemaNeeds(SchemaStatement statement) {
    return switch (statement) {
      case SchemaStatement.CreateTable create ->
          create.columns().stream()
              .flatMap(
                  element ->
                      element instanceof TableElement.Like like
                              && scope.names().builtInTable(like.source()).isEmpty()
                          ? scope.names().find(like.source()).stream()
                              .map(
                                  source ->
                                      RequiredPrivilege.OnRelation.grantAlone(
                                          source, Privilege.SELECT))
                          : Stream.of());
      case SchemaStatement.CreateView create ->
          create.orReplace() ? replaced(create.name(), create.temporary()) : Stream.of();
      case SchemaStatement.CreateFunction create ->
          Stream.concat(
              Stream.of(
                  new RequiredPrivilege.OnOverloads(
                      scope.names().forCreation(create.name(), false))),
              create.orReplace() ? replaced(create.signature(), false) : Stream.of());
      case SchemaStatement.DropRelations drop -> drop.names().stream().flatMap(this::ownerOf);
      case SchemaStatement.AlterRelation alter ->
          Stream.concat(
              ownerOf(alter.name()),
              alter.alterations().stream().flatMap(each -> alterationNeeds(alter.name(), each)));
      case SchemaStatement.Truncate truncate ->
          truncate.names().stream().flatMap(name -> on(name, Privilege.TRUNCATE));
      case SchemaStatement.Comment comment -> ownerOf(comment.relation());
      case SchemaStatement.CreateIndex create -> ownerOf(create.table());
      case SchemaStatement.DropIndexes drop ->
          drop.names().stream()
              .flatMap(name -> scope.names().index(name).stream())
              .map(index -> index.table(scope.transaction().tableCatalog()))
              .flatMap(table -> ownerOf(new QualifiedName(table.schema(), table.name())));
      case SchemaStatement.CreatePolicy create when create.restrictive() -> ownerOf(create.table());
      case SchemaStatement.OnPolicy policy ->
          Stream.concat(ownerOf(policy.table()), widening(policy.table()));
      case SchemaStatement.Compact compact -> ownerOf(compact.name());
      case SchemaStatement.CreateSchema create ->
          create.name().equals(scope.role()) || skipsCreating(create)
              ? Stream.of()
              : administrator("create a schema that is not named after them");
      case SchemaStatement.CreateCatalog _,
          SchemaStatement.AlterCatalog _,
          SchemaStatement.DropCatalog _ ->
          administrator("define catalogs");
      case SchemaStatement.DropSchemas drop ->
          drop.names().stream().map(name -> new RequiredPrivilege.OnSchema(name, null));
    };
  }

  private boolean skipsCreating(SchemaStatement.CreateSchema create) {
    return create.ifNotExists() && scope.catalog().contains(Keyspace.SCHEMAS, create.name());
  }

  /** Another's view or function of that name is at stake only if it lies where the new one goes. */
  private Stream<RequiredPrivilege> replaced(QualifiedName written, boolean temporary) {
    QualifiedName name = scope.names().forCreation(written, temporary);
    boolean shared = scope.names().find(name).filter(view -> view.access().isShared()).isPresent();
    return shared ? sharing(ownerOf(name)) : ownerOf(name);
  }

  private Stream<RequiredPrivilege> alterationNeeds(QualifiedName relation, Alteration alteration) {
    if (alteration instanceof Alteration.Rename(String newName)) {
      return scope.names().find(relation).filter(found -> found.routine().isPresent()).stream()
          .map(
              function ->
                  new RequiredPrivilege.OnOverloads(new QualifiedName(function.schema(), newName)));
    }
    if (alteration.equals(new Alteration.EnableRowSecurity(false))) {
      return widening(relation);
    }
    // A view runs with its owner's privileges, so it cannot be handed to just anyone.
    return alteration instanceof Alteration.SetOwner(String owner)
        ? sharing(memberOf(List.of(owner), "give a relation to a role that they are not in"))
        : Stream.of();
  }

  /** A change that may show a table's readers more rows is as good as a grant. */
  private Stream<RequiredPrivilege> widening(QualifiedName table) {
    return scope.names().find(table).stream()
        .filter(found -> found.access().hasOtherReaders())
        .map(_ -> new RequiredPrivilege.Sharing());
  }

  private Stream<RequiredPrivilege> accessNeeds(AccessStatement statement) {
    return switch (statement) {
      case AccessStatement.CreateRole _ -> administrator("create roles");
      case AccessStatement.CreateLocation _, AccessStatement.DropLocation _ ->
          administrator("define locations");
      case AccessStatement.CreateNotifier _,
          AccessStatement.AlterNotifier _,
          AccessStatement.DropNotifier _ ->
          administrator("define notifiers");
      case AccessStatement.DropRoles _ -> administrator("drop roles");
      case AccessStatement.AlterRole alter ->
          isSelf(alter.name())
                  && alter.attributes().keySet().equals(Set.of("password"))
                  && hasPassword(alter.name())
              ? Stream.of()
              : administrator("alter a role, other than to change a password of their own");
      case AccessStatement.AlterRoleSetting alter
          when alter.setting().equals(RoleEntry.DAILY_MODEL_COST) ->
          administrator("set spending limits");
      case AccessStatement.AlterRoleSetting alter
          when alter.setting().equals(ResourceGroup.ROLE_OPTION) ->
          administrator("set a role's resource group");
      case AccessStatement.CreateResourceGroup _,
          AccessStatement.AlterResourceGroup _,
          AccessStatement.DropResourceGroup _ ->
          administrator("define resource groups");
      case AccessStatement.AlterRoleSetting alter ->
          isSelf(alter.name()) ? Stream.of() : administrator("alter other roles");
      case AccessStatement.GrantRoles _, AccessStatement.RevokeRoles _ ->
          administrator("grant and revoke roles");
      case AccessStatement.Grant grant -> sharing(ownerOf(grant.on()));
      case AccessStatement.Revoke revoke -> ownerOf(revoke.on());
      case AccessStatement.AlterDefaultPrivileges alter -> {
        Stream<RequiredPrivilege> creators =
            memberOf(alter.creators(), "change another role's defaults");
        yield alter.grant() ? sharing(creators) : creators;
      }
      case AccessStatement.ReassignOwned _ -> administrator("reassign what a role owns");
      case AccessStatement.DropOwned _ -> administrator("drop what a role owns");
      case AccessStatement.AlterSystem _ -> administrator("change the cluster's settings");
    };
  }

  private Stream<RequiredPrivilege> ownerOf(Securable objects) {
    return switch (objects) {
      case Securable.Tables tables -> tables.names().stream().flatMap(this::ownerOf);
      case Securable.AllTablesInSchemas all ->
          scope.names().tablesIn(all.schemas()).stream()
              .map(relation -> new RequiredPrivilege.OnRelation(relation, null));
      case Securable.Functions functions -> functions.signatures().stream().flatMap(this::ownerOf);
      case Securable.AllFunctionsInSchemas all ->
          scope.names().functionsIn(all.schemas()).stream()
              .map(function -> new RequiredPrivilege.OnRelation(function, null));
      case Securable.Locations _ -> administrator("grant and revoke the use of locations");
      case Securable.Notifiers _ -> administrator("grant and revoke the use of notifiers");
      case Securable.Models models ->
          models.names().stream().map(name -> new RequiredPrivilege.OnModel(name, null));
      case Securable.Schemas schemas ->
          schemas.names().stream().map(name -> new RequiredPrivilege.OnSchema(name, null));
    };
  }

  private Stream<RequiredPrivilege> ownerOf(QualifiedName relation) {
    return on(relation, null);
  }

  /** A relation that does not exist needs nothing: the statement fails or skips it. */
  private Stream<RequiredPrivilege> on(QualifiedName relation, @Nullable Privilege privilege) {
    return scope.names().find(relation).stream()
        .map(found -> new RequiredPrivilege.OnRelation(found, privilege));
  }

  private static Stream<RequiredPrivilege> sharing(Stream<RequiredPrivilege> others) {
    return Stream.concat(others, Stream.of(new RequiredPrivilege.Sharing()));
  }

  private static Stream<RequiredPrivilege> memberOf(List<String> roles, String action) {
    return roles.stream().map(role -> new RequiredPrivilege.Membership(role, action));
  }

  private static Stream<RequiredPrivilege> administrator(String action) {
    return Stream.of(new RequiredPrivilege.Administrator(action));
  }

  /** One who has none logs in through the directory, and a password would end its say. */
  private boolean hasPassword(String role) {
    return scope.caller().definitions().require(Keyspace.ROLES, role).password() != null;
  }

  private boolean isSelf(String role) {
    return role.equals(scope.login());
  }
}
