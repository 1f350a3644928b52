package dev.lanternfish.engine.job;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.engine.Services;
import dev.lanternfish.engine.activity.Activity;
import dev.lanternfish.engine.catalog.Draft;
import dev.lanternfish.engine.catalog.Keyspace;
import dev.lanternfish.engine.catalog.Work;
import dev.lanternfish.engine.query.Scope;
import dev.lanternfish.engine.query.Writes;
import dev.lanternfish.engine.settings.Settings;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.sql.SqlParser;
import dev.lanternfish.sql.statement.DataStatement;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * All that a job needs in order to run again with the same result.
 *
 * @param processId of the session that submitted it, whose temporary tables it may read
 * @param catalogVersion the snapshot that it reads, which is pinned until it commits or is dropped
 */
public record JobDefinition(
    String sql,
    List<Expr.Constant> parameters,
    Settings settings,
    int processId,
    Instant now,
    long catalogVersion,
    Map<String, ScanSource> files) {
  static final Keyspace<JobDefinition> KEYSPACE =
      Keyspace.of("job-definition", JobDefinition.class);

  DataStatement statement() {
    return (DataStatement) SqlParser.parse(sql).getFirst();
  }

  /** The same statement on another snapshot, where its patterns may match other files. */
  JobDefinition at(Instant time, long version) {
    return new JobDefinition(sql, parameters, settings, processId, time, version, new TreeMap<>());
  }

  boolean isOf(DataStatement statement, List<Expr.Constant> given) {
    return sql.equals(statement.sql()) && parameters.equals(given);
  }

  /**
   * Binds and plans the statement, so that a mistake or a missing privilege shows at once.
   *
   * @param trial a transaction on its snapshot, which is not to be committed
   */
  void check(Services services, String user, Work trial) {
    var caller = new JobCaller(services.catalog(), user, this, trial, () -> true, null);
    new Writes(new Scope(services, caller, new Activity(user, sql), parameters)).check(statement());
  }

  /** Adds a job, and pins the tables that its check has used. */
  void submit(Draft catalog, JobEntry job, Work trial) {
    catalog.put(JobEntry.KEYSPACE, job.name(), job);
    catalog.put(KEYSPACE, job.name(), this);
    catalog.add(trial.pin(job.name()));
  }

  JobDefinition withPolicyAndBudgetsOf(Settings resuming) {
    Settings changed = settings.withPolicyAndBudgetsOf(resuming);
    return new JobDefinition(sql, parameters, changed, processId, now, catalogVersion, files);
  }
}
