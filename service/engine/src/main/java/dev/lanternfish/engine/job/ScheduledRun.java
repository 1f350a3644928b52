package dev.lanternfish.engine.job;

import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.engine.batch.BatchOrder;
import dev.lanternfish.engine.query.ResolvedNames;
import dev.lanternfish.engine.query.Services;
import dev.lanternfish.scheduler.protocol.AssignmentFailure;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Comparator;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The next run of a schedule, which has been checked on a snapshot and can now be started. */
final class ScheduledRun {
  private static final int KEPT_RUNS = 60;

  private record Checked(JobEntry run, JobDefinition definition, @Nullable SqlException error) {}

  private final Services services;
  private final Schedule schedule;
  private final JobDryRun trial;
  private final Instant now;

  /** The catalog in which it was decided. The run's own snapshot is this or a later one. */
  private final CatalogView decidedIn;

  private final Optional<JobEntry> last;
  private Checked checked;

  /**
   * @param schedule as the trial's snapshot has it
   * @param due the time from which its deadline counts
   * @param check binds a definition on the trial's snapshot
   */
  ScheduledRun(
      Services services,
      Schedule schedule,
      JobDryRun trial,
      Instant now,
      Instant due,
      UnaryOperator<JobDefinition> check) {
    this.services = services;
    this.schedule = schedule;
    this.trial = trial;
    this.now = now;
    decidedIn = trial.transaction().catalog().committed();
    last = decidedIn.get(JobEntry.KEYSPACE, schedule.name());
    checked = check(due, check);
    JobBookmark.store(schedule.name(), checked.definition(), trial.transaction());
  }

  /** A run that cannot start has failed, and has no snapshot. */
  private Checked check(Instant due, UnaryOperator<JobDefinition> check) {
    JobDefinition template = schedule.template();
    JobEntry run =
        JobEntry.submitted(schedule.name(), schedule.user(), services.coordinators().self(), now)
            .with(Deadline.after(due, template.deadline()));
    InstantSource clock = InstantSource.fixed(now);
    try {
      return new Checked(
          run,
          check
              .apply(template.startingOn(trial.transaction(), clock))
              .afterItsFiles(services, run, trial, clock),
          null);
    } catch (RuntimeException | StackOverflowError e) {
      SqlException error = SqlException.from(e);
      return new Checked(run.stoppedBy(error), template, error);
    }
  }

  /**
   * Its check's error, if a store, a bucket or a disk was silent or full. The cluster's own store
   * has taken the bookmark since.
   */
  Optional<SqlException> passingError() {
    return Optional.ofNullable(checked.error()).filter(AssignmentFailure::passes);
  }

  /** For a run that the catalog cannot take, such as one with too long a list of files. */
  void fail(SqlException error) {
    checked = new Checked(checked.run().stoppedBy(error), schedule.template(), error);
  }

  JobEntry entry() {
    return checked.run();
  }

  boolean is(JobEntry run) {
    return run.queryId().equals(checked.run().queryId());
  }

  /** Whether its definition still stands, and no run of it has started or changed meanwhile. */
  boolean isNextIn(CatalogView catalog) {
    return catalog.get(Schedule.KEYSPACE, schedule.name()).filter(schedule::isDefinedAs).isPresent()
        && latestRun(catalog, schedule.name()).equals(last.map(JobEntry::run));
  }

  /** Whether its snapshot holds the latest commit of each job that it follows. */
  boolean hasSeenAllIn(CatalogView catalog) {
    return schedule.follows().stream()
        .allMatch(job -> latestRun(catalog, job).equals(latestRun(decidedIn, job)));
  }

  private static Optional<String> latestRun(CatalogView catalog, String job) {
    return catalog.get(JobEntry.KEYSPACE, job).map(JobEntry::run);
  }

  /** Only if it {@link #isNextIn} this catalog. The same edit notes what the run follows. */
  void start(CatalogView catalog) {
    JobDefinition definition = checked.definition();
    new Pipeline(catalog).noteStartOf(checked.run());
    Schedule latest = catalog.require(Schedule.KEYSPACE, schedule.name());
    catalog.get(JobEntry.KEYSPACE, schedule.name()).ifPresent(ended -> archive(catalog, ended));
    (definition.meanings() instanceof ResolvedNames found ? latest.with(found) : latest)
        .havingSeen(decidedIn)
        .put(catalog);
    definition.submit(catalog, checked.run(), trial.transaction());
    JobNotices.begin(catalog, checked.run(), latest.notifiers());
  }

  void deleteFilesOfLastRun() {
    last.ifPresent(ended -> JobFiles.deleteSoon(services, ended));
  }

  /** Keeps the runs that are nearest to now, since a wrong clock may have dated some far ahead. */
  private void archive(CatalogView catalog, JobEntry ended) {
    JobFiles.release(catalog, ended.name());
    BatchOrder.forget(catalog, ended.queryId());
    catalog.put(Schedule.RUNS, Schedule.key(ended), ended);
    schedule.earlierRuns(catalog).stream()
        .sorted(Comparator.comparing(run -> Duration.between(run.submitted(), now).abs()))
        .skip(KEPT_RUNS)
        .forEach(old -> catalog.remove(Schedule.RUNS, Schedule.key(old)));
    FormerStatement.keep(catalog, schedule, ended);
  }
}
