package dev.lanternfish.engine.job;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Edit;
import dev.lanternfish.catalog.Principal;
import dev.lanternfish.catalog.SqlTransaction;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.engine.query.ResolvedNames;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.pgwire.Notice;
import dev.lanternfish.sql.statement.JobStatement.Trigger;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** What the statements about jobs do to a schedule, apart from its latest run. */
final class ScheduleCommands {
  private static final int MAX_SCHEDULES = 1000;

  private final StatementScope scope;
  private final Consumer<Edit> commit;

  ScheduleCommands(StatementScope scope, Consumer<Edit> commit) {
    this.scope = scope;
    this.commit = commit;
  }

  /** The same SUBMIT again does nothing, at any time. */
  void create(
      String name,
      Trigger trigger,
      List<String> notifiers,
      JobDefinition definition,
      SqlTransaction trial) {
    String user = scope.login();
    var wanted = Schedule.of(name, user, trigger, notifiers, definition, trial.catalog());
    if (exists(trial.catalog(), wanted)) {
      scope.caller().notice(Notice.of("job \"" + name + "\" was already submitted, skipping"));
      return;
    }
    JobDefinition template = checked(scope, name, user, definition, trial);
    commit.accept(
        catalog -> {
          if (!exists(catalog, wanted)) {
            if (catalog.list(Schedule.KEYSPACE).size() >= MAX_SCHEDULES) {
              throw new SqlException(
                  SqlState.CONFIGURATION_LIMIT_EXCEEDED,
                  "at most " + MAX_SCHEDULES + " jobs can have a schedule");
            }
            requireFollowable(catalog, wanted, trigger);
            JobNotices.requireUsable(catalog, user, notifiers);
            Schedule.of(name, user, trigger, notifiers, template, catalog).put(catalog);
          }
        });
  }

  /** A template with the meanings that its names have in the trial. */
  static JobDefinition checked(
      StatementScope scope,
      String name,
      String user,
      JobDefinition template,
      SqlTransaction trial) {
    ResolvedNames meanings =
        template.startingOn(trial, InstantSource.system()).check(scope, name, user, trial);
    if (meanings.includeTemporary()) {
      throw SqlException.unsupported("a schedule that uses a temporary table, view or function");
    }
    return template.with(meanings);
  }

  /** An AFTER may name only schedules of the same owner, and none that follows this one. */
  static void requireFollowable(CatalogView catalog, Schedule follower, Trigger trigger) {
    if (!(trigger instanceof Trigger.After(List<String> jobs))) {
      return;
    }
    String name = follower.name();
    Set<String> below = new Pipeline(catalog).below(name).collect(Collectors.toSet());
    for (String job : jobs) {
      if (job.equals(name) || below.contains(job)) {
        throw new SqlException(
            SqlState.INVALID_OBJECT_DEFINITION,
            "job \"%s\" cannot follow \"%s\": that would make a circle".formatted(name, job));
      }
      Optional<Schedule> followed = catalog.get(Schedule.KEYSPACE, job);
      String owner =
          followed
              .map(Schedule::user)
              .orElseGet(() -> catalog.require(JobEntry.KEYSPACE, job).user());
      if (!owner.equals(follower.user())) {
        throw new SqlException(
            SqlState.INSUFFICIENT_PRIVILEGE,
            "permission denied: job \"%s\" cannot follow \"%s\", which is another user's"
                .formatted(name, job));
      }
      if (followed.isEmpty()) {
        throw runsOnce(job);
      }
    }
  }

  static SqlException runsOnce(String job) {
    return new SqlException(
        SqlState.WRONG_OBJECT_TYPE,
        "job \"" + job + "\" runs only once: submit it with SCHEDULE or AFTER");
  }

  private static boolean exists(CatalogView catalog, Schedule wanted) {
    Optional<Schedule> found = catalog.get(Schedule.KEYSPACE, wanted.name());
    if (found.isPresent()
        ? !found.get().isRepeatedBy(wanted, catalog)
        : catalog.contains(JobEntry.KEYSPACE, wanted.name())) {
      throw JobCommands.nameIsTaken(wanted.name());
    }
    return found.isPresent();
  }

  /** Waits until the {@link AwaitedRun} has begun. Returns at once if the name is no schedule's. */
  void awaitRun(String name) {
    Principal principal = scope.sessionUser();
    Catalog store = scope.services().catalog();
    CatalogSnapshot seen = store.snapshot();
    var run = new AwaitedRun(name);
    while (owned(new CatalogView(seen), name, principal).isPresent()
        && run.isToCome(new CatalogView(seen))) {
      scope.caller().releaseSnapshot();
      while (store.cached().version() == seen.version()) {
        scope.tracked().pause(JobCommands.POLL);
      }
      seen = store.cached();
    }
  }

  /** A part of CANCEL JOB. Returns whether the name is a schedule's. */
  static boolean pause(CatalogView catalog, String name, Principal principal) {
    Optional<Schedule> schedule = owned(catalog, name, principal);
    schedule.ifPresent(found -> found.paused().put(catalog));
    return schedule.isPresent();
  }

  /**
   * A part of RESUME JOB and RUN JOB. Returns whether the name is that of a schedule that was
   * paused.
   */
  @CanIgnoreReturnValue
  static boolean resume(CatalogView catalog, String name, Principal principal) {
    Optional<Schedule> paused = owned(catalog, name, principal).filter(Schedule::isPaused);
    paused.ifPresent(found -> found.resumedAt(Instant.now()).put(catalog));
    return paused.isPresent();
  }

  /** Whether ALTER JOB has replaced the statement of a schedule's latest run. */
  static boolean isRunOutdated(CatalogView catalog, String name) {
    return catalog.get(Schedule.KEYSPACE, name).orElse(null) instanceof Schedule schedule
        && catalog
            .get(JobDefinition.KEYSPACE, name)
            .filter(run -> !run.hasStatementOf(schedule.template()))
            .isPresent();
  }

  /** A part of DROP JOB. Returns whether the name was a schedule's. */
  static boolean drop(CatalogView catalog, String name, Principal principal) {
    Optional<Schedule> schedule = owned(catalog, name, principal);
    if (schedule.isPresent()) {
      List<String> followers = new Pipeline(catalog).followersOf(name);
      if (!followers.isEmpty()) {
        throw new SqlException(
            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
            "cannot drop job \"%s\" because job \"%s\" follows it"
                .formatted(name, followers.getFirst()));
      }
      FormerStatement.forgetAll(catalog, name);
      schedule
          .get()
          .earlierRuns(catalog)
          .forEach(run -> catalog.remove(Schedule.RUNS, Schedule.key(run)));
      catalog.remove(Schedule.KEYSPACE, name);
    }
    return schedule.isPresent();
  }

  static Optional<Schedule> owned(CatalogView catalog, String name, Principal principal) {
    Optional<Schedule> schedule = catalog.get(Schedule.KEYSPACE, name);
    schedule.ifPresent(found -> JobCommands.requireOverseer(principal, found.user()));
    return schedule;
  }
}
