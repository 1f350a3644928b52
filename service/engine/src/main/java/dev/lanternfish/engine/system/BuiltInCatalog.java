package dev.lanternfish.engine.system;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.engine.job.JobReports;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.engine.query.SystemCatalog;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.sql.CatalogFunction;
import dev.lanternfish.sql.syntax.QualifiedName;
import io.trino.spi.Page;
import java.util.Collection;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** One coordinator's built-in tables, views and catalog functions. */
public final class BuiltInCatalog implements SystemCatalog {
  /** The tables of the system schema that describe a snapshot. Any other shows what users do. */
  private static final Set<String> OF_SNAPSHOT =
      Set.of(
          "cluster_settings",
          "catalogs",
          "column_models",
          "default_privileges",
          "functions",
          "gateways",
          "models",
          "privileges",
          "relation_spellings",
          "relations",
          "users");

  private final JobReports jobReports = new JobReports();

  @Override
  public Optional<ScanSource> table(QualifiedName name) {
    return BuiltInTables.find(name).map(BuiltInTable::source);
  }

  @Override
  public Optional<String> viewQuery(QualifiedName name, StatementScope scope) {
    Optional<String> query = RecordViews.query(name, scope.sessionUser());
    query.ifPresent(_ -> refuseIfHandedOn(name, scope));
    return query;
  }

  @Override
  public Page read(String source, StatementScope scope, Collection<Integer> columns) {
    BuiltInTable<?> table = BuiltInTables.ofSource(source);
    Page rows = table.read(scope, jobReports, columns);
    refuseIfHandedOn(table.qualifiedName(), scope);
    return rows;
  }

  /** A submitter's records are not for their heir to read, and their jobs are now the heir's. */
  private static void refuseIfHandedOn(QualifiedName table, StatementScope scope) {
    if (SYSTEM.equals(table.schema())
        && !OF_SNAPSHOT.contains(table.name())
        && scope.principal().id() != scope.holder().id()) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the job reads %s as \"%s\", whose objects have since been handed on: drop the job and submit it again"
              .formatted(table, scope.principal().name()));
    }
  }

  @Override
  public Optional<CatalogFunction> function(
      String name, int argumentCount, StatementScope scope, BooleanSupplier mayAct) {
    return new CatalogFunctions(scope, mayAct).find(name, argumentCount);
  }
}
