package dev.lanternfish.engine.results;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.DefinitionsStamp;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.catalog.settings.Setting;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.engine.query.BoundQuery;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.planner.algebra.RepeatableQuery;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * All that a query's result depends on.
 *
 * @param digest of the rest, so that no text or parameter is kept
 */
record ResultKey(DefinitionsStamp definitions, HashCode digest) {
  /**
   * @param users who logged in, and whose privileges the query has
   * @param relations the version of each table, view and function that it uses
   * @param snapshots the metadata files of its tables
   */
  private record Parts(
      String sql,
      List<Expr.Constant> parameters,
      List<String> settings,
      List<String> users,
      SortedMap<String, Long> relations,
      SortedSet<String> snapshots) {}

  /** Empty unless the query is proved to be repeatable. */
  static Optional<ResultKey> of(StatementScope scope, String sql, BoundQuery bound) {
    if (scope.transaction().hasChanges() || !bound.isRepeatablyBound()) {
      return Optional.empty();
    }
    // A transaction takes some definitions from its snapshot, and others from the newest catalog.
    CatalogView own = scope.catalog();
    CatalogView newest = scope.caller().definitions();
    SortedMap<String, Long> relations = new TreeMap<>();
    SortedSet<String> snapshots = new TreeSet<>();
    for (RelationEntry relation : bound.relations()) {
      long version = own.version(Keyspace.RELATIONS, relation.key());
      if (!isInStore(relation) || version != newest.version(Keyspace.RELATIONS, relation.key())) {
        return Optional.empty();
      }
      relations.put(relation.key(), version);
      if (relation.body() instanceof RelationEntry.Stored) {
        snapshots.add(scope.transaction().table(relation).source().metadataLocation());
      }
    }
    if (!RepeatableQuery.isProved(
        bound.query(),
        source ->
            source instanceof ScanSource.Table table
                && snapshots.contains(table.metadataLocation()))) {
      return Optional.empty();
    }
    var parts =
        new Parts(
            sql,
            scope.parameters(),
            Arrays.stream(Setting.values()).map(scope.caller().settings()::get).toList(),
            List.of(scope.login(), scope.role()),
            relations,
            snapshots);
    return Optional.of(DefinitionsStamp.of(newest))
        .filter(DefinitionsStamp.of(own)::equals)
        .map(stamp -> new ResultKey(stamp, Hashing.sha256().hashBytes(Json.write(parts))));
  }

  private static boolean isInStore(RelationEntry relation) {
    return !relation.temporary()
        && switch (relation.body()) {
          case RelationEntry.Stored _, RelationEntry.View _, RelationEntry.Routine _ -> true;
          default -> false;
        };
  }
}
