package dev.lanternfish.engine.job;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Edit;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.engine.query.Services;
import dev.lanternfish.scheduler.protocol.AssignmentFailure;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Change;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts runs that came due together. Each is checked by itself, and one commit starts all that
 * pass, since a commit for each would wait behind the writes of those already started. Whether a
 * run is due is decided again on its own snapshot, and once more in that commit.
 */
final class RunStarts {
  private static final Logger LOG = LoggerFactory.getLogger(RunStarts.class);

  /** Checked runs wait for the others only while those keep coming, and never for long. */
  private static final Duration LONGEST_GAP = Duration.ofMillis(200);

  private static final Duration LONGEST_WAIT = Duration.ofSeconds(3);

  /**
   * @param now read once, since the clock may be stepped meanwhile
   */
  private record Checked(
      Schedule schedule, Instant now, ScheduledRun run, CompletableFuture<Void> ended) {
    boolean isStillDue(CatalogView catalog, Pipeline pipeline) {
      return run.isNextIn(catalog)
          && run.hasSeenAllIn(catalog)
          && pipeline
              .due(schedule.name(), now)
              .filter(latest -> Objects.equals(latest.next(), schedule.next()))
              .isPresent();
    }
  }

  private record Graph(long version, Pipeline pipeline) {}

  private final Services services;
  private final Jobs jobs;
  private final InstantSource clock;

  /** One for each check that has ended, which is empty unless it gave a run. */
  private final BlockingQueue<Optional<Checked>> checks = new LinkedBlockingQueue<>();

  private int pending;
  private Optional<Graph> lastGraph = Optional.empty();

  RunStarts(Services services, Jobs jobs, InstantSource clock) {
    this.services = services;
    this.jobs = jobs;
    this.clock = clock;
  }

  /** Begins to check a schedule's run. The result completes during {@link #startAll}. */
  CompletableFuture<Void> add(String name, Executor executor) {
    pending++;
    var ended = new CompletableFuture<Void>();
    var _ =
        CompletableFuture.supplyAsync(() -> check(name, ended), executor)
            .exceptionally(
                error -> {
                  ended.completeExceptionally(error);
                  return Optional.empty();
                })
            .thenAccept(checks::add);
    return ended;
  }

  /** Blocks until each run that was added has started, or has not. */
  void startAll() {
    while (pending > 0) {
      List<Checked> runs = nextRuns();
      if (!runs.isEmpty()) {
        start(runs);
      }
    }
  }

  private List<Checked> nextRuns() {
    List<Checked> runs = new ArrayList<>();
    Optional<Checked> next = Uninterruptibles.takeUninterruptibly(checks);
    long deadline = System.nanoTime() + LONGEST_WAIT.toNanos();
    try {
      while (next != null) {
        pending--;
        next.ifPresent(runs::add);
        next =
            pending > 0 && System.nanoTime() - deadline < 0
                ? checks.poll(LONGEST_GAP.toMillis(), TimeUnit.MILLISECONDS)
                : null;
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    return runs;
  }

  private Optional<Checked> check(String name, CompletableFuture<Void> ended) {
    var trial = new JobTrial(services);
    var _ = ended.whenComplete((_, _) -> trial.close());
    Instant now = clock.instant();
    if (!(due(trial, name, now).orElse(null) instanceof Schedule due) || room() == 0) {
      ended.complete(null);
      return Optional.empty();
    }
    var run =
        new ScheduledRun(
            services,
            due,
            trial,
            now,
            due.dueSince(now),
            job -> job.with(job.check(services, name, due.user(), trial.transaction())));
    return Optional.of(new Checked(due, now, run, ended));
  }

  /** Most trials have the same snapshot, and so share its graph. */
  private synchronized Optional<Schedule> due(JobTrial trial, String name, Instant now) {
    long version = trial.transaction().catalogVersion();
    Graph graph =
        lastGraph
            .filter(last -> last.version() == version)
            .orElseGet(() -> new Graph(version, new Pipeline(trial.transaction().catalog())));
    lastGraph = Optional.of(graph);
    return graph.pipeline().due(name, now);
  }

  private int room() {
    return Math.max(0, Jobs.MAX_RUNNING - jobs.runningJobs().size());
  }

  private void start(List<Checked> runs) {
    try {
      int room = room();
      var after = new CatalogView(services.catalog().commit(old -> starts(old, runs, room)));
      for (Checked each : runs) {
        String name = each.schedule().name();
        if (after.get(JobEntry.KEYSPACE, name).filter(each.run()::is).isPresent()) {
          LOG.info("Schedule {} was due at {}", name, each.schedule().dueSince(each.now()));
          each.run().deleteFilesOfLastRun();
        }
      }
      jobs.reconcile();
      runs.forEach(each -> each.ended().complete(null));
    } catch (RuntimeException | Error e) {
      if (runs.size() > 1 && !AssignmentFailure.passes(SqlException.from(e))) {
        // One of them may be at fault, or all together too large for a commit.
        runs.forEach(each -> start(List.of(each)));
      } else {
        runs.forEach(each -> each.ended().completeExceptionally(e));
      }
    }
  }

  /** No two due steps lie on one path, so the start of one cannot hold back another. */
  private Change starts(CatalogSnapshot old, List<Checked> runs, int room) {
    var before = new CatalogView(old);
    var pipeline = new Pipeline(before);
    Change all = Change.NONE;
    CatalogSnapshot current = old;
    for (Checked each :
        runs.stream().filter(run -> run.isStillDue(before, pipeline)).limit(room).toList()) {
      Edit start =
          catalog -> {
            each.run().start(catalog);
            catalog.update(
                Schedule.KEYSPACE,
                each.schedule().name(),
                started -> started.dueAfter(clock.instant()));
          };
      Change one = start.changeOf(current);
      current = current.with(one);
      all = all.and(one);
    }
    return all;
  }
}
