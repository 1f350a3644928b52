package dev.lanternfish.engine.job;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.engine.activity.Activity;
import dev.lanternfish.engine.activity.Failure;
import dev.lanternfish.engine.activity.Progress;
import dev.lanternfish.engine.catalog.Draft;
import dev.lanternfish.engine.catalog.Edit;
import dev.lanternfish.engine.catalog.Principal;
import dev.lanternfish.engine.catalog.Work;
import dev.lanternfish.engine.query.Caller;
import dev.lanternfish.engine.query.Result;
import dev.lanternfish.engine.query.Scope;
import dev.lanternfish.engine.query.Writes;
import dev.lanternfish.net.Peer;
import dev.lanternfish.pgwire.Notice;
import dev.lanternfish.sql.statement.DataStatement;
import dev.lanternfish.sql.statement.JobStatement;
import dev.lanternfish.store.catalog.Catalog;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;

/** The statements about jobs. Each takes effect at once, and no ROLLBACK undoes it. */
public final class JobCommands {
  public static final List<Column> RESULT_COLUMNS =
      List.of(
          new Column("name", SqlType.TEXT),
          new Column("state", SqlType.TEXT),
          new Column("rows", SqlType.BIGINT));

  private static final int MAX_RUNNING = 1000;
  private static final Duration POLL = Duration.ofMillis(25);

  /** Until then, the same SUBMIT is taken for a retry. Later it is someone's next night. */
  private static final Duration RECEIPT_LIFE = Duration.ofHours(1);

  private final Scope scope;
  private final Jobs jobs;
  private final Catalog store;

  public JobCommands(Scope scope, Jobs jobs) {
    this.scope = scope;
    this.jobs = jobs;
    this.store = scope.services().catalog();
  }

  public Result run(JobStatement statement) {
    String name = statement.name();
    return switch (statement) {
      case JobStatement.SubmitJob submit -> submit(name, submit.statement());
      case JobStatement.WaitForJob _ -> waitFor(name);
      case JobStatement.CancelJob _ -> cancel(name);
      case JobStatement.ResumeJob _ -> resume(name);
      case JobStatement.DropJob drop -> drop(name, drop.ifExists());
    };
  }

  private Result submit(String name, DataStatement statement) {
    scope.caller().commitBefore("submitting a job");
    if (isSubmitted(new Draft(store.snapshot()), name, statement)) {
      scope.caller().notice(Notice.of("job \"" + name + "\" was already submitted, skipping"));
      return new Result.Command("SUBMIT JOB");
    }
    if (jobs.runningJobs().size() >= MAX_RUNNING) {
      throw new SqlException(
          SqlState.CONFIGURATION_LIMIT_EXCEEDED,
          "at most " + MAX_RUNNING + " jobs can run at once");
    }
    // The open transaction protects the snapshot until the job's pin does.
    try (var trial = scope.services().begin()) {
      JobDefinition definition = define(statement, trial);
      check(scope.user(), definition, trial);
      store.bookmark(definition.catalogVersion());
      var job =
          new JobEntry(
              name,
              Activity.newId(),
              scope.user(),
              Instant.now(),
              JobEntry.State.RUNNING,
              1,
              self(),
              Progress.NONE,
              null,
              null);
      commit(
          catalog -> {
            if (!isSubmitted(catalog, name, statement)) {
              catalog.put(JobEntry.KEYSPACE, name, job);
              catalog.put(JobDefinition.KEYSPACE, name, definition);
              catalog.add(trial.pin(name));
            }
          });
      jobs.announce(job);
    }
    return new Result.Command("SUBMIT JOB");
  }

  private JobDefinition define(DataStatement statement, Work trial) {
    Caller session = scope.caller();
    return new JobDefinition(
        statement.sql(),
        scope.parameters(),
        session.settings(),
        session.processId(),
        session.now(),
        trial.catalogVersion(),
        new TreeMap<>());
  }

  /** Binds and plans the statement, so that a mistake or a missing privilege shows at once. */
  private void check(String user, JobDefinition definition, Work trial) {
    var caller = new JobCaller(store, user, definition, trial, () -> true, null);
    var activity = new Activity(user, definition.sql());
    new Writes(new Scope(scope.services(), caller, activity, definition.parameters()))
        .check(definition.statement());
  }

  /** Fails if the name belongs to another statement or another user. */
  private boolean isSubmitted(Draft catalog, String name, DataStatement statement) {
    Optional<JobEntry> job = catalog.get(JobEntry.KEYSPACE, name);
    if (job.isEmpty()) {
      return false;
    }
    JobDefinition definition = catalog.require(JobDefinition.KEYSPACE, name);
    if (!job.get().user().equals(scope.user())
        || !definition.sql().equals(statement.sql())
        || !definition.parameters().equals(scope.parameters())) {
      throw new SqlException(
          SqlState.DUPLICATE_OBJECT,
          "job \"" + name + "\" already exists, with another statement or another owner");
    }
    Instant ended = job.get().ended();
    if (job.get().state() == JobEntry.State.COMMITTED
        && ended != null
        && ended.isBefore(Instant.now().minus(RECEIPT_LIFE))) {
      throw new SqlException(
          SqlState.DUPLICATE_OBJECT,
          ("job \"%s\" already ran, and committed at %s: to run it again, use another name or"
                  + " DROP JOB, and to run it regularly, submit it with a SCHEDULE")
              .formatted(name, ended.truncatedTo(ChronoUnit.SECONDS)));
    }
    return true;
  }

  private Result waitFor(String name) {
    Principal principal = scope.principal();
    JobEntry job = owned(new Draft(store.snapshot()), name, principal);
    while (job.isRunning()) {
      JobEntry awaited = job;
      scope.activity().reportProgressOf(() -> jobs.progress(awaited));
      scope.activity().pause(POLL);
      job = owned(new Draft(store.cached()), name, principal);
    }
    Failure failure = job.failure();
    if (failure != null) {
      throw new SqlException(failure.state(), "job \"" + name + "\": " + failure.message());
    }
    job.progress().nullNotice().ifPresent(scope.caller()::notice);
    return Result.Rows.of(
        RESULT_COLUMNS,
        List.of(List.of(name, "committed", job.progress().rowsDone())),
        "SELECT %d");
  }

  private Result cancel(String name) {
    JobEntry job =
        change(
            name,
            (catalog, now) -> {
              refuseIf(now.state() == JobEntry.State.COMMITTED, name, "has already committed");
              if (now.isRunning()) {
                catalog.put(JobEntry.KEYSPACE, name, now.stoppedBy(Activity.cancelledByUser()));
              }
            });
    jobs.announce(job);
    return new Result.Command("CANCEL JOB");
  }

  private Result resume(String name) {
    scope.caller().commitBefore("resuming a job");
    JobEntry job = owned(new Draft(store.snapshot()), name, scope.principal());
    refuseUnlessStopped(job);
    // Its last run may still be ending, and the budget must count all that it has spent.
    jobs.announce(job);
    JobDefinition stored = new Draft(store.cached()).require(JobDefinition.KEYSPACE, name);
    JobDefinition definition =
        stored.withSettings(stored.settings().withPolicyAndBudgetsOf(scope.caller().settings()));
    try (var trial = scope.services().beginAt(definition.catalogVersion())) {
      check(job.user(), definition, trial);
    }
    change(
        name,
        (catalog, now) -> {
          refuseUnlessStopped(now);
          refuseIf(
              !now.queryId().equals(job.queryId()) || now.epoch() != job.epoch(),
              name,
              "was changed by another session meanwhile");
          catalog.put(JobEntry.KEYSPACE, name, now.runningOn(self()));
          catalog.put(JobDefinition.KEYSPACE, name, definition);
          JobFiles.resume(catalog, now);
        });
    jobs.announce(job.runningOn(self()));
    return new Result.Command("RESUME JOB");
  }

  private static void refuseUnlessStopped(JobEntry job) {
    refuseIf(job.state() == JobEntry.State.COMMITTED, job.name(), "has already committed");
    refuseIf(job.isRunning(), job.name(), "is already running");
  }

  private Result drop(String name, boolean ifExists) {
    boolean missing = ifExists && !new Draft(store.snapshot()).contains(JobEntry.KEYSPACE, name);
    if (!scope.skips(missing, () -> JobEntry.KEYSPACE.missing(name))) {
      JobEntry job =
          change(
              name,
              (catalog, now) -> {
                refuseIf(now.isRunning(), name, "is running: cancel it first");
                catalog.remove(JobEntry.KEYSPACE, name);
                catalog.remove(JobDefinition.KEYSPACE, name);
                JobFiles.release(catalog, name);
              });
      JobFiles.deleteSoon(scope.services(), job);
    }
    return new Result.Command("DROP JOB");
  }

  /** Commits a change to a job that the user oversees, and returns the job as it was before. */
  private JobEntry change(String name, BiConsumer<Draft, JobEntry> change) {
    Principal principal = scope.principal();
    var before = new AtomicReference<JobEntry>();
    commit(
        catalog -> {
          JobEntry job = owned(catalog, name, principal);
          before.set(job);
          change.accept(catalog, job);
        });
    return requireNonNull(before.get());
  }

  private void commit(Edit edit) {
    store.commit(
        latest -> {
          scope.activity().checkNotCancelled();
          return edit.changeOf(latest);
        });
  }

  private static JobEntry owned(Draft catalog, String name, Principal principal) {
    JobEntry job = catalog.require(JobEntry.KEYSPACE, name);
    if (!principal.oversees(job.user())) {
      principal.requireAdministrator("use another user's job");
    }
    return job;
  }

  private static void refuseIf(boolean condition, String name, String reason) {
    if (condition) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "job \"" + name + "\" " + reason);
    }
  }

  private Peer self() {
    return scope.services().coordinators().self();
  }
}
