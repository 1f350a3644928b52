package dev.lanternfish.engine.query;

import dev.lanternfish.catalog.RequiredPrivilege;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.sql.CatalogFunction;
import dev.lanternfish.sql.syntax.QualifiedName;
import io.trino.spi.Page;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** The built-in tables, views and catalog functions, as a statement binds and reads them. */
public interface SystemCatalog {
  String PG_CATALOG = "pg_catalog";
  String INFORMATION_SCHEMA = "information_schema";
  String SYSTEM = "system";
  List<String> SCHEMAS = List.of(PG_CATALOG, INFORMATION_SCHEMA, SYSTEM);

  /** The name by which a built-in view's query knows the stored table of audit records. */
  QualifiedName RECORDS = new QualifiedName(SYSTEM, "records");

  /**
   * What a statement needs for as long as it shows the system tables as an administrator sees them.
   */
  RequiredPrivilege SIGHT_OF_ALL = new RequiredPrivilege.Administrator("see what other users do");

  static boolean isSchema(String name) {
    return SCHEMAS.contains(name);
  }

  /** Whether the function says only yes or no about a privilege, and so shows no hidden row. */
  static boolean testsPrivilege(String function) {
    return function.equals("pg_has_role") || function.matches("has_\\w+_privilege");
  }

  Optional<ScanSource> table(QualifiedName name);

  /** The query of the built-in view of this name, limited to the rows that the user may see. */
  Optional<String> viewQuery(QualifiedName name, StatementScope scope);

  /** The rows of a table, by the name of its source, as the statement's user may see them. */
  Page read(String source, StatementScope scope, Collection<Integer> columns);

  /**
   * @param mayAct asked before the function has an effect, which it has only if the answer is yes
   */
  Optional<CatalogFunction> function(
      String name, int argumentCount, StatementScope scope, BooleanSupplier mayAct);
}
