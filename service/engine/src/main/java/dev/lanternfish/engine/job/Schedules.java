package dev.lanternfish.engine.job;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Edit;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.engine.batch.BatchOrder;
import dev.lanternfish.engine.query.ResolvedNames;
import dev.lanternfish.engine.query.Services;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.scheduler.protocol.AssignmentFailure;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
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
  private static final int STARTS_PER_USER = 4;
  private static final Logger LOG = LoggerFactory.getLogger(Schedules.class);

  /** Tells a schedule from a dropped one of its name. */
  private record Submission(String name, Instant time) {}

  private record Start(JobEntry run, JobDefinition definition) {}

  private final Services services;
  private final Jobs jobs;
  private final Set<Submission> busy = ConcurrentHashMap.newKeySet();
  private final LoadingCache<String, Semaphore> shares =
      CacheBuilder.newBuilder()
          .weakValues()
          .build(CacheLoader.from(() -> new Semaphore(STARTS_PER_USER)));

  public Schedules(Services services, Jobs jobs) {
    this.services = services;
    this.jobs = jobs;
  }

  /** Those that the user may see. */
  public static List<Schedule> list(StatementScope scope) {
    return new CatalogView(scope.services().catalog().snapshot())
        .list(Schedule.KEYSPACE).stream()
            .filter(schedule -> scope.principal().oversees(schedule.user()))
            .toList();
  }

  /**
   * Starts each due run on a thread of its own, so that none holds up another user's.
   *
   * @return completes once all have had their turn, with the error of any that stays due
   */
  public CompletableFuture<Void> startDueRuns(InstantSource clock) {
    var catalog = new CatalogView(services.catalog().cached());
    List<CompletableFuture<Void>> turns = new ArrayList<>();
    for (Schedule schedule : catalog.list(Schedule.KEYSPACE)) {
      Instant now = clock.instant();
      if (isDue(catalog, schedule, now)) {
        turns.add(inTurn(schedule, () -> start(schedule, clock)));
      } else if (schedule.corrected(catalog, now).isPresent()) {
        turns.add(inTurn(schedule, () -> correct(schedule, now)));
      }
    }
    return CompletableFuture.allOf(turns.toArray(CompletableFuture[]::new));
  }

  /** Does nothing if the schedule's last turn has not ended. */
  private CompletableFuture<Void> inTurn(Schedule schedule, Runnable step) {
    var key = new Submission(schedule.name(), schedule.template().now());
    if (!busy.add(key)) {
      return CompletableFuture.completedFuture(null);
    }
    Semaphore share = shares.getUnchecked(schedule.user());
    return CompletableFuture.runAsync(
        () -> {
          share.acquireUninterruptibly();
          try {
            step.run();
          } finally {
            share.release();
            busy.remove(key);
          }
        },
        Thread::startVirtualThread);
  }

  private void correct(Schedule seen, Instant now) {
    Edit move =
        catalog ->
            catalog
                .get(Schedule.KEYSPACE, seen.name())
                .flatMap(latest -> latest.corrected(catalog, now))
                .ifPresent(moved -> moved.put(catalog));
    services.catalog().commit(move::changeOf);
  }

  private static boolean isDue(CatalogView catalog, Schedule schedule, Instant now) {
    return schedule.isDueAt(catalog, now)
        && catalog.get(JobEntry.KEYSPACE, schedule.name()).filter(JobEntry::isRunning).isEmpty();
  }

  private void start(Schedule due, InstantSource clock) {
    try (var trial = new JobTrial(services)) {
      // Read once, since the clock may be stepped meanwhile.
      Instant now = clock.instant();
      // A run must see all that the last one committed.
      if (!isDue(trial.transaction().catalog(), due, now)
          || jobs.runningJobs().size() >= Jobs.MAX_RUNNING) {
        return;
      }
      Optional<JobEntry> last = trial.transaction().catalog().get(JobEntry.KEYSPACE, due.name());
      Start checked = check(due, trial, InstantSource.fixed(now));
      JobDefinition definition = checked.definition();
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
              previous.ifPresent(ended -> archive(catalog, due, ended, now));
              Schedule named =
                  definition.meanings() instanceof ResolvedNames found
                      ? schedule.get().with(found)
                      : schedule.get();
              named.dueAfter(clock.instant()).put(catalog);
              definition.submit(catalog, checked.run(), trial.transaction());
            }
          };
      JobBookmark.store(due.name(), definition, trial.transaction());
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
  private Start check(Schedule due, JobTrial trial, InstantSource clock) {
    JobEntry run =
        JobEntry.submitted(due.name(), due.user(), services.coordinators().self(), clock.instant())
            .with(Deadline.after(due.latestTick(clock.instant()), due.template().deadline()));
    JobDefinition template = due.template();
    try {
      JobDefinition definition = template.startingOn(trial.transaction(), clock);
      return new Start(
          run,
          definition
              .with(definition.check(services, run, trial.transaction()))
              .afterItsFiles(services, run, trial, clock));
    } catch (RuntimeException | StackOverflowError e) {
      SqlException error = SqlException.from(e);
      if (AssignmentFailure.passes(error)) {
        throw e;
      }
      return new Start(run.stoppedBy(error), template);
    }
  }

  /** Keeps the runs that are nearest to now, since a wrong clock may have dated some far ahead. */
  private static void archive(CatalogView catalog, Schedule schedule, JobEntry ended, Instant now) {
    JobFiles.release(catalog, ended.name());
    BatchOrder.forget(catalog, ended.queryId());
    catalog.put(Schedule.RUNS, Schedule.key(ended), ended);
    schedule.earlierRuns(catalog).stream()
        .sorted(Comparator.comparing(run -> Duration.between(run.submitted(), now).abs()))
        .skip(KEPT_RUNS)
        .forEach(old -> catalog.remove(Schedule.RUNS, Schedule.key(old)));
  }
}
