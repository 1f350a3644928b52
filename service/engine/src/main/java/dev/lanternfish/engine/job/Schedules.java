package dev.lanternfish.engine.job;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Edit;
import dev.lanternfish.catalog.Principal;
import dev.lanternfish.engine.query.Services;
import dev.lanternfish.engine.query.StatementScope;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Starts the runs that are due. One commit both starts a run and moves its schedule on, so a tick
 * or a commit upstream makes one run, whichever coordinators see it. Any number of missed ticks
 * make one run.
 */
public final class Schedules {
  /** How often {@link #poll} must be called. */
  public static final Duration INTERVAL = Duration.ofMillis(100);

  private static final Duration TICK_INTERVAL = Duration.ofSeconds(1);
  private static final int CHECKS_PER_USER = 16;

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
          .build(CacheLoader.from(() -> new Semaphore(CHECKS_PER_USER)));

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
   * Checks each due run on a thread of its own, so that none holds up another user's. A user's runs
   * then start together.
   *
   * @return completes once all have had their turn, with the error of any that stays due
   */
  public CompletableFuture<Void> startDueRuns(InstantSource clock) {
    return startDueRuns(clock, _ -> true);
  }

  private CompletableFuture<Void> startDueRuns(InstantSource clock, Predicate<Schedule> among) {
    var catalog = new CatalogView(services.catalog().cached());
    var pipeline = new Pipeline(catalog);
    Map<String, RunStarts> starts = new HashMap<>();
    List<CompletableFuture<Void>> turns = new ArrayList<>();
    for (Schedule schedule : catalog.list(Schedule.KEYSPACE).stream().filter(among).toList()) {
      Instant now = clock.instant();
      var key = new Submission(schedule.name(), schedule.template().now());
      boolean due = pipeline.isDue(schedule, now);
      // It is left alone until its last turn has ended.
      if ((due || schedule.corrected(catalog, now).isPresent()) && busy.add(key)) {
        CompletableFuture<Void> turn =
            due
                ? starts
                    .computeIfAbsent(schedule.user(), _ -> new RunStarts(services, jobs, clock))
                    .add(schedule.name(), turnsOf(schedule))
                : CompletableFuture.runAsync(() -> correct(schedule, now), turnsOf(schedule));
        turns.add(turn.whenComplete((_, _) -> busy.remove(key)));
      }
    }
    starts.values().forEach(ofUser -> Thread.startVirtualThread(ofUser::startAll));
    return CompletableFuture.allOf(turns.toArray(CompletableFuture[]::new));
  }

  /** Runs steps for a schedule's user, a few at a time. */
  private Executor turnsOf(Schedule schedule) {
    Semaphore share = shares.getUnchecked(schedule.user());
    return step ->
        Thread.startVirtualThread(
            () -> {
              share.acquireUninterruptibly();
              try {
                step.run();
              } finally {
                share.release();
              }
            });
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
}
