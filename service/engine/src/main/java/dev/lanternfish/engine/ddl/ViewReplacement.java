package dev.lanternfish.engine.ddl;

import com.google.common.collect.Lists;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.ColumnRule;
import dev.lanternfish.catalog.Dependency;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.engine.query.ColumnPrivileges;
import dev.lanternfish.engine.query.ColumnRules;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.tables.Table;
import dev.lanternfish.tables.schema.TableColumn;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Gives a materialized view another query. It stays the same relation and the same table, so its
 * grants, rules, indexes, schedules and answers stay too. Its rows are the old ones until a
 * refresh.
 */
public record ViewReplacement(StatementScope scope, RelationEntry old) {
  /**
   * @param options those that are left out stay as they are
   */
  public RelationEntry apply(RelationEntry.View query, Map<String, String> options) {
    Table table = scope.transaction().table(old);
    Map<String, String> others = new HashMap<>(options);
    others.remove(RelationEntry.Stored.AUTO_OPTIMIZE);
    if (!others.isEmpty() && !table.hasOptions(others)) {
      throw SqlException.unsupported("replacing a materialized view with other partitioning");
    }
    List<Column> before = table.source().columns();
    if (!before.equals(query.columns())) {
      setColumns(before, query.columns());
    }
    scope.changeRelation(
        old,
        latest -> {
          RelationEntry replaced =
              latest.withBody(
                  new RelationEntry.Stored(latest.materialized().orElseThrow().replacedBy(query)));
          for (Column column : before) {
            if (!names(query.columns()).contains(column.name())) {
              replaced = replaced.withComment(column.name(), null);
            }
          }
          return replaced;
        });
    scope.change(catalog -> requireValidReaders(catalog, before, query.columns()));
    return scope.catalog().latest(old);
  }

  private static List<String> names(List<Column> columns) {
    return Lists.transform(columns, Column::name);
  }

  /** A column's rule and grants follow it into another type. */
  private void setColumns(List<Column> before, List<Column> after) {
    List<String> firstIds = ColumnRules.columnIds(scope, old);
    scope.transaction().changeTables().columnsOf(old.tableName()).replaceAll(TableColumn.of(after));
    List<String> ids = ColumnRules.columnIds(scope, old);
    new ColumnPrivileges(scope, old)
        .forget(
            IntStream.range(0, before.size())
                .filter(i -> !names(after).contains(before.get(i).name()))
                .mapToObj(firstIds::get)
                .toList());
    for (int i = 0; i < after.size(); i++) {
      int earlier = names(before).indexOf(after.get(i).name());
      String id = ids.get(i);
      if (earlier >= 0 && !id.equals(firstIds.get(earlier))) {
        scope.change(
            catalog -> ColumnRule.noteNewId(catalog, old.oid(), firstIds.get(earlier), id));
      }
    }
  }

  private void requireValidReaders(CatalogView catalog, List<Column> before, List<Column> after) {
    if (Dependents.isCircular(catalog, old)) {
      throw new SqlException(
          SqlState.INVALID_OBJECT_DEFINITION, "view \"" + old.name() + "\" would read itself");
    }
    for (RelationEntry reader : catalog.list(Keyspace.RELATIONS)) {
      for (Dependency use :
          Stream.concat(reader.query().stream(), reader.policyConditions())
              .flatMap(text -> text.dependencies().stream())
              .toList()) {
        if (!use.target().equals(old.qualifiedName())) {
          continue;
        }
        if (use.wholeRow() && !before.equals(after)) {
          throw usedBy(reader, "change the columns");
        }
        for (Column column : before) {
          if (use.uses(column.name()) && !after.contains(column)) {
            throw usedBy(reader, "drop or change column %s".formatted(column.name()));
          }
        }
      }
    }
  }

  private SqlException usedBy(RelationEntry reader, String change) {
    return new SqlException(
        SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
        "cannot %s of materialized view %s because %s %s depends on it"
            .formatted(change, old.name(), reader.kind(), reader.name()));
  }
}
