package dev.lanternfish.engine.session;

import com.google.common.collect.Sets;
import dev.lanternfish.catalog.Dependency;
import dev.lanternfish.catalog.RequiredPrivilege;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.engine.activity.TrackedStatement;
import dev.lanternfish.engine.query.Queries;
import dev.lanternfish.engine.query.StatementCatalog;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.engine.query.SystemCatalog;
import dev.lanternfish.sql.statement.DataStatement;
import dev.lanternfish.sql.statement.Statement;
import dev.lanternfish.sql.statement.UtilityStatement;
import dev.lanternfish.store.catalog.Catalog;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/** Tells the statements that are answered while the store is not: they show or stop what runs. */
final class Monitoring {
  private static final Duration SILENCE = Duration.ofSeconds(2);
  private static final Pattern SIGNAL = Pattern.compile("(?i)pg_(cancel|terminate)_backend");
  private static final Set<String> LIVE_TABLES = Set.of("jobs", "job_time", "queries", "nodes");
  private static final Set<String> JOB_TABLES = Set.of("jobs", "job_time");
  private static final Pattern LIVE_TABLE =
      Pattern.compile("(?i)\\b(" + String.join("|", LIVE_TABLES) + ")\\b");

  private Monitoring() {}

  /**
   * A statement that may show or stop another must not wait for a store that has only just gone
   * silent.
   */
  static boolean isStoreSilent(StatementScope scope, Statement statement) {
    Catalog catalog = scope.services().catalog();
    if (catalog.silence().compareTo(SILENCE) > 0) {
      return true;
    }
    return (maySignal(statement) || mayWatch(statement))
        && scope
            .tracked()
            .await(
                CompletableFuture.runAsync(catalog::snapshot, Thread::startVirtualThread)
                    .handle((_, failure) -> failure != null)
                    .completeOnTimeout(true, SILENCE.toMillis(), TimeUnit.MILLISECONDS));
  }

  /** Whether the catalog as last read will do for the statement. */
  static boolean needsNoStore(StatementScope scope, Statement statement) {
    return statement instanceof UtilityStatement.CancelQuery
        || (statement instanceof DataStatement.Query query && onlyWatches(scope, query));
  }

  private static boolean mayWatch(Statement statement) {
    return statement instanceof DataStatement.Query query && LIVE_TABLE.matcher(query.sql()).find();
  }

  private static boolean maySignal(Statement statement) {
    return statement instanceof UtilityStatement.CancelQuery
        || (statement instanceof DataStatement.Query query && SIGNAL.matcher(query.sql()).find());
  }

  /** Whether a query reads only what the nodes report of themselves, and calls no model. */
  private static boolean onlyWatches(StatementScope statement, DataStatement.Query query) {
    var trial = new TrackedStatement(statement.login(), "");
    var scope =
        new StatementScope(statement.services(), statement.caller(), trial, statement.parameters());
    var catalog = new StatementCatalog(scope);
    // The user may be looking for that command's outcome, which only the store can settle.
    Set<String> live =
        statement.services().lostCommits().hasJobInDoubt(statement.login())
            ? Sets.difference(LIVE_TABLES, JOB_TABLES)
            : LIVE_TABLES;
    try {
      new Queries(scope).binder(catalog).bind(query, scope.parameters());
      return (maySignal(query) || !catalog.dependencies(Map.of()).isEmpty())
          && catalog.dependencies(Map.of()).stream()
              .map(Dependency::target)
              .allMatch(name -> "system".equals(name.schema()) && live.contains(name.name()))
          && trial.needs().stream()
              .allMatch(
                  need ->
                      need instanceof RequiredPrivilege.OnSchema
                          || need instanceof RequiredPrivilege.ActsAs
                          || need.equals(SystemCatalog.SIGHT_OF_ALL));
    } catch (SqlException _) {
      // A newer catalog may allow it.
      return false;
    }
  }
}
