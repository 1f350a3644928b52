package dev.lanternfish.engine.session;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.engine.activity.Activity;
import dev.lanternfish.engine.catalog.Dependency;
import dev.lanternfish.engine.catalog.Need;
import dev.lanternfish.engine.query.Queries;
import dev.lanternfish.engine.query.Scope;
import dev.lanternfish.engine.query.StatementCatalog;
import dev.lanternfish.engine.system.BuiltInTables;
import dev.lanternfish.sql.statement.DataStatement;
import java.time.Duration;
import java.util.Map;
import java.util.Set;

/** Tells the queries that are answered while the store is not, since they show what that does. */
final class Monitoring {
  private static final Duration SILENCE = Duration.ofSeconds(2);
  private static final Set<String> LIVE_TABLES = Set.of("jobs", "job_time", "queries", "nodes");

  private Monitoring() {}

  static boolean isStoreSilent(Scope scope) {
    return scope.services().catalog().silence().compareTo(SILENCE) > 0;
  }

  /** Whether a query reads only what the nodes report of themselves, and calls no model. */
  static boolean onlyWatches(Scope statement, DataStatement.Query query) {
    var trial = new Activity(statement.user(), "");
    var scope = new Scope(statement.services(), statement.caller(), trial, statement.parameters());
    var catalog = new StatementCatalog(scope);
    try {
      new Queries(scope).binder(catalog).bind(query, scope.parameters());
      return !catalog.dependencies(Map.of()).isEmpty()
          && catalog.dependencies(Map.of()).stream()
              .map(Dependency::target)
              .allMatch(name -> "system".equals(name.schema()) && LIVE_TABLES.contains(name.name()))
          && trial.needs().stream()
              .allMatch(
                  need -> need instanceof Need.OnSchema || need.equals(BuiltInTables.SIGHT_OF_ALL));
    } catch (SqlException _) {
      // A newer catalog may allow it.
      return false;
    }
  }
}
