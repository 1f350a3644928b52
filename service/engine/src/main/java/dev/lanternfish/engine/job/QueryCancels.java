package dev.lanternfish.engine.job;

import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Edit;
import dev.lanternfish.catalog.Principal;
import dev.lanternfish.engine.activity.TrackedStatement;
import dev.lanternfish.store.catalog.Catalog;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BinaryOperator;

/**
 * The jobs that CANCEL QUERY has stopped, until the catalog says so. That statement needs no store
 * and reaches every coordinator, so whichever reaches the store first records it. Thread-safe.
 */
final class QueryCancels {
  /** How long a cancel waits for a store that may be silent. */
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  private final Catalog catalog;

  /** By query id, each as it stood at its cancel. */
  private final Map<String, JobEntry> pending = new ConcurrentHashMap<>();

  QueryCancels(Catalog catalog) {
    this.catalog = catalog;
  }

  /** Returns whether the id is that of a running job which the user may cancel. */
  boolean note(String queryId, Principal by) {
    Optional<JobEntry> job =
        new CatalogView(catalog.cached())
            .list(JobEntry.KEYSPACE).stream()
                .filter(each -> each.queryId().equals(queryId) && each.isRunning())
                .filter(each -> by.oversees(each.user()))
                .findFirst();
    if (job.isPresent()) {
      pending.put(queryId, job.get());
      CompletableFuture.runAsync(this::record, Thread::startVirtualThread)
          .orTimeout(PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
          .exceptionally(_ -> null)
          .join();
    }
    return job.isPresent();
  }

  /** Those that are not recorded yet, for other coordinators. */
  JobEntry[] unrecorded() {
    return pending.values().toArray(JobEntry[]::new);
  }

  /** Takes up another coordinator's, which this one may have started too late to hear. */
  void adopt(JobEntry[] cancelled) {
    var latest = new CatalogView(catalog.cached());
    for (JobEntry job : cancelled) {
      if (latest
          .get(JobEntry.KEYSPACE, job.name())
          .filter(now -> stops(job, now, latest))
          .isPresent()) {
        pending.merge(
            job.queryId(), job, BinaryOperator.maxBy(Comparator.comparingLong(JobEntry::epoch)));
      }
    }
  }

  boolean isCancelled(JobEntry job, CatalogView latest) {
    return pending.get(job.queryId()) instanceof JobEntry cancelled
        && stops(cancelled, job, latest);
  }

  /** A cancel holds through takeovers, but not through RESUME JOB. */
  private static boolean stops(JobEntry cancelled, JobEntry job, CatalogView latest) {
    return job.isRunning()
        && job.queryId().equals(cancelled.queryId())
        && JobFiles.Entry.of(latest, job.name()).firstEpoch() <= cancelled.epoch();
  }

  void record() {
    Map<String, JobEntry> due = Map.copyOf(pending);
    if (due.isEmpty()) {
      return;
    }
    Edit stop =
        latest ->
            due.values().stream()
                .flatMap(job -> latest.get(JobEntry.KEYSPACE, job.name()).stream())
                .filter(job -> isCancelled(job, latest))
                .toList()
                .forEach(job -> job.stop(latest, TrackedStatement.cancelledByUser()));
    catalog.commit(stop::changeOf);
    due.forEach(pending::remove);
  }
}
