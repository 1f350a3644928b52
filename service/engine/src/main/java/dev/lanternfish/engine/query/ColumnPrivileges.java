package dev.lanternfish.engine.query;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.lanternfish.catalog.Access;
import dev.lanternfish.catalog.ColumnGrants;
import dev.lanternfish.catalog.DroppedRelation;
import dev.lanternfish.catalog.Principal;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.catalog.RequiredPrivilege;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.sql.statement.AccessStatement.Privilege;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Matches a relation's columns, as a statement's snapshot has them, to their {@link ColumnGrants}.
 */
public record ColumnPrivileges(StatementScope scope, RelationEntry relation) {
  /** Whether any role holds a privilege on a single column, in the newest catalog. */
  boolean exist() {
    return !DroppedRelation.lastAccess(scope.caller().definitions(), relation).columns().isEmpty();
  }

  /** What the grants call each column, in the columns' order. */
  public List<String> keys() {
    return switch (relation.body()) {
      case RelationEntry.Stored _ -> ColumnRules.columnIds(scope, relation);
      case RelationEntry.View view -> Lists.transform(view.columns(), Column::name);
      default ->
          throw SqlException.unsupported(
              "a privilege on single columns of anything but a view or a table in the store");
    };
  }

  /** The same by the columns' names. */
  public Map<String, String> keysByName() {
    List<String> keys = keys();
    Map<String, String> byName = new LinkedHashMap<>();
    StatementCatalog.columns(scope, relation)
        .forEach(column -> byName.put(column.name(), keys.get(byName.size())));
    return byName;
  }

  /**
   * A need on the relation, for just these columns.
   *
   * @param names empty for all columns. One that does not exist is for the statement to report.
   */
  public Stream<RequiredPrivilege> forEach(RequiredPrivilege.OnRelation whole, List<String> names) {
    if (!exist()) {
      return Stream.of(whole);
    }
    Map<String, String> keys = keysByName();
    return (names.isEmpty() ? keys.keySet() : names)
        .stream().map(name -> keys.getOrDefault(name, ColumnGrants.ANY)).map(whole::onColumn);
  }

  /**
   * Whoever reads a table must be able to read the columns that partition it. The order of its rows
   * and the counts in its plans show which rows share a partition.
   *
   * @param require fails with 42501 unless the reader may read the column with that key
   */
  void requirePartitioning(Consumer<String> require) {
    if (!(relation.body() instanceof RelationEntry.Stored)) {
      return;
    }
    for (String column : scope.transaction().table(relation).partitioningColumns()) {
      try {
        require.accept(requireNonNull(keysByName().get(column)));
      } catch (SqlException e) {
        throw e.state() != SqlState.INSUFFICIENT_PRIVILEGE
            ? e
            : new SqlException(
                SqlState.FEATURE_NOT_SUPPORTED,
                "table %s is partitioned by column %s, so its other columns cannot be read without it: grant that column too, or a materialized view of the others"
                    .formatted(relation.name(), column));
      }
    }
  }

  /** A view's query, without the columns that a reader of only some of them is not granted. */
  Query shownOf(Query rows) {
    Access access = DroppedRelation.lastAccess(scope.caller().definitions(), relation);
    Principal reader = scope.holder();
    if (access.columns().isEmpty() || !reader.may(Privilege.SELECT, access, ColumnGrants.ANY)) {
      return rows;
    }
    List<String> keys = keys();
    return new Query(
        rows.rel(),
        IntStream.range(0, keys.size())
            .filter(i -> reader.may(Privilege.SELECT, access, keys.get(i)))
            .mapToObj(rows.outputs()::get)
            .toList());
  }

  /** Takes away the grants on columns that are being dropped. */
  public void forget(List<String> keys) {
    scope.changeRelation(
        relation,
        entry ->
            entry.withAccess(entry.access().withColumns(entry.access().columns().without(keys))));
  }
}
