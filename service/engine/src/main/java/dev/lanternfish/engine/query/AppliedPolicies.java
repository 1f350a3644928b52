package dev.lanternfish.engine.query;

import dev.lanternfish.catalog.Access;
import dev.lanternfish.catalog.AllowedRows;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Definition;
import dev.lanternfish.catalog.Dependency;
import dev.lanternfish.catalog.DroppedRelation;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.Principal;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.catalog.RequiredPrivilege;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.algebra.Equality;
import dev.lanternfish.sql.BinderCatalog;
import dev.lanternfish.sql.CatalogFunction;
import dev.lanternfish.sql.RowPolicies;
import dev.lanternfish.sql.statement.AccessStatement.Privilege;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Turns the row policies in the catalog into what the binder applies. */
final class AppliedPolicies {
  private static final Set<String> MEMBERSHIP = Set.of("member", "usage");

  private AppliedPolicies() {}

  /**
   * @param enter gives the catalog for a condition
   */
  static RowPolicies of(
      StatementScope scope,
      RelationEntry table,
      AllowedRows rows,
      Function<RelationEntry.View, BinderCatalog> enter) {
    CatalogView newest = scope.caller().definitions();
    Principal user = scope.holder();
    return new RowPolicies(
        scope.transaction().table(table).source(),
        rows.policies().stream()
            .map(
                policy ->
                    new RowPolicies.Policy(
                        policy.name(),
                        policy.restrictive(),
                        condition(policy.using(), enter),
                        condition(policy.check(), enter)))
            .toList(),
        new RequiredPrivilege.OnSchema(table.schema(), Privilege.USAGE).isMet(newest, user)
            && new RequiredPrivilege.OnRelation(table, Privilege.SELECT, rows).isMet(newest, user));
  }

  private static RowPolicies.@Nullable Condition condition(
      RelationEntry.@Nullable View stored, Function<RelationEntry.View, BinderCatalog> enter) {
    if (stored == null) {
      return null;
    }
    Dependency table = stored.dependencies().getFirst();
    return new RowPolicies.Condition(
        stored.sql(), table.written(), table.remaining(), () -> enter.apply(stored));
  }

  /** What the views and functions in a condition say is part of its policy. */
  static void requireSameDefinitions(StatementScope scope, RelationEntry.View condition) {
    StaleViews.definitionsIn(scope.catalog(), condition.reads(scope.catalog()))
        .forEach(
            used ->
                scope.require(
                    new RequiredPrivilege.SameDefinition(Definition.of(used, scope.catalog()))));
  }

  /**
   * A job that was handed on keeps its submitter's {@code current_user}, and so would read their
   * rows.
   */
  static void refuseIfHandedOn(StatementScope scope, RelationEntry table) {
    Principal holder = scope.holder();
    if (!holder.name().equals(scope.viewer().user())
        && !holder
            .allowedRows(
                Privilege.SELECT, DroppedRelation.lastAccess(scope.caller().definitions(), table))
            .all()) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied for table %s: this job applies the row policies of %s, who submitted it. Submit it again"
              .formatted(table.name(), scope.viewer().user()));
    }
  }

  /**
   * In a policy, {@code pg_has_role(region, 'member')} becomes a list of the user's roles. That
   * cannot fail, so the reader's comparisons still skip files. A row's value that names no role
   * gives false, and not 42704.
   */
  static Optional<CatalogFunction> membershipTest(
      StatementScope scope, String name, List<Term> arguments) {
    if (!name.equals("pg_has_role")
        || arguments.size() < 2
        || arguments.size() > 3
        || !(arguments.getLast() instanceof Term.Literal(_, String kind)
            && MEMBERSHIP.contains(kind.toLowerCase(Locale.ROOT)))) {
      return Optional.empty();
    }
    Principal user = scope.principal();
    var tested = new TestedPrivileges(scope);
    Term role = arguments.get(arguments.size() - 2);
    boolean ofUser =
        arguments.size() == 2
            || (arguments.getFirst() instanceof Term.Literal(_, String member)
                && member.equals(user.name()));
    boolean isName =
        role instanceof Term.Literal(_, String constant)
            ? scope.catalog().contains(Keyspace.ROLES, constant)
            : Equality.isText(role.type());
    if (tested.reader().administrator() || !ofUser || !isName) {
      return Optional.empty();
    }
    tested.requireGroups();
    String roles =
        tested.reader().roles().stream()
            .filter(each -> !each.equals(Access.PUBLIC))
            .sorted()
            .map(each -> "'" + each.replace("'", "''") + "'")
            .collect(Collectors.joining(", "));
    return Optional.of(
        new CatalogFunction.Inlined(
            Collections.nCopies(arguments.size(), SqlType.TEXT),
            SqlType.BOOLEAN,
            "$%d IN (%s)".formatted(arguments.size() - 1, roles)));
  }

  static SqlException refusalOfModel() {
    return SqlException.unsupported("a model call in a policy");
  }
}
