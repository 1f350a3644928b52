package dev.lanternfish.engine.system;

import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import dev.lanternfish.catalog.Access;
import dev.lanternfish.catalog.Dependency;
import dev.lanternfish.catalog.Policy;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.expr.library.Quoting;
import dev.lanternfish.sql.parse.SqlParser;
import dev.lanternfish.sql.parse.StatementParser;
import dev.lanternfish.sql.statement.AccessStatement.Privilege;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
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
        .text("polqual", each -> text(each.table(), each.policy().using()))
        .text("polwithcheck", each -> text(each.table(), each.policy().check()));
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
        .text("qual", each -> text(each.table(), each.policy().using()))
        .text("with_check", each -> text(each.table(), each.policy().check()));
  }

  private static List<Listed> listed(StatementScope scope) {
    return RelationInfo.all(scope).stream()
        .flatMap(
            table ->
                table.access().rowSecurity().policies().stream()
                    .map(policy -> new Listed(table, policy)))
        .toList();
  }

  /** As it was written, but under today's names of tables and columns. */
  private static @Nullable String text(RelationInfo table, RelationEntry.@Nullable View condition) {
    if (condition == null) {
      return null;
    }
    Dependency own = condition.dependencies().getFirst();
    Map<String, String> columns = new LinkedHashMap<>();
    Streams.forEachPair(
        own.remaining().stream(),
        table.columns().stream(),
        (old, now) -> {
          if (own.uses(old)) {
            columns.put(old, Quoting.identifier(now.name()));
          }
        });
    Map<String, String> renamed =
        Maps.filterEntries(
            columns, column -> !column.getValue().equals(Quoting.identifier(column.getKey())));
    String oldName = own.written().name();
    if (Collections.disjoint(
        SqlParser.words(condition.sql()), Set.of("select", "table", "values"))) {
      return "("
          + StatementParser.renameIn(
              condition.sql(), Map.of(oldName, Quoting.identifier(table.simpleName())), renamed)
          + ")";
    }
    String select = "SELECT ";
    String sql =
        ShownQuery.of(
            table.scope(),
            new RelationEntry.View(
                select + condition.sql(), List.of(), List.of(), condition.dependencies()));
    if (renamed.isEmpty() && oldName.equals(table.simpleName()) && sql.startsWith(select)) {
      return "(" + sql.substring(select.length()) + ")";
    }
    // A name in a subquery may be another table's, so a row gives the old names their meaning.
    String row =
        columns.entrySet().stream()
            .map(column -> column.getValue() + " AS " + Quoting.identifier(column.getKey()))
            .collect(Collectors.joining(", "));
    return "(%s FROM (SELECT %s) AS %s)".formatted(sql, row, Quoting.identifier(oldName));
  }
}
