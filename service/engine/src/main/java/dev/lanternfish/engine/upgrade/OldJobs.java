package dev.lanternfish.engine.upgrade;

import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.SqlTransaction;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.engine.job.JobDefinition;
import dev.lanternfish.engine.job.JobEntry;
import dev.lanternfish.engine.query.Services;
import dev.lanternfish.sql.parse.SqlParser;
import dev.lanternfish.tables.Retention;
import java.util.LinkedHashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Adds to the pins of an earlier release's jobs what that did not record. */
final class OldJobs {
  private static final Logger LOG = LoggerFactory.getLogger(OldJobs.class);

  private OldJobs() {}

  /** Returns false if a job cannot be bound now. */
  static boolean pinTheirPast(Services services) {
    boolean done = true;
    for (var job : unfinished(services).entrySet()) {
      if (SqlParser.words(job.getValue().sql()).contains("system_time")) {
        try {
          pin(services, job.getKey(), job.getValue());
        } catch (SqlException e) {
          LOG.warn(
              "What job {} reads as of a time may not be kept: {}",
              job.getKey().name(),
              e.getMessage());
          done = false;
        }
      }
    }
    return done;
  }

  /**
   * Notes what their dropped tables last held. It may read a day of the log, before that is pruned.
   * Returns false if that failed.
   */
  static boolean noteTheirDrops(Services services) {
    try {
      Retention.noteEarlierDrops(
          services.catalog(), unfinished(services).keySet().stream().map(JobEntry::name).toList());
      return true;
    } catch (SqlException e) {
      LOG.warn("What the dropped tables of earlier jobs held is not yet known: {}", e.getMessage());
      return false;
    }
  }

  private static Map<JobEntry, JobDefinition> unfinished(Services services) {
    var catalog = new CatalogView(services.catalog().cached());
    Map<JobEntry, JobDefinition> jobs = new LinkedHashMap<>();
    for (JobEntry job : catalog.list(JobEntry.KEYSPACE)) {
      if (job.state() != JobEntry.State.COMMITTED
          && catalog.get(JobDefinition.KEYSPACE, job.name()).orElse(null)
              instanceof JobDefinition old
          && old.meanings() == null
          && old.hasSnapshot()) {
        jobs.put(job, old);
      }
    }
    return jobs;
  }

  /** A check that fails, as on a version that is gone, may have found other versions first. */
  private static void pin(Services services, JobEntry job, JobDefinition definition) {
    try (SqlTransaction trial = services.beginAt(definition.catalogVersion())) {
      try {
        definition.checkAsSubmitted(services, job, trial);
      } finally {
        services.catalog().commit(newest -> trial.addPastToPin(job.name(), newest));
      }
    }
  }
}
