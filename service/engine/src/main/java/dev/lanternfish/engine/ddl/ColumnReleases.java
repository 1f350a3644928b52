package dev.lanternfish.engine.ddl;

import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.ColumnRelease;
import dev.lanternfish.catalog.ColumnRule;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.sql.parse.StatementParser;
import java.util.Set;

/** Sets and resets a column's {@code released_by}. */
final class ColumnReleases {
  private ColumnReleases() {}

  static void set(StatementScope scope, RelationEntry table, String columnId, String written) {
    RelationEntry function = scope.names().require(StatementParser.parseSignature(written));
    if (function.temporary()) {
      throw SqlException.unsupported("released_by with a temporary function");
    }
    scope.change(
        catalog -> {
          String owner = catalog.latest(table).access().owner();
          if (!catalog.latest(function).access().owner().equals(owner)) {
            throw new SqlException(
                SqlState.INSUFFICIENT_PRIVILEGE,
                "function %s must belong to %s, who owns table %s"
                    .formatted(function.name(), owner, table.name()));
          }
          ColumnRule rule =
              catalog
                  .get(ColumnRule.KEYSPACE, columnId)
                  .orElseThrow(
                      () ->
                          new SqlException(
                              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                              "released_by needs a rule to release: set the column's models too"));
          catalog.put(ColumnRule.KEYSPACE, columnId, rule.withReleases(Set.of(columnId)));
          catalog.put(
              ColumnRelease.KEYSPACE,
              columnId,
              new ColumnRelease(columnId, table.oid(), function.oid()));
        });
  }

  /** Also gives up a release that the column has inherited. */
  static void reset(CatalogView catalog, String columnId) {
    if (catalog.contains(ColumnRelease.KEYSPACE, columnId)) {
      catalog.remove(ColumnRelease.KEYSPACE, columnId);
    }
    catalog
        .get(ColumnRule.KEYSPACE, columnId)
        .ifPresent(rule -> catalog.put(ColumnRule.KEYSPACE, columnId, rule.withReleases(Set.of())));
  }
}
