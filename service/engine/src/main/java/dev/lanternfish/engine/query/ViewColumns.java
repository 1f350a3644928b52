package dev.lanternfish.engine.query;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.engine.catalog.Dependency;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.sql.Relation;
import dev.lanternfish.sql.statement.ColumnDefinition;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Shows a view what it reads with the columns that this had when the view was made. */
final class ViewColumns {
  private ViewColumns() {}

  /** For a table in our store, whose columns keep their order under any name. */
  static Relation.Table byPosition(Relation.Table table, Dependency seen) {
    var now = (ScanSource.Table) table.source();
    List<String> names = seen.remaining();
    List<Column> columns =
        IntStream.range(0, names.size())
            .mapToObj(i -> new Column(names.get(i), now.columns().get(i).type()))
            .toList();
    ScanSource renamed = now.withColumns(columns);
    return byName(
        new Relation.Table(table.name(), table.columns(), renamed), seen, table.name().name());
  }

  /**
   * For files, another engine's tables and built-in ones, whose columns come, move and go unseen.
   *
   * @param label names the table in an error
   */
  static Relation.Table byName(Relation.Table table, Dependency seen, String label) {
    List<Column> now = table.source().columns();
    List<Column> columns = now;
    if (!Lists.transform(now, Column::name).equals(seen.columns())) {
      Map<String, Column> byName = Maps.uniqueIndex(now, Column::name);
      columns =
          seen.columns().stream()
              .map(
                  name ->
                      byName.containsKey(name) ? byName.get(name) : placeholder(name, seen, label))
              .toList();
    }
    return new Relation.Table(
        table.name(), columns.stream().map(ColumnDefinition::of).toList(), table.source());
  }

  private static Column placeholder(String name, Dependency seen, String label) {
    if (!seen.unused().contains(name)) {
      throw new SqlException(
          SqlState.UNDEFINED_COLUMN,
          "a view uses column \"%s\" of table \"%s\", which no longer exists"
              .formatted(name, label));
    }
    return new Column(name, SqlType.TEXT);
  }
}
