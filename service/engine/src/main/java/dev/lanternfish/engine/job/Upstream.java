package dev.lanternfish.engine.job;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.Sets;
import dev.lanternfish.catalog.CatalogView;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The schedules that a job with AFTER follows.
 *
 * @param seen for each, the query id of the last committed run that this job need not follow again
 * @param missed those that began another run before this job had followed their last commit
 * @param gaveWayTo for jobs above at any distance, the query id of the first run that each began
 *     while this job was waiting to start
 */
record Upstream(
    List<String> jobs,
    Map<String, String> seen,
    boolean paused,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Set<String> missed,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> gaveWayTo) {
  static final Upstream NONE = new Upstream(List.of(), Map.of(), false, Set.of(), Map.of());

  Upstream {
    missed = new TreeSet<>(requireNonNullElse(missed, Set.<String>of()));
    gaveWayTo = new TreeMap<>(requireNonNullElse(gaveWayTo, Map.<String, String>of()));
  }

  /** Of a job that it did not follow before, only the commits from now on count. */
  Upstream naming(List<String> others, CatalogView catalog) {
    Map<String, String> kept = new TreeMap<>(seen);
    kept.keySet().retainAll(others);
    others.stream().filter(job -> !jobs.contains(job)).forEach(job -> note(kept, job, catalog));
    return new Upstream(others, kept, paused, Sets.filter(missed, others::contains), Map.of());
  }

  /** After the start of a run on this snapshot. */
  Upstream havingSeen(CatalogView snapshot) {
    Map<String, String> now = new TreeMap<>(seen);
    jobs.forEach(job -> note(now, job, snapshot));
    return new Upstream(jobs, now, paused, Set.of(), Map.of());
  }

  Upstream withPaused(boolean isPaused) {
    return new Upstream(jobs, seen, isPaused, missed, isPaused ? Map.of() : gaveWayTo);
  }

  /** Just before a job above begins another run. */
  Upstream keepingCommitOf(String job, CatalogView catalog) {
    return jobs.contains(job) && hasNewCommit(job, catalog)
        ? new Upstream(jobs, seen, paused, Sets.union(missed, Set.of(job)), gaveWayTo)
        : this;
  }

  Upstream givingWayTo(JobEntry run) {
    Map<String, String> more = new TreeMap<>(gaveWayTo);
    more.putIfAbsent(run.name(), run.queryId());
    return new Upstream(jobs, seen, paused, missed, more);
  }

  /** What came before a job's failure is out of date, so this job waits for all above it again. */
  Upstream afterFailureOf(String job) {
    return new Upstream(jobs, seen, paused, Sets.difference(missed, Set.of(job)), Map.of());
  }

  /** Whether a job has a commit that has not been followed yet, and no failure since. */
  boolean hasNewCommit(String job, CatalogView catalog) {
    return catalog
        .get(JobEntry.KEYSPACE, job)
        .filter(
            run ->
                run.isRunning()
                    ? missed.contains(job)
                    : run.state() == JobEntry.State.COMMITTED
                        && !run.queryId().equals(seen.get(job)))
        .isPresent();
  }

  /** False once the run of a job above that this job gave way to has ended. */
  boolean waitsFor(String job, CatalogView catalog) {
    return !(gaveWayTo.get(job) instanceof String id)
        || catalog
            .get(JobEntry.KEYSPACE, job)
            .filter(run -> run.isRunning() && run.queryId().equals(id))
            .isPresent();
  }

  private static void note(Map<String, String> seen, String job, CatalogView catalog) {
    catalog
        .get(JobEntry.KEYSPACE, job)
        .filter(run -> run.state() == JobEntry.State.COMMITTED)
        .ifPresent(run -> seen.put(job, run.queryId()));
  }
}
