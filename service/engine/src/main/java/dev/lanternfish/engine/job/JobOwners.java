package dev.lanternfish.engine.job;

import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.sql.statement.DataStatement;
import java.time.Instant;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.Stream;

/** What becomes of a user's jobs when the user goes. Each is a part of that catalog edit. */
public final class JobOwners {
  private JobOwners() {}

  public static void cancelAll(CatalogView catalog, String user) {
    var reason = new SqlException(SqlState.QUERY_CANCELED, "its user may no longer log in");
    schedulesOf(catalog, user).forEach(schedule -> schedule.paused().put(catalog));
    ownedBy(catalog, user).filter(JobEntry::isRunning).forEach(job -> job.stop(catalog, reason));
  }

  /** A job that is running starts again as its new user. Its names mean what they meant before. */
  public static void reassign(CatalogView catalog, String user, String heir) {
    schedulesOf(catalog, user)
        .forEach(
            schedule ->
                schedule
                    .with(schedule.template().meaningsIn(catalog, user).handedOnBy(user))
                    .ownedBy(heir)
                    .put(catalog));
    catalog.list(Schedule.RUNS).stream()
        .filter(run -> run.user().equals(user))
        .forEach(run -> catalog.put(Schedule.RUNS, Schedule.key(run), run.ownedBy(heir)));
    JobHistory.reassign(catalog, user, heir);
    for (JobEntry job : ownedBy(catalog, user).toList()) {
      catalog.put(JobEntry.KEYSPACE, job.name(), job.ownedBy(heir));
      catalog.update(
          JobDefinition.KEYSPACE,
          job.name(),
          stored -> stored.with(stored.meaningsIn(catalog, user).handedOnBy(user)));
    }
  }

  /** When the oldest job that can still run was submitted. */
  public static Optional<Instant> oldestUnfinished(CatalogView catalog) {
    return catalog.list(JobEntry.KEYSPACE).stream()
        .filter(job -> job.state() != JobEntry.State.COMMITTED)
        .map(JobEntry::submitted)
        .min(Comparator.naturalOrder());
  }

  /** Whether a job creates a materialized view. */
  static boolean createsView(CatalogView catalog, String job) {
    return catalog
        .get(JobDefinition.KEYSPACE, job)
        .filter(
            definition -> definition.statement() instanceof DataStatement.CreateMaterializedView)
        .isPresent();
  }

  private static Stream<JobEntry> ownedBy(CatalogView catalog, String user) {
    return catalog.list(JobEntry.KEYSPACE).stream().filter(job -> job.user().equals(user));
  }

  private static Stream<Schedule> schedulesOf(CatalogView catalog, String user) {
    return catalog.list(Schedule.KEYSPACE).stream().filter(each -> each.user().equals(user));
  }
}
