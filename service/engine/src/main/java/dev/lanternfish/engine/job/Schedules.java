package dev.lanternfish.engine.job;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Edit;
import dev.lanternfish.catalog.Principal;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.engine.query.Services;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts the runs that are due. One commit both starts a run and moves its schedule on, so a tick
 * or a commit upstream makes one run, whichever coordinators see it. Any number of missed ticks
 * make one run.
 */
public final class Schedules {
  /** How often {@link #poll} must be called. */
  public static final Duration INTERVAL = Duration.ofMillis(100);

  private static final Duration TICK_INTERVAL = Duration.ofSeconds(1);

  /**
   * A start is tried again for this long if a bucket or a disk fails it, and is then a failed run.
   */
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private static final int STARTS_PER_USER = 4;
  private static final Logger LOG = LoggerFactory.getLogger(Schedules.class);

  /** Tells a schedule from a dropped one of its name. */
  private record Submission(String name, Instant time) {}

  /**
   * @param waitingFor why a follower does not start
   * @param latestRun its query id
   */
  public record Listed(
      Schedule schedule, @Nullable String waitingFor, @Nullable String latestRun) {}

  private final Services services;
  private final Jobs jobs;
  private final Set<Submission> busy = ConcurrentHashMap.newKeySet();
  private final LoadingCache<String, Semaphore> shares =
      CacheBuilder.newBuilder()
          .weakValues()
          .build(CacheLoader.from(() -> new Semaphore(STARTS_PER_USER)));

  /** By name, since when each try has failed while the cluster's own store was sound. */
  private final Map<String, Instant> failingSince =
      CacheBuilder.newBuilder().maximumSize(10_000).<String, Instant>build().asMap();

  private long polledVersion;
  private long polledNanos = System.nanoTime();

  public Schedules(Services services, Jobs jobs) {
    this.services = services;
    this.jobs = jobs;
  }

  /** Those that the user may see. */
  public static List<Schedule> visible(StatementScope scope) {
    return visible(scope, new CatalogView(scope.services().catalog().snapshot()));
  }

  private static List<Schedule> visible(StatementScope scope, CatalogView catalog) {
    Principal viewer = scope.sessionUser();
    return catalog.list(Schedule.KEYSPACE).stream()
        .filter(schedule -> viewer.oversees(schedule.user()))
        .toList();
  }

  /** The same, with where each stands. */
  public static List<Listed> list(StatementScope scope) {
    var catalog = new CatalogView(scope.services().catalog().snapshot());
    var pipeline = new Pipeline(catalog);
    return visible(scope, catalog).stream()
        .map(
            schedule ->
                new Listed(
                    schedule,
                    pipeline.waitingFor(schedule).orElse(null),
                    catalog
                        .get(JobEntry.KEYSPACE, schedule.name())
                        .map(JobEntry::queryId)
                        .orElse(null)))
        .toList();
  }

  /**
   * Looks at all schedules once a second, and in between at the followers, if there has been a
   * commit. It reads only the catalog that this coordinator already has. For one thread.
   */
  public CompletableFuture<Void> poll() {
    long version = services.catalog().cached().version();
    boolean changed = version != polledVersion;
    polledVersion = version;
    if (System.nanoTime() - polledNanos >= TICK_INTERVAL.toNanos()) {
      polledNanos = System.nanoTime();
      return startDueRuns(InstantSource.system());
    }
    return changed
        ? startDueRuns(InstantSource.system(), schedule -> schedule.after() != null)
        : CompletableFuture.completedFuture(null);
  }

  /**
   * Starts each due run on a thread of its own, so that none holds up another user's.
   *
   * @return completes once all have had their turn, with the error of any that stays due
   */
  public CompletableFuture<Void> startDueRuns(InstantSource clock) {
    return startDueRuns(clock, _ -> true);
  }

  private CompletableFuture<Void> startDueRuns(InstantSource clock, Predicate<Schedule> among) {
    var catalog = new CatalogView(services.catalog().cached());
    var pipeline = new Pipeline(catalog);
    List<CompletableFuture<Void>> turns = new ArrayList<>();
    for (Schedule schedule : catalog.list(Schedule.KEYSPACE).stream().filter(among).toList()) {
      Instant now = clock.instant();
      if (pipeline.isDue(schedule, now)) {
        turns.add(inTurn(schedule, () -> start(schedule.name(), clock)));
        continue;
      }
      failingSince.remove(schedule.name());
      if (schedule.corrected(catalog, now).isPresent()) {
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

  /** The decision is made again on the run's own snapshot, and once more in its commit. */
  private void start(String name, InstantSource clock) {
    Instant firstFailure = failingSince.remove(name);
    try (var trial = new JobDryRun(services)) {
      // Read once, since the clock may be stepped meanwhile.
      Instant now = clock.instant();
      CatalogView snapshot = trial.transaction().catalog();
      if (!(due(snapshot, name, now).orElse(null) instanceof Schedule due)
          || jobs.runningJobs().size() >= Jobs.MAX_RUNNING) {
        return;
      }
      var next =
          new ScheduledRun(
              services,
              due,
              trial,
              now,
              due.dueSince(now),
              run -> run.with(run.check(services, name, due.user(), trial.transaction())));
      Instant since = Objects.requireNonNullElse(firstFailure, now);
      if (next.passingError().orElse(null) instanceof SqlException error
          && Duration.between(since, now).abs().compareTo(PATIENCE) < 0) {
        failingSince.put(name, since);
        throw error;
      }
      Edit start =
          catalog -> {
            if (next.isNextIn(catalog)
                && next.hasSeenAllIn(catalog)
                && due(catalog, name, now)
                    .filter(latest -> Objects.equals(latest.next(), due.next()))
                    .isPresent()) {
              next.start(catalog);
              catalog.update(Schedule.KEYSPACE, name, started -> started.dueAfter(clock.instant()));
            }
          };
      var after = new CatalogView(commit(start, next));
      if (after.get(JobEntry.KEYSPACE, name).filter(next::is).isPresent()) {
        LOG.info("Schedule {} was due at {}", name, due.dueSince(now));
        next.deleteFilesOfLastRun();
      }
    }
    jobs.reconcile();
  }

  private CatalogSnapshot commit(Edit start, ScheduledRun next) {
    try {
      return services.catalog().commit(start::changeOf);
    } catch (SqlException e) {
      if (e.state() != SqlState.PROGRAM_LIMIT_EXCEEDED) {
        throw e;
      }
      next.fail(e);
      return services.catalog().commit(start::changeOf);
    }
  }

  private static Optional<Schedule> due(CatalogView catalog, String name, Instant now) {
    return catalog
        .get(Schedule.KEYSPACE, name)
        .filter(schedule -> new Pipeline(catalog).isDue(schedule, now));
  }
}
