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
import dev.lanternfish.engine.settings.Settings;
import dev.lanternfish.net.Peer;
import dev.lanternfish.pgwire.Notice;
import dev.lanternfish.sql.statement.DataStatement;
import dev.lanternfish.sql.statement.JobStatement;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.tables.Tables;
import java.time.Duration;
import java.time.Instant;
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
      JobDefinition definition = check(statement, trial);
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
              catalog.add(Tables.pin(name, definition.catalogVersion()));
            }
          });
      jobs.announce(job);
    }
    return new Result.Command("SUBMIT JOB");
  }

  /** Binds and plans the statement, so that a mistake in it fails the SUBMIT. */
  private JobDefinition check(DataStatement statement, Work trial) {
    Caller session = scope.caller();
    var definition =
        new JobDefinition(
            statement.sql(),
            scope.parameters(),
            session.settings(),
            session.processId(),
            session.now(),
            trial.catalogVersion(),
            new TreeMap<>());
    var caller = new JobCaller(store, scope.user(), definition, trial, () -> true);
    new Writes(new Scope(scope.services(), caller, scope.activity(), scope.parameters()))
        .check(statement);
    return definition;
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
    Settings resuming = scope.caller().settings();
    JobEntry job =
        change(
            name,
            (catalog, now) -> {
              refuseIf(now.state() == JobEntry.State.COMMITTED, name, "has already committed");
              refuseIf(now.isRunning(), name, "is already running");
              catalog.put(JobEntry.KEYSPACE, name, now.runningOn(self()));
              catalog.update(
                  JobDefinition.KEYSPACE,
                  name,
                  old -> old.withSettings(old.settings().withPolicyAndBudgetsOf(resuming)));
            });
    jobs.announce(job.runningOn(self()));
    return new Result.Command("RESUME JOB");
  }

  private Result drop(String name, boolean ifExists) {
    boolean missing = ifExists && !new Draft(store.snapshot()).contains(JobEntry.KEYSPACE, name);
    if (!scope.skips(missing, () -> JobEntry.KEYSPACE.missing(name))) {
      change(
          name,
          (catalog, now) -> {
            refuseIf(now.isRunning(), name, "is running: cancel it first");
            catalog.remove(JobEntry.KEYSPACE, name);
            catalog.remove(JobDefinition.KEYSPACE, name);
            catalog.add(Tables.unpin(name));
          });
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
