package dev.lanternfish.engine.job;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Edit;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.engine.batch.BatchOrder;
import dev.lanternfish.engine.notify.Notification;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Change;
import java.time.Instant;
import java.util.List;

/** What becomes of jobs in a restored store, which spends nothing until it is told to. */
public final class JobRestore {
  /** An unfinished job of the backup. In the original store, it may have gone on to commit. */
  record Unfinished(
      Instant submitted,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean startedAfterRestore) {
    static final Keyspace<Unfinished> KEYSPACE = Keyspace.of("job-restored", Unfinished.class);
  }

  private JobRestore() {}

  /** A backup has a job's answers but not its pieces, so a resumed job scans again. */
  public static Change pauseAll(CatalogSnapshot backup) {
    var reason = new SqlException(SqlState.QUERY_CANCELED, "the store was restored from a backup");
    Edit pause =
        catalog -> {
          BatchOrder.forgetAll(catalog);
          Notification.dropAll(catalog);
          catalog.list(Schedule.KEYSPACE).forEach(schedule -> schedule.paused().put(catalog));
          for (JobEntry job : catalog.list(JobEntry.KEYSPACE)) {
            if (job.isRunning()) {
              job.stop(catalog, reason);
            }
            if (job.state() != JobEntry.State.COMMITTED
                && !catalog.contains(Unfinished.KEYSPACE, job.name())) {
              catalog.put(Unfinished.KEYSPACE, job.name(), new Unfinished(job.submitted(), false));
            }
            catalog
                .get(JobDefinition.KEYSPACE, job.name())
                .ifPresent(
                    stored ->
                        catalog.put(JobDefinition.KEYSPACE, job.name(), stored.withoutAudit()));
            catalog
                .get(JobFiles.Entry.KEYSPACE, job.name())
                .map(pieces -> new JobFiles.Entry(pieces.resumes(), List.of(), 0))
                .ifPresent(none -> catalog.put(JobFiles.Entry.KEYSPACE, job.name(), none));
          }
        };
    return pause.changeOf(backup);
  }

  /** For a run that takes its first snapshot only now, when its original may have committed. */
  static void noteLateStart(CatalogView catalog, String job) {
    catalog
        .get(Unfinished.KEYSPACE, job)
        .ifPresent(
            restored ->
                catalog.put(Unfinished.KEYSPACE, job, new Unfinished(restored.submitted(), true)));
  }
}
