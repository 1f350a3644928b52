package dev.lanternfish.engine.job;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.engine.Services;
import dev.lanternfish.engine.activity.Activity;
import dev.lanternfish.engine.activity.Progress;
import dev.lanternfish.engine.catalog.Draft;
import dev.lanternfish.engine.catalog.Edit;
import dev.lanternfish.engine.query.Scope;
import dev.lanternfish.engine.query.Writes;
import dev.lanternfish.engine.settings.Setting;
import dev.lanternfish.net.PeerLostException;
import dev.lanternfish.sql.SqlParser;
import dev.lanternfish.sql.statement.DataStatement;
import dev.lanternfish.store.StoreException;
import dev.lanternfish.tables.Tables;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt at a job, on one coordinator. Its rows and its receipt are committed in one catalog
 * entry, and only while the job's epoch is still the one that it started with.
 */
final class JobRun {
  private static final Logger LOG = LoggerFactory.getLogger(JobRun.class);
  private static final int MAX_ATTEMPTS = 20;
  private static final Duration RETRY_PAUSE = Duration.ofSeconds(1);

  private final Services services;
  private final JobEntry job;
  private final JobDefinition definition;
  private final int attempt;
  private final Activity activity;
  private final Thread thread;
  private boolean committing;

  /**
   * @param attempt counts this coordinator's runs in this epoch, from 1
   */
  JobRun(
      Services services,
      JobEntry job,
      JobDefinition definition,
      int attempt,
      BooleanSupplier fresh) {
    this.services = services;
    this.job = job;
    this.definition = definition;
    this.attempt = attempt;
    activity =
        new Activity(
            job.queryId(), job.user(), job.name(), definition.sql(), job.progress().calls());
    services.activities().begin(activity);
    thread = Thread.ofVirtual().name("job-" + job.name()).unstarted(() -> run(fresh));
    thread.start();
  }

  JobEntry job() {
    return job;
  }

  int attempt() {
    return attempt;
  }

  Progress progress() {
    return activity.progress();
  }

  boolean isAlive() {
    return thread.isAlive();
  }

  void stop(SqlException reason) {
    activity.cancel(reason);
  }

  void awaitEnd(Duration timeout) {
    Uninterruptibles.joinUninterruptibly(thread, timeout);
  }

  /** Saves this run's figures, unless the job has committed or its name is now another's. */
  void saveProgress(Draft catalog) {
    Progress progress = progress();
    catalog
        .get(JobEntry.KEYSPACE, job.name())
        .filter(
            now -> now.queryId().equals(job.queryId()) && now.state() != JobEntry.State.COMMITTED)
        .filter(now -> now.progress().calls().calls() < progress.calls().calls())
        .ifPresent(now -> catalog.put(JobEntry.KEYSPACE, job.name(), now.withProgress(progress)));
  }

  private void run(BooleanSupplier fresh) {
    LOG.info("Job {} runs as {}, in epoch {}", job.name(), job.queryId(), job.epoch());
    Future<?> timeout =
        activity.cancelAfter(definition.settings().duration(Setting.STATEMENT_TIMEOUT));
    try {
      if (attempt > 1) {
        activity.pause(RETRY_PAUSE);
      }
      writeAndCommit(fresh);
      services.activities().end(activity, null);
    } catch (RuntimeException | Error e) {
      SqlException error = SqlException.from(e);
      services.activities().end(activity, error);
      record(error);
    } finally {
      timeout.cancel(false);
    }
  }

  private void writeAndCommit(BooleanSupplier fresh) {
    try (var work = services.beginAt(definition.catalogVersion())) {
      var caller = new JobCaller(services.catalog(), job.user(), definition, work, fresh);
      var statement = (DataStatement) SqlParser.parse(definition.sql()).getFirst();
      new Writes(new Scope(services, caller, activity, definition.parameters())).run(statement);
      // A job that wrote no row still commits its receipt.
      work.change(_ -> {});
      committing = true;
      work.commit(this::markCommitted);
    }
  }

  private void markCommitted(Draft catalog) {
    activity.checkNotCancelled();
    JobEntry now = held(catalog).orElseThrow(JobRun::superseded);
    catalog.put(
        JobEntry.KEYSPACE,
        job.name(),
        now.withProgress(progress().completed(activity.rows())).committed());
    catalog.add(Tables.unpin(job.name()));
  }

  static SqlException superseded() {
    return new SqlException(SqlState.QUERY_CANCELED, "the job was cancelled or taken over");
  }

  /** A job that is left running is started again by its coordinator, or taken over. */
  private void record(SqlException error) {
    boolean again =
        error.state() == SqlState.ADMIN_SHUTDOWN || (isTransient(error) && attempt < MAX_ATTEMPTS);
    LOG.info("Job {} ({}) stopped with {}", job.name(), job.queryId(), error.state().code());
    Edit outcome =
        catalog -> {
          saveProgress(catalog);
          if (!again) {
            held(catalog)
                .ifPresent(now -> catalog.put(JobEntry.KEYSPACE, job.name(), now.stoppedBy(error)));
          }
        };
    try {
      services.catalog().commit(outcome::changeOf);
    } catch (SqlException e) {
      LOG.warn("Could not record how job {} stopped: {}", job.name(), e.getMessage());
    }
  }

  private boolean isTransient(SqlException error) {
    return switch (error.state()) {
      case TRANSACTION_RESOLUTION_UNKNOWN, CANNOT_CONNECT_NOW -> true;
      // At the commit it is a conflict with another writer, which a replay would meet again.
      case SERIALIZATION_FAILURE -> !committing;
      default ->
          error instanceof PeerLostException
              || (error instanceof StoreException store && store.isUnclear());
    };
  }

  private Optional<JobEntry> held(Draft catalog) {
    return catalog.get(JobEntry.KEYSPACE, job.name()).filter(now -> now.isHeldBy(job));
  }
}
