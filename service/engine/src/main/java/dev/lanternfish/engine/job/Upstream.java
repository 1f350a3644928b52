package dev.lanternfish.engine.job;

import dev.lanternfish.catalog.CatalogView;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The schedules that a job with AFTER follows.
 *
 * @param seen for each, the query id of the last committed run that this job need not follow again
 */
record Upstream(List<String> jobs, Map<String, String> seen, boolean paused) {
  static final Upstream NONE = new Upstream(List.of(), Map.of(), false);

  /** Of a job that it did not follow before, only the commits from now on count. */
  Upstream naming(List<String> others, CatalogView catalog) {
    Map<String, String> kept = new TreeMap<>(seen);
    kept.keySet().retainAll(others);
    others.stream().filter(job -> !jobs.contains(job)).forEach(job -> note(kept, job, catalog));
    return new Upstream(others, kept, paused);
  }

  /** After the start of a run on this snapshot. */
  Upstream havingSeen(CatalogView snapshot) {
    Map<String, String> now = new TreeMap<>(seen);
    jobs.forEach(job -> note(now, job, snapshot));
    return new Upstream(jobs, now, paused);
  }

  Upstream withPaused(boolean isPaused) {
    return new Upstream(jobs, seen, isPaused);
  }

  /** Whether a job's latest run has committed, and has not been followed yet. */
  boolean hasNewCommit(String job, CatalogView catalog) {
    return catalog
        .get(JobEntry.KEYSPACE, job)
        .filter(run -> run.state() == JobEntry.State.COMMITTED)
        .filter(run -> !run.queryId().equals(seen.get(job)))
        .isPresent();
  }

  private static void note(Map<String, String> seen, String job, CatalogView catalog) {
    catalog
        .get(JobEntry.KEYSPACE, job)
        .filter(run -> run.state() == JobEntry.State.COMMITTED)
        .ifPresent(run -> seen.put(job, run.queryId()));
  }
}
