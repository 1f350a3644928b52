package dev.lanternfish.engine.job;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Edit;
import dev.lanternfish.catalog.Principal;
import dev.lanternfish.catalog.SqlTransaction;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.engine.query.ResolvedNames;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.pgwire.Notice;
import dev.lanternfish.store.catalog.Catalog;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Optional;
import java.util.function.Consumer;

/** What the statements about jobs do to a schedule, apart from its latest run. */
final class ScheduleCommands {
  private static final int MAX_SCHEDULES = 1000;

  private final StatementScope scope;
  private final Consumer<Edit> commit;

  ScheduleCommands(StatementScope scope, Consumer<Edit> commit) {
    this.scope = scope;
    this.commit = commit;
  }

  /** The same SUBMIT again does nothing, at any time. */
  void create(String name, String cron, JobDefinition definition, SqlTransaction trial) {
    var schedule =
        new Schedule(name, scope.user(), cron, definition, null, null).dueAfter(Instant.now());
    if (exists(trial.catalog(), schedule)) {
      scope.caller().notice(Notice.of("job \"" + name + "\" was already submitted, skipping"));
      return;
    }
    ResolvedNames meanings =
        definition
            .startingOn(trial, InstantSource.system())
            .check(scope, name, scope.user(), trial);
    if (meanings.includeTemporary()) {
      throw SqlException.unsupported("a schedule that uses a temporary table, view or function");
    }
    commit.accept(
        catalog -> {
          if (!exists(catalog, schedule)) {
            if (catalog.list(Schedule.KEYSPACE).size() >= MAX_SCHEDULES) {
              throw new SqlException(
                  SqlState.CONFIGURATION_LIMIT_EXCEEDED,
                  "at most " + MAX_SCHEDULES + " jobs can have a schedule");
            }
            schedule.with(meanings).put(catalog);
          }
        });
  }

  private static boolean exists(CatalogView catalog, Schedule wanted) {
    Optional<Schedule> found = catalog.get(Schedule.KEYSPACE, wanted.name());
    if (found.isPresent()
        ? !found.get().isRepeatedBy(wanted, catalog)
        : catalog.contains(JobEntry.KEYSPACE, wanted.name())) {
      throw JobCommands.nameIsTaken(wanted.name());
    }
    return found.isPresent();
  }

  /** Returns at once if the name is no schedule's. */
  void awaitFirstRun(String name) {
    Principal principal = scope.principal();
    Catalog store = scope.services().catalog();
    for (var catalog = new CatalogView(store.snapshot());
        owned(catalog, name, principal).orElse(null) instanceof Schedule schedule
            && !catalog.contains(JobEntry.KEYSPACE, name);
        catalog = new CatalogView(store.cached())) {
      if (schedule.next() == null) {
        throw new SqlException(
            SqlState.QUERY_CANCELED, "job \"" + name + "\" was paused before its first run");
      }
      scope.tracked().pause(JobCommands.POLL);
    }
  }

  /** A part of CANCEL JOB. Returns whether the name is a schedule's. */
  static boolean pause(CatalogView catalog, String name, Principal principal) {
    Optional<Schedule> schedule = owned(catalog, name, principal);
    schedule.ifPresent(found -> found.paused().put(catalog));
    return schedule.isPresent();
  }

  /** A part of RESUME JOB. Returns whether the name is that of a schedule that was paused. */
  @CanIgnoreReturnValue
  static boolean resume(CatalogView catalog, String name, Principal principal) {
    Optional<Schedule> paused =
        owned(catalog, name, principal).filter(found -> found.next() == null);
    paused.ifPresent(found -> found.resumedAt(Instant.now()).put(catalog));
    return paused.isPresent();
  }

  /** A part of DROP JOB. Returns whether the name was a schedule's. */
  static boolean drop(CatalogView catalog, String name, Principal principal) {
    Optional<Schedule> schedule = owned(catalog, name, principal);
    if (schedule.isPresent()) {
      schedule
          .get()
          .earlierRuns(catalog)
          .forEach(run -> catalog.remove(Schedule.RUNS, Schedule.key(run)));
      catalog.remove(Schedule.KEYSPACE, name);
    }
    return schedule.isPresent();
  }

  private static Optional<Schedule> owned(CatalogView catalog, String name, Principal principal) {
    Optional<Schedule> schedule = catalog.get(Schedule.KEYSPACE, name);
    schedule.ifPresent(found -> JobCommands.requireOverseer(principal, found.user()));
    return schedule;
  }
}
