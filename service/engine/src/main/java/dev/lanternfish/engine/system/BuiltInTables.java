package dev.lanternfish.engine.system;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import dev.lanternfish.engine.catalog.Need;
import dev.lanternfish.engine.query.Scope;
import dev.lanternfish.sql.statement.QualifiedName;
import io.trino.spi.Page;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The tables of the system, pg_catalog and information_schema schemas. */
public final class BuiltInTables {
  public static final String PG_CATALOG = "pg_catalog";
  static final String INFORMATION_SCHEMA = "information_schema";
  public static final String SYSTEM = "system";
  static final List<String> SCHEMAS = List.of(PG_CATALOG, INFORMATION_SCHEMA, SYSTEM);

  /**
   * What a statement needs for as long as it shows the system tables as an administrator sees them.
   */
  public static final Need SIGHT_OF_ALL = new Need.Administrator("see what other users do");

  private static final Map<String, BuiltInTable<?>> TABLES =
      Maps.uniqueIndex(
          Iterables.concat(
              List.of(
                  SystemTables.all(),
                  DefinitionTables.all(),
                  AccessTables.all(),
                  RecordViews.all(),
                  RelationLookups.all(),
                  PgRelations.all(),
                  PgDependencies.all(),
                  PgFunctions.all(),
                  List.of(PgTypes.table(), PrivilegeLookup.table()),
                  PgServerTables.all(),
                  InformationSchema.all(),
                  AbsentObjects.all())),
          table -> table.qualifiedName().toString());

  private BuiltInTables() {}

  public static boolean isSchema(String name) {
    return SCHEMAS.contains(name);
  }

  public static Optional<BuiltInTable<?>> find(QualifiedName name) {
    return Optional.ofNullable(TABLES.get(name.toString()));
  }

  /** The rows of a table, by the name of its source, as the statement's user may see them. */
  public static Page read(String source, Scope scope, Collection<Integer> columns) {
    return requireNonNull(TABLES.get(source)).read(scope, columns);
  }

  static Collection<BuiltInTable<?>> all() {
    return TABLES.values();
  }
}
