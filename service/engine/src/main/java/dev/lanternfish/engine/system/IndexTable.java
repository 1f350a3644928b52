package dev.lanternfish.engine.system;

import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.sql.syntax.QualifiedName;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.tables.TableIndex;
import dev.lanternfish.tables.TableName;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** system.indexes. A user sees those of the tables that they may read. */
final class IndexTable {
  private record Row(StatementScope scope, TableIndex index, RelationEntry relation) {
    @Nullable String column() {
      return scope
          .transaction()
          .describe(relation, table -> table.columns().get(index.position(table)).name())
          .orElse(null);
    }

    @Nullable Long indexedRows() {
      CatalogSnapshot catalog = scope.transaction().tableCatalog();
      return scope
          .transaction()
          .describe(
              relation, table -> index.coveredRows(scope.services().storage(), catalog, table))
          .orElse(null);
    }
  }

  private IndexTable() {}

  static BuiltInTable<?> table() {
    return BuiltInTable.inSystem("indexes", IndexTable::rows)
        .text("schema_name", row -> row.relation().schema())
        .text("name", row -> row.index().name().name())
        .text("table_name", row -> row.relation().name())
        .text("column_name", Row::column)
        .bigint("indexed_rows", Row::indexedRows);
  }

  private static List<Row> rows(StatementScope scope) {
    CatalogSnapshot catalog = scope.transaction().tableCatalog();
    List<Row> rows = new ArrayList<>();
    for (TableIndex index : TableIndex.all(catalog)) {
      TableName table = index.table(catalog);
      scope
          .catalog()
          .relation(new QualifiedName(table.schema(), table.name()))
          .filter(relation -> scope.principal().mayRead(scope.catalog(), relation))
          .ifPresent(relation -> rows.add(new Row(scope, index, relation)));
    }
    return rows;
  }
}
