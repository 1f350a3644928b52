package dev.lanternfish.engine.system;

import dev.lanternfish.catalog.Principal;
import dev.lanternfish.engine.job.JobReports;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.engine.query.SystemCatalog;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.sql.CatalogFunction;
import dev.lanternfish.sql.syntax.QualifiedName;
import io.trino.spi.Page;
import java.util.Collection;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** One coordinator's built-in tables, views and catalog functions. */
public final class BuiltInCatalog implements SystemCatalog {
  private final JobReports jobReports = new JobReports();

  @Override
  public Optional<ScanSource> table(QualifiedName name) {
    return BuiltInTables.find(name).map(BuiltInTable::source);
  }

  @Override
  public Optional<String> viewQuery(QualifiedName name, Principal reader) {
    return RecordViews.query(name, reader);
  }

  @Override
  public Page read(String source, StatementScope scope, Collection<Integer> columns) {
    return BuiltInTables.ofSource(source).read(scope, jobReports, columns);
  }

  @Override
  public Optional<CatalogFunction> function(
      String name, int argumentCount, StatementScope scope, BooleanSupplier mayAct) {
    return new CatalogFunctions(scope, mayAct).find(name, argumentCount);
  }
}
