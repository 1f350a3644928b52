package dev.lanternfish.engine.job;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.Edit;
import dev.lanternfish.catalog.Principal;
import dev.lanternfish.catalog.SqlTransaction;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.engine.activity.Failure;
import dev.lanternfish.engine.query.ResolvedNames;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.pgwire.Notice;
import dev.lanternfish.sql.statement.JobStatement;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;

/** RUN JOB and ALTER JOB. */
record PipelineCommands(StatementScope scope, Jobs jobs, Consumer<Edit> commit) {
  /**
   * Ends a pause, and gives up a stopped run. A run whose statement no longer binds is recorded as
   * failed, as it would be at a tick.
   */
  void run(String name) {
    scope.caller().requireCommitted("running a job");
    Principal principal = scope.sessionUser();
    try (var trial = new JobDryRun(scope.services())) {
      Schedule schedule = runnable(trial.transaction().catalog(), name, principal);
      jobs.requireRoom();
      List<String> leftOut = new Pipeline(trial.transaction().catalog()).leftOutBelow(name);
      Instant now = Instant.now();
      var next =
          new ScheduledRun(
              scope.services(),
              schedule,
              trial,
              now,
              now,
              run -> run.with(run.check(scope, name, schedule.user(), trial.transaction())));
      if (next.passingError().orElse(null) instanceof SqlException error) {
        throw error;
      }
      commit.accept(
          catalog -> {
            var _ = runnable(catalog, name, principal);
            if (!next.isNextIn(catalog)) {
              throw new SqlException(
                  SqlState.OBJECT_IN_USE, "job \"" + name + "\" was run or altered meanwhile");
            }
            ScheduleCommands.resume(catalog, name, principal);
            next.start(catalog);
          });
      next.deleteFilesOfLastRun();
      jobs.announce(next.entry());
      if (schedule.isPaused()) {
        scope.caller().notice(Notice.of("job \"" + name + "\" is no longer paused"));
      }
      if (next.entry().failure() instanceof Failure failure) {
        scope
            .caller()
            .notice(Notice.warning(failure.state(), "the run has failed: " + failure.message()));
      } else if (!leftOut.isEmpty()) {
        scope
            .caller()
            .notice(
                Notice.warning(
                    SqlState.WARNING,
                    "these steps will not follow, since they are paused, are below a failure or also wait for other jobs: "
                        + String.join(", ", leftOut)));
      }
    }
  }

  private static Schedule runnable(CatalogView catalog, String name, Principal principal) {
    Schedule schedule = require(catalog, name, principal);
    if (new Pipeline(catalog).busyFrom(name).orElse(null) instanceof String busy) {
      throw new SqlException(
          SqlState.OBJECT_IN_USE,
          busy.equals(name)
              ? "job \"%s\" is already running".formatted(name)
              : "job \"%s\", which follows \"%s\", is running".formatted(busy, name));
    }
    return schedule;
  }

  void alter(JobStatement.AlterJob alter) {
    scope.caller().requireCommitted("altering a job");
    String name = alter.name();
    Principal principal = scope.sessionUser();
    Duration deadline = Deadline.parse(alter.deadline());
    try (var trial = scope.services().begin()) {
      Schedule seen = require(trial.catalog(), name, principal);
      JobDefinition replacement =
          alter.sql() instanceof String sql ? checked(seen, sql, trial) : null;
      commit.accept(
          catalog -> {
            Schedule schedule = require(catalog, name, principal);
            if (replacement != null && !seen.isDefinedAs(schedule)) {
              throw new SqlException(
                  SqlState.SERIALIZATION_FAILURE,
                  "job \"" + name + "\" was changed by another session meanwhile");
            }
            JobDefinition template = requireNonNullElse(replacement, schedule.template());
            if (deadline != null || alter.dropsDeadline()) {
              template = template.dueIn(deadline);
            }
            List<String> notifiers = requireNonNullElse(alter.notifiers(), schedule.notifiers());
            // With a new statement, a job that was handed on becomes its heir's own.
            if (alter.notifiers() != null || replacement != null) {
              JobNotices.requireUsable(catalog, schedule.user(), notifiers);
            }
            schedule = schedule.altered(template, notifiers);
            if (alter.trigger() instanceof JobStatement.Trigger trigger) {
              ScheduleCommands.requireFollowable(catalog, schedule, trigger);
              schedule = schedule.startedBy(trigger, catalog, Instant.now());
            }
            schedule.put(catalog);
          });
    }
  }

  /**
   * A new statement keeps the job's owner, time zone and search path. Its budgets and error policy
   * change as those of a resumed run do.
   */
  private JobDefinition checked(Schedule schedule, String sql, SqlTransaction trial) {
    JobDefinition old = schedule.template();
    ResolvedNames names = old.meaningsIn(trial.catalog(), schedule.user());
    var template =
        new JobDefinition(
            sql,
            scope.parameters(),
            old.settings().withPolicyAndBudgetsOf(scope.caller().chosenSettings()),
            scope.caller().processId(),
            old.now(),
            old.catalogVersion(),
            new TreeMap<>(),
            ResolvedNames.along(requireNonNull(names.searchPath())),
            null,
            old.deadline(),
            false,
            null);
    return ScheduleCommands.checked(scope, schedule.name(), schedule.user(), template, trial);
  }

  private static Schedule require(CatalogView catalog, String name, Principal principal) {
    return ScheduleCommands.owned(catalog, name, principal)
        .orElseThrow(
            () -> {
              JobCommands.requireOverseer(
                  principal, catalog.require(JobEntry.KEYSPACE, name).user());
              return ScheduleCommands.runsOnce(name);
            });
  }
}
