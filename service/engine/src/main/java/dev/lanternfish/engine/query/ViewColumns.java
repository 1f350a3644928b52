package dev.lanternfish.engine.query;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.lanternfish.catalog.Dependency;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.sql.Relation;
import dev.lanternfish.sql.statement.ColumnDefinition;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** Shows a view what it reads with the columns that this had when the view was made. */
final class ViewColumns {
  private static final List<Set<Kind>> ALIKE =
      List.of(
          Set.of(Kind.SMALLINT, Kind.INTEGER, Kind.BIGINT, Kind.NUMERIC, Kind.REAL, Kind.DOUBLE),
          Set.of(Kind.DATE, Kind.TIMESTAMP, Kind.TIMESTAMPTZ));

  private ViewColumns() {}

  /** For a table in our store, whose columns keep their order under any name. */
  static Relation.Table byPosition(Relation.Table table, Dependency seen) {
    var now = (ScanSource.Table) table.source();
    List<String> names = seen.remaining();
    if (seen.wholeRow()) {
      return withPresentRow(table, names);
    }
    List<Column> columns =
        IntStream.range(0, names.size())
            .mapToObj(i -> new Column(names.get(i), now.columns().get(i).type()))
            .toList();
    ScanSource renamed = now.withColumns(columns);
    return byName(
        new Relation.Table(table.name(), table.columns(), renamed), seen, table.name().name());
  }

  /** Its text names the columns as it did, while a whole row has those of today. */
  private static Relation.Table withPresentRow(Relation.Table table, List<String> names) {
    var now = (ScanSource.Table) table.source();
    List<Column> columns =
        IntStream.range(0, now.columns().size())
            .mapToObj(
                i ->
                    new Column(
                        i < names.size() ? names.get(i) : now.columns().get(i).name(),
                        now.columns().get(i).type()))
            .toList();
    return new Relation.Table(
        table.name(),
        columns.stream().map(ColumnDefinition::of).toList(),
        now.withColumns(columns),
        names.size(),
        now.columns().stream().limit(table.named()).map(Column::name).toList());
  }

  /**
   * For files, another engine's tables and built-in ones, whose columns come, move and go unseen.
   *
   * @param label names the table in an error
   */
  static Relation.Table byName(Relation.Table table, Dependency seen, String label) {
    ScanSource source =
        table.source() instanceof ScanSource.Files files
            ? files
                .withColumns(
                    files.columns().stream().map(each -> typed(each, files, seen)).toList())
                .without(
                    ScanSource.Files.Note.NO_VALUES,
                    files.columns().stream()
                        .filter(each -> seen.types().containsKey(each.name()))
                        .toList())
            : table.source();
    List<Column> now = source.columns();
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
        table.name(), columns.stream().map(ColumnDefinition::of).toList(), source);
  }

  /**
   * Numbers and times may change their precision with the files. Any other change would alter how
   * the column compares, so it is read as the type that it had, or fails.
   */
  private static Column typed(Column now, ScanSource.Files files, Dependency seen) {
    SqlType then = seen.types().get(now.name());
    // Parquet's text is not recorded, as it may stand for a column of NULLs. A folder's was text.
    if (then == null
        && files.format() == ScanSource.Format.PARQUET
        && files.has(ScanSource.Files.Note.IN_PATH, now)
        && seen.columns().contains(now.name())) {
      then = SqlType.TEXT;
    }
    return then == null || areAlike(then, now.type()) ? now : new Column(now.name(), then);
  }

  private static boolean areAlike(SqlType one, SqlType other) {
    if (one.kind() == Kind.ARRAY && other.kind() == Kind.ARRAY) {
      return areAlike(one.elementType(), other.elementType());
    }
    return one.kind() == other.kind()
        || ALIKE.stream()
            .anyMatch(kinds -> kinds.contains(one.kind()) && kinds.contains(other.kind()));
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
