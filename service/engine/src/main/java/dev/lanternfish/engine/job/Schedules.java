package dev.lanternfish.engine.job;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.engine.Services;
import dev.lanternfish.engine.catalog.Draft;
import dev.lanternfish.engine.catalog.Edit;
import dev.lanternfish.engine.catalog.Work;
import dev.lanternfish.engine.query.Meanings;
import dev.lanternfish.engine.query.Scope;
import dev.lanternfish.scheduler.protocol.Failure;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts the runs that are due. One commit both starts a run and moves its schedule on, so a tick
 * runs once whichever coordinators see it. Any number of missed ticks make one run.
 */
public final class Schedules {
  /** How often {@link #startDueRuns} must be called. */
  public static final Duration INTERVAL = Duration.ofSeconds(1);

  private static final int KEPT_RUNS = 60;
  private static final Logger LOG = LoggerFactory.getLogger(Schedules.class);

  private record Start(JobEntry run, JobDefinition definition) {}

  private final Services services;
  private final Jobs jobs;

  public Schedules(Services services, Jobs jobs) {
    this.services = services;
    this.jobs = jobs;
  }

  /** Those that the user may see. */
  public static List<Schedule> list(Scope scope) {
    return new Draft(scope.services().catalog().snapshot())
        .list(Schedule.KEYSPACE).stream()
            .filter(schedule -> scope.principal().oversees(schedule.user()))
            .toList();
  }

  /** One that cannot start for now stays due, and its error is thrown after the others' turns. */
  public void startDueRuns(InstantSource clock) {
    SqlException trouble = null;
    var catalog = new Draft(services.catalog().cached());
    for (Schedule schedule : catalog.list(Schedule.KEYSPACE)) {
      if (isDue(catalog, schedule, clock.instant())
          && jobs.runningJobs().size() < Jobs.MAX_RUNNING) {
        try {
          start(schedule, clock);
        } catch (SqlException e) {
          trouble = e;
        }
      }
    }
    if (trouble != null) {
      throw trouble;
    }
  }

  private static boolean isDue(Draft catalog, Schedule schedule, Instant now) {
    return schedule.next() instanceof Instant next
        && !next.isAfter(now)
        && catalog.get(JobEntry.KEYSPACE, schedule.name()).filter(JobEntry::isRunning).isEmpty();
  }

  private void start(Schedule due, InstantSource clock) {
    try (var trial = services.begin()) {
      // A run must see all that the last one committed.
      if (!isDue(trial.catalog(), due, clock.instant())) {
        return;
      }
      Start checked = check(due, trial, clock);
      JobDefinition definition = checked.definition();
      Meanings meanings = definition.meaningsIn(trial.catalog(), due.user());

      Optional<JobEntry> last = trial.catalog().get(JobEntry.KEYSPACE, due.name());
      Edit start =
          catalog -> {
            Optional<Schedule> schedule =
                catalog
                    .get(Schedule.KEYSPACE, due.name())
                    .filter(
                        latest ->
                            latest.user().equals(due.user())
                                && latest.template().now().equals(due.template().now())
                                && Objects.equals(latest.next(), due.next()));
            Optional<JobEntry> previous = catalog.get(JobEntry.KEYSPACE, due.name());
            if (schedule.isPresent()
                && previous.map(JobEntry::epoch).equals(last.map(JobEntry::epoch))) {
              previous.ifPresent(ended -> archive(catalog, due, ended));
              schedule.get().with(meanings).dueAfter(clock.instant()).put(catalog);
              definition.submit(catalog, checked.run(), trial);
            }
          };
      services.catalog().bookmark(trial.catalogVersion());
      services.catalog().commit(start::changeOf);
      LOG.info("Schedule {} was due at {}", due.name(), due.next());
      last.ifPresent(ended -> JobFiles.deleteSoon(services, ended));
    }
    jobs.reconcile();
  }

  /**
   * A run that cannot start is recorded as failed and has no snapshot, unless it is the store that
   * is at fault.
   */
  private Start check(Schedule due, Work trial, InstantSource clock) {
    JobEntry run = JobEntry.submitted(due.name(), due.user(), services.coordinators().self());
    JobDefinition template =
        due.template().with(due.template().meaningsIn(trial.catalog(), due.user()));
    try {
      JobDefinition definition = template.startingOn(trial, clock);
      return new Start(run, definition.with(definition.check(services, due.user(), trial)));
    } catch (RuntimeException e) {
      SqlException error = SqlException.from(e);
      if (Failure.passes(error)) {
        throw e;
      }
      return new Start(run.stoppedBy(error), template);
    }
  }

  private static void archive(Draft catalog, Schedule schedule, JobEntry ended) {
    JobFiles.release(catalog, ended.name());
    catalog.put(Schedule.RUNS, Schedule.key(ended), ended);
    schedule.earlierRuns(catalog).reversed().stream()
        .skip(KEPT_RUNS)
        .forEach(old -> catalog.remove(Schedule.RUNS, Schedule.key(old)));
  }
}
