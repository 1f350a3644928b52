package dev.lanternfish.engine.job;

import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Keyspace;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * A statement that ALTER JOB has replaced, kept for as long as one of its runs is listed.
 *
 * @param key the path of the schedule's name and its last run's query id
 * @param runs their query ids
 */
record FormerStatement(String key, String sql, Set<String> runs) {
  private static final Keyspace<FormerStatement> KEYSPACE =
      Keyspace.of("schedule-statement", FormerStatement.class);

  /** Empty if the run had the statement of the job's latest run. */
  static Optional<String> of(CatalogView catalog, JobEntry run) {
    return catalog.list(KEYSPACE, run.name()).stream()
        .filter(former -> former.runs.contains(run.queryId()))
        .map(FormerStatement::sql)
        .findAny();
  }

  /** Comes after a run has been archived, and before the next one's definition replaces its own. */
  static void keep(CatalogView catalog, Schedule schedule, JobEntry ended) {
    List<String> listed = schedule.earlierRuns(catalog).stream().map(JobEntry::queryId).toList();
    Set<String> unclaimed = new TreeSet<>(listed);
    for (FormerStatement former : catalog.list(KEYSPACE, schedule.name())) {
      unclaimed.removeAll(former.runs);
      if (Collections.disjoint(former.runs, listed)) {
        catalog.remove(KEYSPACE, former.key);
      }
    }
    String sql = catalog.require(JobDefinition.KEYSPACE, schedule.name()).sql();
    if (!sql.equals(schedule.sql())) {
      String key = Schedule.key(ended);
      catalog.put(KEYSPACE, key, new FormerStatement(key, sql, unclaimed));
    }
  }

  static void forgetAll(CatalogView catalog, String schedule) {
    catalog.list(KEYSPACE, schedule).forEach(former -> catalog.remove(KEYSPACE, former.key));
  }
}
