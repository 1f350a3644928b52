package dev.lanternfish.engine.job;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Edit;
import dev.lanternfish.catalog.Principal;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.engine.activity.Failure;
import dev.lanternfish.engine.activity.TrackedStatement;
import dev.lanternfish.engine.batch.BatchEntry;
import dev.lanternfish.engine.batch.BatchOrder;
import dev.lanternfish.engine.coordination.ClientCommit;
import dev.lanternfish.engine.coordination.LostCommits;
import dev.lanternfish.engine.query.FileSources;
import dev.lanternfish.engine.query.ResolvedNames;
import dev.lanternfish.engine.query.Result;
import dev.lanternfish.engine.query.Services;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.net.Peer;
import dev.lanternfish.pgwire.Notice;
import dev.lanternfish.sql.statement.DataStatement;
import dev.lanternfish.sql.statement.JobStatement;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.store.catalog.Change;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;

/** The statements about jobs. Each takes effect at once, and no ROLLBACK undoes it. */
public final class JobCommands {
  public static final List<Column> RESULT_COLUMNS =
      List.of(
          new Column("name", SqlType.TEXT),
          new Column("state", SqlType.TEXT),
          new Column("rows", SqlType.BIGINT));

  static final Duration POLL = Duration.ofMillis(25);

  /** Until then, the same SUBMIT is taken for a retry. Later it is someone's next night. */
  static final Duration RECEIPT_LIFE = Duration.ofHours(1);

  private static final String OUTDATED =
      "cannot finish its stopped run, since ALTER JOB has replaced that statement: RUN JOB starts"
          + " the new one, and RESUME JOB finishes the old one if you alter the job back";

  private final StatementScope scope;
  private final Jobs jobs;
  private final Catalog store;
  private final JobHistory history;

  public JobCommands(StatementScope scope, Jobs jobs) {
    this.scope = scope;
    this.jobs = jobs;
    this.store = scope.services().catalog();
    this.history = new JobHistory(scope.services());
  }

  public Result run(JobStatement statement) {
    String name = statement.name();
    var schedules = new ScheduleCommands(scope, edit -> commit(name, edit));
    var pipelines = new PipelineCommands(scope, jobs, edit -> commit(name, edit));
    return switch (statement) {
      case JobStatement.SubmitJob submit
          when submit.trigger() instanceof JobStatement.Trigger trigger -> {
        scope.caller().requireCommitted("submitting a job");
        JobDefinition wanted = JobDefinition.of(scope, submit);
        try (var trial = scope.services().begin()) {
          schedules.create(name, trigger, submit.notifiers(), wanted, trial);
        }
        yield new Result.Command("SUBMIT JOB");
      }
      case JobStatement.SubmitJob submit -> submit(name, submit);
      case JobStatement.AlterJob alter -> {
        pipelines.alter(alter);
        yield new Result.Command("ALTER JOB");
      }
      case JobStatement.RunJob _ -> {
        pipelines.run(name);
        yield new Result.Command("RUN JOB");
      }
      case JobStatement.WaitForJob _ -> {
        schedules.awaitRun(name);
        yield waitFor(name);
      }
      case JobStatement.CancelJob _ -> cancel(name);
      case JobStatement.ResumeJob _ -> {
        scope.caller().requireCommitted("resuming a job");
        yield resumeScheduleAlone(name) ? new Result.Command("RESUME JOB") : resume(name);
      }
      case JobStatement.DropJob drop -> drop(name, drop.ifExists());
    };
  }

  private Result submit(String name, JobStatement.SubmitJob statement) {
    // A deadline runs while the statement is checked too.
    Instant arrived = Instant.now();
    scope.caller().requireCommitted("submitting a job");
    JobDefinition wanted = JobDefinition.of(scope, statement);
    List<String> notifiers = statement.notifiers();
    if (isSubmitted(withJob(store.snapshot(), name), name, wanted, notifiers)) {
      scope.caller().notice(Notice.of("job \"" + name + "\" was already submitted, skipping"));
      return new Result.Command("SUBMIT JOB");
    }
    jobs.requireRoom();
    JobNotices.requireUsable(new CatalogView(store.cached()), scope.login(), notifiers);
    try (var trial = new JobDryRun(scope.services())) {
      JobDefinition definition = start(name, wanted, scope.login(), trial);
      var job = JobEntry.submitted(name, scope.login(), self(), arrived).dueIn(wanted.deadline());
      commit(
          name,
          catalog -> {
            if (!isSubmitted(catalog, name, wanted, notifiers)) {
              JobNotices.requireUsable(catalog, job.user(), notifiers);
              definition.submit(catalog, job, trial.transaction());
              JobNotices.begin(catalog, job, notifiers);
            }
          });
      jobs.announce(job);
    }
    return new Result.Command("SUBMIT JOB");
  }

  /** Gives a job its snapshot, and checks it there. */
  private JobDefinition start(String name, JobDefinition wanted, String user, JobDryRun trial) {
    JobDefinition definition = wanted.startingOn(trial.transaction(), InstantSource.system());
    ResolvedNames meanings = definition.check(scope, name, user, trial.transaction());
    if (meanings.createBareTemporary()
        && !(definition.statement() instanceof DataStatement.CreateTableAs create
            && create.temporary())) {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION,
          "search_path begins with pg_temp, so the job's table would end with this session: name its schema");
    }
    JobDefinition checked =
        definition
            .with(meanings)
            .afterItsFiles(
                scope.services(),
                JobEntry.submitted(name, user, self(), Instant.now()),
                trial,
                InstantSource.system());
    JobBookmark.store(name, checked, trial.transaction());
    return checked;
  }

  /** Fails if the name belongs to another statement or another user. */
  private boolean isSubmitted(
      CatalogView catalog, String name, JobDefinition wanted, List<String> notifiers) {
    if (catalog.contains(Schedule.KEYSPACE, name)) {
      throw nameIsTaken(name);
    }
    Optional<JobEntry> job = catalog.get(JobEntry.KEYSPACE, name);
    if (job.isEmpty()) {
      return false;
    }
    JobDefinition definition = catalog.require(JobDefinition.KEYSPACE, name);
    if (!job.get().user().equals(scope.login())
        || !definition.isRepeatedBy(wanted, catalog)
        || (job.get().state() != JobEntry.State.COMMITTED
            && !JobNotices.notifiersOf(catalog, name).equals(notifiers))) {
      throw nameIsTaken(name);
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

  static SqlException nameIsTaken(String name) {
    return new SqlException(
        SqlState.DUPLICATE_OBJECT,
        "job \""
            + name
            + "\" already exists, with another statement, schedule, deadline, notifier, time zone or owner, or for other tables");
  }

  private Result waitFor(String name) {
    Principal principal = scope.sessionUser();
    JobEntry job = owned(withJob(store.snapshot(), name), name, principal);
    // It would hold back the collection of every table for as long as the job runs.
    scope.caller().releaseSnapshot();
    while (job.isRunning()) {
      JobEntry awaited = job;
      scope.tracked().reportProgressOf(() -> jobs.progress(awaited));
      scope.tracked().pause(POLL);
      CatalogView catalog = withJob(store.cached(), name);
      // The next run of its schedule may have begun.
      job =
          catalog
              .get(Schedule.RUNS, Schedule.key(awaited))
              .orElseGet(() -> owned(catalog, name, principal));
    }
    Failure failure = job.failure();
    if (failure != null) {
      throw new SqlException(failure.state(), "job \"" + name + "\": " + failure.message());
    }
    job.progress().remarks().forEach(scope.caller()::notice);
    definitionOf(job).flatMap(its -> noticeOfMove(name, its)).ifPresent(scope.caller()::notice);
    definitionOf(job)
        .flatMap(its -> FileSources.warningOf(its.files()))
        .ifPresent(scope.caller()::notice);
    JobBatches.notices(new CatalogView(store.cached()), job).forEach(scope.caller()::notice);
    return Result.Rows.of(
        RESULT_COLUMNS,
        List.of(List.of(name, "committed", job.progress().rowsDone())),
        "SELECT %d");
  }

  /** Empty once a later run has begun. */
  private Optional<JobDefinition> definitionOf(JobEntry job) {
    var catalog = new CatalogView(store.cached());
    return catalog
        .get(JobEntry.KEYSPACE, job.name())
        .filter(latest -> latest.queryId().equals(job.queryId()))
        .flatMap(_ -> catalog.get(JobDefinition.KEYSPACE, job.name()));
  }

  private static Optional<Notice> noticeOfMove(String name, JobDefinition job) {
    return Optional.of(job)
        .filter(definition -> definition.moves() != null)
        .map(
            definition ->
                Notice.of(
                    "job \"%s\" met another writer, %s"
                        .formatted(name, outcomeOfMove(definition))));
  }

  private static String outcomeOfMove(JobDefinition job) {
    if (job.movesWhole()) {
      return "so it read its tables, and now(), as of " + job.now();
    }
    long leftOut = requireNonNull(job.moves()).leftOut();
    return leftOut == 0
        ? "and went on with its target as that then stood"
        : "and left %d of that writer's rows as they were, since they are newer than the job's sources or time"
            .formatted(leftOut);
  }

  /** Pauses its schedule and stops its run in one commit. */
  private Result cancel(String name) {
    Principal principal = scope.sessionUser();
    Optional<JobEntry> run =
        commitAndGet(
            name,
            catalog -> {
              if (ScheduleCommands.pause(catalog, name, principal)
                  && catalog.get(JobEntry.KEYSPACE, name).filter(JobEntry::isRunning).isEmpty()) {
                return Optional.empty();
              }
              JobEntry job = owned(catalog, name, principal);
              refuseIf(job.state() == JobEntry.State.COMMITTED, name, "has already committed");
              if (job.isRunning()) {
                job.stop(catalog, TrackedStatement.cancelledByUser());
              }
              return Optional.of(job);
            });
    run.ifPresent(jobs::announce);
    return new Result.Command("CANCEL JOB");
  }

  /** Returns whether it was a paused schedule with no run that may be finished. */
  private boolean resumeScheduleAlone(String name) {
    Principal principal = scope.sessionUser();
    var leavesRun = new AtomicBoolean();
    boolean resumed =
        commitAndGet(
            name,
            catalog -> {
              leavesRun.set(
                  catalog.get(JobEntry.KEYSPACE, name).map(JobEntry::failure).isPresent());
              return (!leavesRun.get() || ScheduleCommands.isRunOutdated(catalog, name))
                  && ScheduleCommands.resume(catalog, name, principal);
            });
    if (resumed && leavesRun.get()) {
      scope
          .caller()
          .notice(
              Notice.warning(
                  SqlState.WARNING, "job \"" + name + "\" is no longer paused, but " + OUTDATED));
    }
    return resumed;
  }

  private Result resume(String name) {
    Principal principal = scope.sessionUser();
    JobEntry job = resumable(withJob(store.snapshot(), name), name, principal);
    // Its last run may still be ending, and the budget must count all that it has spent.
    jobs.announce(job);
    JobDefinition stored = new CatalogView(store.cached()).require(JobDefinition.KEYSPACE, name);
    JobDefinition wanted = stored.withPolicyAndBudgetsOf(scope.caller().chosenSettings());
    Services services = scope.services();
    // A scheduled run that could not start has no snapshot to go back to.
    boolean started = stored.hasSnapshot();
    // It may have committed, and must be let find out even if it could not run again.
    boolean inDoubt = new CatalogView(store.cached()).contains(OpenCommit.KEYSPACE, name);
    try (var trial =
        new JobDryRun(
            services, started ? JobSnapshots.begin(services, wanted) : services.begin())) {
      JobDefinition definition =
          inDoubt
              ? wanted
              : started
                  ? wanted.with(wanted.check(scope, name, job.user(), trial.transaction()))
                  : start(name, wanted, job.user(), trial);
      commit(
          name,
          catalog -> {
            JobEntry now = resumable(catalog, name, principal);
            refuseIf(
                !now.queryId().equals(job.queryId()) || now.epoch() != job.epoch(),
                name,
                "was changed by another session meanwhile");
            if (catalog.contains(Schedule.KEYSPACE, name)) {
              new Pipeline(catalog).noteStartOf(now);
            }
            catalog.put(
                JobEntry.KEYSPACE,
                name,
                now.resumedOn(self()).with(Deadline.after(Instant.now(), definition.deadline())));
            catalog.put(JobDefinition.KEYSPACE, name, definition);
            if (!started) {
              catalog.add(trial.transaction().pin(name));
              JobRestore.noteLateStart(catalog, name);
            }
            JobFiles.resume(catalog, now);
            ScheduleCommands.resume(catalog, name, principal);
          });
    }

    jobs.announce(job.runningOn(self()));
    return new Result.Command("RESUME JOB");
  }

  private static JobEntry resumable(CatalogView catalog, String name, Principal principal) {
    JobEntry job = owned(catalog, name, principal);
    refuseIf(job.state() == JobEntry.State.COMMITTED, name, "has already committed");
    refuseIf(job.isRunning(), name, "is already running");
    refuseIf(ScheduleCommands.isRunOutdated(catalog, name), name, OUTDATED);
    return job;
  }

  private Result drop(String name, boolean ifExists) {
    var before = withJob(store.snapshot(), name);
    boolean missing =
        !before.contains(JobEntry.KEYSPACE, name) && !before.contains(Schedule.KEYSPACE, name);
    if (!scope.skips(ifExists && missing, () -> JobEntry.KEYSPACE.missing(name))) {
      Principal principal = scope.sessionUser();
      commit(
          name,
          catalog -> {
            if (!ScheduleCommands.drop(catalog, name, principal)
                || catalog.contains(JobEntry.KEYSPACE, name)) {
              refuseIf(
                  owned(catalog, name, principal).isRunning(), name, "is running: cancel it first");
              JobFiles.release(catalog, name);
              BatchOrder.forget(catalog, catalog.require(JobEntry.KEYSPACE, name).queryId());
              catalog.remove(JobEntry.KEYSPACE, name);
              catalog.remove(JobDefinition.KEYSPACE, name);
              JobNotices.forget(catalog, name);
            }
          });
      before.get(JobEntry.KEYSPACE, name).ifPresent(this::deleteFiles);
    }
    return new Result.Command("DROP JOB");
  }

  private void deleteFiles(JobEntry dropped) {
    JobFiles.deleteSoon(scope.services(), dropped);
    if (!BatchEntry.ofJob(new CatalogView(store.cached()), dropped.queryId()).isEmpty()) {
      scope
          .caller()
          .notice(
              Notice.warning(
                  SqlState.WARNING,
                  "the job's texts stay in the store and at the provider until its batches have left system.batches"));
    }
  }

  /** Returns what the edit gave on the catalog that it was committed to. */
  private <T> T commitAndGet(String name, Function<CatalogView, T> edit) {
    var result = new AtomicReference<T>();
    commit(name, catalog -> result.set(edit.apply(catalog)));
    return requireNonNull(result.get());
  }

  /** The catalog as if this job had never moved to the history. */
  private CatalogView withJob(CatalogSnapshot snapshot, String name) {
    var catalog = new CatalogView(snapshot);
    history.recall(catalog, name);
    return catalog;
  }

  /** The edit finds the job in the catalog, even if it had moved to the history. */
  private void commit(String name, Edit edit) {
    // Reads the history's file before other commits have to wait for that.
    var _ = withJob(store.cached(), name);
    Edit recall = catalog -> history.recall(catalog, name);
    Edit keepRecord = scope.services().tracker().recording(scope.tracked());
    Function<CatalogSnapshot, Change> update =
        latest -> {
          scope.tracked().checkNotCancelled();
          scope.caller().checkSession(new CatalogView(latest));
          Change recalled = recall.changeOf(latest);
          Change change = edit.changeOf(latest.with(recalled));
          return change.isEmpty() ? change : recalled.and(change).and(keepRecord.changeOf(latest));
        };
    LostCommits lost = scope.services().lostCommits();
    try {
      var _ =
          new ClientCommit(lost, scope.tracked()::checkNotCancelled, _ -> {})
              .run(
                  propose ->
                      store.commit(
                          latest -> {
                            Change change = update.apply(latest);
                            propose.run();
                            return change;
                          }));
    } catch (SqlException e) {
      if (e.state() == SqlState.TRANSACTION_RESOLUTION_UNKNOWN) {
        lost.announceJobOf(scope.login());
      }
      throw e;
    }
  }

  private static JobEntry owned(CatalogView catalog, String name, Principal principal) {
    JobEntry job = catalog.require(JobEntry.KEYSPACE, name);
    requireOverseer(principal, job.user());
    return job;
  }

  static void requireOverseer(Principal principal, String owner) {
    if (!principal.oversees(owner)) {
      principal.requireAdministrator("use another user's job");
    }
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
