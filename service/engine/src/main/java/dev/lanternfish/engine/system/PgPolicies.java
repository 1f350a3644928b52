package dev.lanternfish.engine.system;

import dev.lanternfish.catalog.Access;
import dev.lanternfish.catalog.Policy;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.sql.statement.AccessStatement.Privilege;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The tables of pg_catalog that describe row policies. */
final class PgPolicies {
  private record Listed(RelationInfo table, Policy policy) {}

  private PgPolicies() {}

  static BuiltInTable<?> policy() {
    return BuiltInTable.inPgCatalog("pg_policy", PgPolicies::listed)
        .oid("oid", each -> Oids.policy(each.table().oid(), each.policy().name()))
        .name("polname", each -> each.policy().name())
        .oid("polrelid", each -> each.table().oid())
        .text(
            "polcmd",
            each ->
                each.policy().command() instanceof Privilege command
                    ? PgRelations.letterOf(command)
                    : "*")
        .bool("polpermissive", each -> !each.policy().restrictive())
        .column(
            "polroles",
            SqlType.arrayOf(SqlType.OID),
            each ->
                each.policy().roles().stream()
                    .map(role -> role.equals(Access.PUBLIC) ? 0L : (long) Oids.role(role))
                    .toList())
        .text("polqual", each -> text(each.policy().using()))
        .text("polwithcheck", each -> text(each.policy().check()));
  }

  static BuiltInTable<?> policies() {
    return BuiltInTable.inPgCatalog("pg_policies", PgPolicies::listed)
        .name("schemaname", each -> each.table().schema())
        .name("tablename", each -> each.table().simpleName())
        .name("policyname", each -> each.policy().name())
        .text("permissive", each -> each.policy().restrictive() ? "RESTRICTIVE" : "PERMISSIVE")
        .column("roles", SqlType.arrayOf(SqlType.NAME), each -> each.policy().roles())
        .text(
            "cmd",
            each -> each.policy().command() instanceof Privilege command ? command.name() : "ALL")
        .text("qual", each -> text(each.policy().using()))
        .text("with_check", each -> text(each.policy().check()));
  }

  private static List<Listed> listed(StatementScope scope) {
    return RelationInfo.all(scope).stream()
        .flatMap(
            table ->
                table.access().rowSecurity().policies().stream()
                    .map(policy -> new Listed(table, policy)))
        .toList();
  }

  private static @Nullable String text(RelationEntry.@Nullable View condition) {
    return condition == null ? null : "(" + condition.sql() + ")";
  }
}
