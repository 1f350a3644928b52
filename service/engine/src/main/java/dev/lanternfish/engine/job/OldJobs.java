package dev.lanternfish.engine.job;

import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.SqlTransaction;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.engine.query.Services;
import dev.lanternfish.sql.parse.SqlParser;
import dev.lanternfish.tables.Retention;
import java.util.LinkedHashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Adds to the pins of an earlier release's jobs what that did not record. */
public final class OldJobs {
  private static final Logger LOG = LoggerFactory.getLogger(OldJobs.class);

  private OldJobs() {}

  /** Call it before anything is collected. It leaves for a later call what it cannot bind now. */
  public static void pinTheirPast(Services services) {
    unfinished(services)
        .forEach(
            (job, old) -> {
              if (SqlParser.words(old.sql()).contains("system_time")) {
                try {
                  pin(services, job, old);
                } catch (SqlException e) {
                  LOG.warn(
                      "What job {} reads as of a time may not be kept: {}",
                      job.name(),
                      e.getMessage());
                }
              }
            });
  }

  /**
   * Notes what their dropped tables last held. It may read a day of the log, before that is pruned.
   */
  public static void noteTheirDrops(Services services) {
    try {
      Retention.noteEarlierDrops(
          services.catalog(), unfinished(services).keySet().stream().map(JobEntry::name).toList());
    } catch (SqlException e) {
      LOG.warn("What the dropped tables of earlier jobs held is not yet known: {}", e.getMessage());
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
