package dev.lanternfish.engine.job;

import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.engine.query.ResolvedNames;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.sql.statement.DataStatement;
import dev.lanternfish.sql.statement.UtilityStatement;
import dev.lanternfish.sql.syntax.QualifiedName;
import dev.lanternfish.tables.load.Load;
import java.util.Optional;

/** FORGET FILES. A job that has chosen its files relies on the record as it stands. */
public final class ForgetFiles {
  private ForgetFiles() {}

  /** Returns the command's tag. */
  public static String run(StatementScope scope, UtilityStatement.ForgetFiles forget) {
    RelationEntry table = scope.names().require(forget.table());
    if (!(table.body() instanceof RelationEntry.Stored) || table.materialized().isPresent()) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE, "\"" + table.name() + "\" is not a table of this store");
    }
    scope.change(catalog -> refuseIfLoading(catalog, table.qualifiedName()));
    return "FORGET FILES "
        + scope.transaction().changeTables().forgetLoads(table.tableName(), forget.pattern());
  }

  private static void refuseIfLoading(CatalogView catalog, QualifiedName table) {
    for (JobEntry job : catalog.list(JobEntry.KEYSPACE)) {
      if (job.state() != JobEntry.State.COMMITTED
          && loads(catalog.require(JobDefinition.KEYSPACE, job.name()), table)) {
        throw new SqlException(
            SqlState.OBJECT_IN_USE,
            "job \"%s\" loads table \"%s\" and is unfinished: let it commit, or drop it"
                .formatted(job.name(), table.name()));
      }
    }
  }

  private static boolean loads(JobDefinition job, QualifiedName table) {
    return job.files().values().stream().anyMatch(source -> Load.of(source).isPresent())
        && target(job).filter(written -> means(job, written, table)).isPresent();
  }

  private static Optional<QualifiedName> target(JobDefinition job) {
    return switch (job.statement()) {
      case DataStatement.Insert(_, var insert) -> Optional.of(insert.target().name());
      case DataStatement.Merge(_, var merge) -> Optional.of(merge.target().name());
      default -> Optional.empty();
    };
  }

  /** Unless the job has noted another schema for the name, it may mean this table. */
  private static boolean means(JobDefinition job, QualifiedName written, QualifiedName table) {
    return written.name().equals(table.name())
        && (written.schema() == null || written.schema().equals(table.schema()))
        && !(job.meanings() instanceof ResolvedNames found
            && found.names().stream()
                .filter(name -> name.use() == ResolvedNames.Use.RELATION)
                .anyMatch(
                    name ->
                        name.written().equals(written) && !name.schema().equals(table.schema())));
  }
}
