package dev.lanternfish.engine.job;

import static java.util.stream.Collectors.toSet;

import com.google.common.base.Ticker;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lanternfish.calls.spending.Bottleneck;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Edit;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.SqlTransaction;
import dev.lanternfish.catalog.StagedOutsideWrite;
import dev.lanternfish.catalog.settings.Setting;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.CallStats;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.engine.activity.Origin;
import dev.lanternfish.engine.activity.Progress;
import dev.lanternfish.engine.activity.QueryInfo;
import dev.lanternfish.engine.activity.TrackedStatement;
import dev.lanternfish.engine.audit.AuditRecord;
import dev.lanternfish.engine.audit.AuditRecord.Field;
import dev.lanternfish.engine.audit.PendingRecord;
import dev.lanternfish.engine.copy.JobExport;
import dev.lanternfish.engine.query.AdvancePurchase;
import dev.lanternfish.engine.query.ResolvedNameLog;
import dev.lanternfish.engine.query.Services;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.engine.write.MaterializedViews;
import dev.lanternfish.engine.write.Recheck;
import dev.lanternfish.engine.write.Writes;
import dev.lanternfish.net.PeerLostException;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.scheduler.HandOver;
import dev.lanternfish.scheduler.protocol.AssignmentFailure;
import dev.lanternfish.sql.statement.DataStatement;
import dev.lanternfish.sql.statement.Statement;
import dev.lanternfish.sql.statement.UtilityStatement;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.tables.ConflictException;
import dev.lanternfish.tables.commit.OutsideCommit;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One epoch of a job, on one coordinator. Its rows and its receipt are committed in one catalog
 * entry, and only while the job's epoch is still the one that it started with.
 */
final class JobRun {
  private static final Logger LOG = LoggerFactory.getLogger(JobRun.class);

  /** How often it may start over in a row for a reason that may be the job's own. */
  private static final int MAX_SETBACKS = 20;

  /** How often the time of a job that does not advance is worth a commit. */
  private static final double IDLE_SAVE_SECONDS = 60;

  private static final Duration RETRY_PAUSE = Duration.ofSeconds(1);

  /** A commit that takes longer is shown as a wait. */
  private static final Duration SLOW_COMMIT = Duration.ofSeconds(2);

  private final Services services;
  private final JobEntry job;
  private final JobDefinition definition;
  private final JobFiles files;
  private final TargetRaces races;
  private final OutsideJobCommit outside;
  private final TrackedStatement tracked;
  private final PendingRecord record;
  private final JobClock clock;
  private final Standstill standstill = new Standstill(Ticker.systemTicker());
  private final JobBudget budget;
  private final Thread thread;
  private final HandOver handOver = new HandOver("the coordinator is stopping");
  private volatile CallStats batched = CallStats.ZERO;
  private ResolvedNameLog names = new ResolvedNameLog();

  JobRun(Services services, JobEntry job, JobDefinition definition, BooleanSupplier fresh) {
    this.services = services;
    this.job = job;
    this.definition = definition;
    clock = new JobClock(job.progress().timeSpent());
    budget =
        new JobBudget(
            job,
            definition.settings().models().budget(),
            new CatalogView(services.catalog().cached()));
    files = new JobFiles(services, job);
    if (job.epoch() > 1 && files.isAsSubmitted()) {
      clock.fillUpTo(Duration.between(job.submitted(), Instant.now()));
    }
    races = new TargetRaces(services, job, definition, InstantSource.system());
    tracked =
        new TrackedStatement(
            job.queryId(), job.user(), job.name(), definition.sql(), job.progress());
    tracked.recordBatches(this::batchedInThisRun, new SiteBills(services.catalog(), job)::of);
    outside =
        new OutsideJobCommit(
            services.catalog(), job, tracked::checkNotCancelled, this::awaitCommit);
    record =
        services
            .tracker()
            .begin(tracked, Origin.ofJob(definition.settings(), job.progress().calls()));
    thread = Thread.ofVirtual().name("job-" + job.name()).unstarted(() -> run(fresh));
    thread.start();
  }

  JobEntry job() {
    return job;
  }

  Progress progress() {
    Progress now = tracked.progress();
    Bottleneck pace = services.calls().pace(job.queryId());
    JobClock.Cause cause = JobClock.Cause.of(now.waitingFor(), pace);
    Progress timed =
        now.withTimeSpent(clock.advance(cause, services.calls().quotaUse(job.queryId())));
    return standstill
        .reason(now, pace, tracked.processorSeconds(), remoteTable())
        .map(timed::withWaitingFor)
        .orElse(timed);
  }

  private Optional<String> remoteTable() {
    return tracked.runningPlan().stream()
        .flatMap(plan -> plan.plan().fragments().stream())
        .flatMap(fragment -> fragment.scan().stream())
        .map(Scan::source)
        .filter(source -> source instanceof ScanSource.Remote remote && remote.copy() == null)
        .map(ScanSource::name)
        .findFirst();
  }

  JobBudget budget() {
    return budget;
  }

  Set<String> gateways() {
    var catalog = new CatalogView(services.catalog().cached());
    return tracked.sites().stream()
        .flatMap(site -> catalog.get(Keyspace.MODELS, site.model()).stream())
        .flatMap(model -> model.resolve(catalog).pool().gatewayNames().stream())
        .collect(toSet());
  }

  boolean isAlive() {
    return thread.isAlive();
  }

  void stop(SqlException reason) {
    tracked.cancel(reason);
  }

  /**
   * Stops it for the sake of another run. Its open requests may end by themselves, unless the next
   * run needs its final spending, for a budget or for batches.
   */
  void stopForSuccessor(Duration grace) {
    if (job.deadline() != null
        || !definition.settings().models().budget().equals(ModelSettings.Budget.UNLIMITED)) {
      abortCalls();
    }
    handOver.over().completeOnTimeout(null, grace.toMillis(), TimeUnit.MILLISECONDS);
    stop(handOver);
  }

  /** After {@link #stopForSuccessor}: whether its open requests may still run. */
  boolean isRunningOut() {
    return isAlive() && !handOver.over().isDone();
  }

  /** Ends the time that its open requests get after {@link #stopForSuccessor}. */
  void abortCalls() {
    handOver.over().complete(null);
  }

  void awaitEnd(Duration timeout) {
    Uninterruptibles.joinUninterruptibly(thread, timeout);
  }

  /** The job as this run has it now. */
  JobEntry report() {
    return job.withProgress(progress());
  }

  /** Saves this run's figures, unless the job's name is now another's. */
  void saveProgress(CatalogView catalog) {
    saveProgress(catalog, IDLE_SAVE_SECONDS);
  }

  private void saveProgress(CatalogView catalog, double leastSeconds) {
    if (catalog.get(JobEntry.KEYSPACE, job.name()).orElse(null) instanceof JobEntry now) {
      JobEntry updated = now.updatedBy(report());
      Progress saved = now.progress();
      Progress latest = updated.progress();
      if (saved.calls().calls() < latest.calls().calls()
          || saved.placed() != latest.placed()
          || saved.fraction() < latest.fraction()
          || saved.totalSeconds() + leastSeconds < latest.totalSeconds()) {
        catalog.put(JobEntry.KEYSPACE, job.name(), updated);
        if (now.isHeldBy(job)) {
          services.audit().keepIfLost(catalog, record, job.run(), this::asLost);
        }
      }
    }
  }

  /** It keeps the last figure once the job is dropped. */
  private CallStats batchedInThisRun() {
    new CatalogView(services.catalog().cached())
        .get(JobEntry.KEYSPACE, job.name())
        .filter(now -> now.queryId().equals(job.queryId()))
        .ifPresent(now -> batched = now.batchedInRuns().minus(job.batchedInRuns()));
    return batched;
  }

  private AuditRecord asLost(AuditRecord ifCommitted) {
    Progress now = progress();
    return ifCommitted
        .with(Field.STATE, QueryInfo.State.FAILED)
        .with(Field.ERROR_CODE, SqlState.CONNECTION_FAILURE.code())
        .with(Field.ERROR, "the run's coordinator was lost; these are its last saved figures")
        .with(Field.ROWS, 0L)
        .with(Field.ROWS_DONE, now.rowsDone())
        .with(Field.PROGRESS, now.shownFraction());
  }

  private void run(BooleanSupplier fresh) {
    LOG.info("Job {} runs as {}, in epoch {}", job.name(), job.queryId(), job.epoch());
    Future<?> timeout =
        tracked.cancelAfter(definition.settings().duration(Setting.STATEMENT_TIMEOUT));
    services.limits().enforce(job.queryId(), budget);
    try {
      runUntilCommitted(fresh);
      JobFiles.deleteSoon(services, job);
      services.tracker().end(tracked, null);
    } catch (RuntimeException | Error e) {
      end(SqlException.from(e));
    } finally {
      timeout.cancel(false);
      services.limits().forget(job.queryId());
    }
  }

  /** A run whose commit's reply was lost may learn of its success only by losing the job. */
  private void end(SqlException error) {
    var catalog = new CatalogView(services.catalog().cached());
    Optional<JobEntry> receipt =
        catalog.get(JobEntry.KEYSPACE, job.name()).filter(now -> now.wasCommittedBy(job));
    if (receipt.isPresent()) {
      tracked.countRows(receipt.get().progress().rowsDone() - tracked.rows());
      services.tracker().end(tracked, null);
    } else {
      services.tracker().end(tracked, OpenCommit.qualify(catalog, job.name(), error));
      record(error);
    }
  }

  /** Each try finds the pieces that the last one finished. */
  private void runUntilCommitted(BooleanSupplier fresh) {
    int setbacks = 0;
    double furthest = 0;
    boolean forgetFailures = false;
    while (true) {
      try {
        if (forgetFailures) {
          files.forgetFailures();
          forgetFailures = false;
        }
        if (!wasCommittedOutside()) {
          writeAndCommit(fresh);
        }
        return;
      } catch (RuntimeException e) {
        SqlException error = SqlException.from(e);
        tracked.detach();
        tracked.countRows(-tracked.rows());
        tracked.checkNotCancelled();
        standstill.setBack(progress(), String.valueOf(error.getMessage()));
        if (error instanceof OutsideCommit.Failure) {
          throw e;
        } else if (error instanceof ConflictException conflict && conflict.race().isPresent()) {
          LOG.info(
              "Job {} goes on with its target as it now is: {}", job.name(), error.getMessage());
          tracked.waitFor("other writers: " + error.getMessage());
          races.lost(conflict.race().get(), names.all());
        } else if (error instanceof JobFiles.UnjudgedFailures) {
          LOG.info("Job {} asks again: {}", job.name(), error.getMessage());
          forgetFailures = true;
        } else if (AssignmentFailure.passes(error)) {
          // A commit in doubt may have landed.
          job.requireHeld(new CatalogView(services.catalog().cached()));
          files.startAgain();
          tracked.waitFor("the store: " + error.getMessage());
        } else if (isSetback(error) && ++setbacks <= MAX_SETBACKS) {
          LOG.info("Job {} starts over: {}", job.name(), error.getMessage());
          files.startAgain();
        } else {
          throw e;
        }
      }
      if (progress().fraction() > furthest) {
        furthest = progress().fraction();
        setbacks = 0;
      }
      tracked.pause(RETRY_PAUSE);
    }
  }

  /** Stores the receipt of a commit that another system already has. */
  private boolean wasCommittedOutside() {
    OptionalLong rows = outside.settle(services.storage()::outcomeOf);
    if (rows.isPresent()) {
      tracked.countRows(rows.getAsLong());
      services.catalog().commit(receipt()::changeOf);
    }
    return rows.isPresent();
  }

  private void awaitCommit(Duration time, SqlException reason) {
    tracked.waitFor("its commit: " + reason.getMessage());
    tracked.pause(time);
  }

  private Edit receipt() {
    Edit keepRecord = services.tracker().recording(tracked);
    return catalog -> {
      markCommitted(catalog);
      keepRecord.apply(catalog);
    };
  }

  private void writeAndCommit(BooleanSupplier fresh) {
    JobDefinition current = races.next();
    try (var work = JobSnapshots.begin(services, current)) {
      work.changeTables().actFor(job.name());
      names = new ResolvedNameLog(current.meaningsIn(work.catalog(), job.user()));
      var caller =
          new JobCaller(
              services.catalog()::cached,
              job.user(),
              JobSnapshots.viewer(services, job.name(), job.user(), current, work),
              current,
              work,
              names,
              fresh,
              files,
              job.deadline() == null
                  ? AdvancePurchase.NONE
                  : (scope, plan, survey) ->
                      new BatchRounds(scope, job, budget, plan, survey).buy());
      Function<JobCaller, StatementScope> scope =
          as -> new StatementScope(services, as, tracked, current.parameters());
      Recheck recheck =
          JobSnapshots.concurrent(services, current)
              .map(by -> new Recheck(scope.apply(caller), scope.apply(caller.at(by.time())), by))
              .orElse(null);
      if (current.statement() instanceof DataStatement.Refresh refresh
          && caller.definitions().contains(Schedule.KEYSPACE, job.name())) {
        MaterializedViews.refuseIfReplaced(scope.apply(caller), refresh);
      }
      switch (current.statement()) {
        case UtilityStatement.CopyTo copy -> new JobExport(scope.apply(caller), copy).stage();
        case Statement write -> new Writes(scope.apply(caller)).run((DataStatement) write, recheck);
      }
      if (work.takeOutsideWrite().orElse(null) instanceof StagedOutsideWrite staged) {
        long rows = outside.commit(staged, tracked::rows);
        tracked.countRows(rows - tracked.rows());
        services.catalog().commit(receipt()::changeOf);
        return;
      }
      // A job that wrote no row still commits its receipt.
      work.change(_ -> {});
      Edit receipt = receipt();
      commit(
          work,
          catalog -> {
            receipt.apply(catalog);
            if (recheck != null && recheck.leftOut() > 0) {
              catalog.put(
                  JobDefinition.KEYSPACE, job.name(), current.leavingOut(recheck.leftOut()));
            }
          });
    }
  }

  /** Keeps the finished work for as long as the store takes. */
  private void commit(SqlTransaction work, Edit last) {
    var slow = new CompletableFuture<String>();
    var _ =
        slow.completeOnTimeout(
                "the store: the job's commit is slow",
                SLOW_COMMIT.toMillis(),
                TimeUnit.MILLISECONDS)
            .thenAccept(tracked::waitFor);
    work.changeTables()
        .retryCommitIf(
            failure -> {
              slow.cancel(false);
              return awaitAnotherCommit(failure);
            });
    try {
      work.commit(last);
    } finally {
      slow.cancel(false);
    }
  }

  /**
   * Whether to try a failed commit again. It waits for a read of the catalog, which settles a
   * commit in doubt: if that landed, the job is no longer held.
   */
  private boolean awaitAnotherCommit(SqlException failure) {
    SqlException latest = failure;
    while (AssignmentFailure.passes(latest) || latest instanceof Catalog.OutracedException) {
      tracked.waitFor("the store: " + latest.getMessage());
      tracked.pause(RETRY_PAUSE);
      try {
        return job.held(new CatalogView(services.catalog().snapshot())).isPresent();
      } catch (SqlException e) {
        latest = e;
      }
    }
    return false;
  }

  private void markCommitted(CatalogView catalog) {
    tracked.checkNotCancelled();
    JobEntry now = job.requireHeld(catalog);
    catalog.put(
        JobEntry.KEYSPACE,
        job.name(),
        now.updatedBy(job.withProgress(progress().completed(tracked.rows()))).committed());
    JobFiles.release(catalog, job.name());
    JobNotices.committed(catalog, job.name());
  }

  /** A job that is left running is started again by its coordinator, or taken over. */
  private void record(SqlException error) {
    boolean again = error.state() == SqlState.ADMIN_SHUTDOWN;
    LOG.info("Job {} ({}) stopped with {}", job.name(), job.queryId(), error.state().code());
    Edit outcome =
        catalog -> {
          saveProgress(catalog, 0);
          budget.release(catalog);
          job.held(catalog)
              .ifPresent(
                  now -> {
                    if (again) {
                      now.releaseClaim(catalog);
                    } else {
                      now.stop(catalog, error);
                    }
                  });
        };
    try {
      services.catalog().commit(outcome::changeOf);
    } catch (SqlException e) {
      LOG.warn("Could not record how job {} stopped: {}", job.name(), e.getMessage());
    }
  }

  private static boolean isSetback(SqlException error) {
    return switch (error.state()) {
      case CANNOT_CONNECT_NOW, IO_ERROR -> true;
      case SERIALIZATION_FAILURE -> !(error instanceof ConflictException);
      default -> error instanceof PeerLostException;
    };
  }
}
