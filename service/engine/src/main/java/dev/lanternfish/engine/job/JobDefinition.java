package dev.lanternfish.engine.job;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.engine.catalog.Keyspace;
import dev.lanternfish.engine.settings.Settings;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.sql.SqlParser;
import dev.lanternfish.sql.statement.DataStatement;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/**
 * All that a job needs in order to run again with the same result.
 *
 * @param processId of the session that submitted it, whose temporary tables it may read
 * @param catalogVersion the snapshot that it reads, which is pinned until it commits or is dropped
 */
record JobDefinition(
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

  JobDefinition withSettings(Settings changed) {
    return new JobDefinition(sql, parameters, changed, processId, now, catalogVersion, files);
  }
}
