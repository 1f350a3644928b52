package dev.lanternfish.engine.system;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.engine.query.Names;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.expr.library.Quoting;
import dev.lanternfish.sql.syntax.QualifiedName;
import dev.lanternfish.tables.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The tables through which SQL finds relations and their sizes, since workers cannot. */
final class RelationLookups {
  private record Named(RelationInfo relation, boolean visible) {
    List<String> spellings() {
      String name = Quoting.identifier(relation.simpleName());
      List<String> all = new ArrayList<>(visible ? List.of(name) : List.of());
      String qualified = qualify(relation.schema(), name);
      all.add(qualified);
      all.add(qualify(QualifiedName.DATABASE, qualified));
      if (relation.isTemporary()) {
        all.add(qualify(Names.TEMPORARY_ALIAS, name));
      }
      if (relation.entry() instanceof RelationEntry entry && entry.isOutside()) {
        List<String> parts = Splitter.on('.').splitToList(relation.schema());
        all.add(String.join(".", Lists.transform(parts, Quoting::identifier)) + "." + name);
      }
      all.add(Integer.toString(relation.oid()));
      return all;
    }
  }

  private RelationLookups() {}

  static List<BuiltInTable<?>> all() {
    return List.of(
        BuiltInTable.inSystem("relations", RelationLookups::named)
            .oid("oid", named -> named.relation().oid())
            .text("name", named -> named.spellings().getFirst())
            .bool("visible", Named::visible)
            .bigint("rows", named -> named.relation().size(Table::rows).orElse(null))
            .bigint(
                "bytes",
                named ->
                    named.relation().isStored()
                        ? named.relation().size(Table::bytes).orElse(null)
                        : Long.valueOf(0))
            .bigint(
                "files", named -> named.relation().size(table -> table.files().size()).orElse(null))
            .column(
                "privileges", SqlType.arrayOf(SqlType.TEXT), named -> named.relation().privileges())
            .text("view_sql", named -> named.relation().viewSql()),
        BuiltInTable.inPgCatalog(
                "pg_stat_user_tables",
                scope ->
                    RelationInfo.all(scope).stream()
                        .filter(each -> each.stored(Table::rows).isPresent())
                        .toList())
            .oid("relid", RelationInfo::oid)
            .name("schemaname", RelationInfo::schema)
            .name("relname", RelationInfo::simpleName)
            .bigint("n_live_tup", each -> each.size(Table::rows).orElse(null))
            .constant(SqlType.BIGINT, 0, "n_dead_tup"),
        BuiltInTable.inSystem("relation_spellings", RelationLookups::spellings)
            .text("spelling", Map.Entry::getKey)
            .oid("oid", Map.Entry::getValue));
  }

  private static List<Named> named(StatementScope scope) {
    Set<Integer> visible =
        RelationInfo.visible(scope).stream().map(RelationInfo::oid).collect(Collectors.toSet());
    return RelationInfo.all(scope).stream()
        .map(each -> new Named(each, visible.contains(each.oid())))
        .toList();
  }

  private static List<Map.Entry<String, Integer>> spellings(StatementScope scope) {
    return named(scope).stream()
        .flatMap(
            named ->
                named.spellings().stream().map(text -> Map.entry(text, named.relation().oid())))
        .toList();
  }

  private static String qualify(String qualifier, String name) {
    return Quoting.identifier(qualifier) + "." + name;
  }
}
