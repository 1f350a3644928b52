package dev.lanternfish.engine.system;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import dev.lanternfish.sql.syntax.QualifiedName;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The tables of the system, pg_catalog and information_schema schemas. */
final class BuiltInTables {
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

  static Optional<BuiltInTable<?>> find(QualifiedName name) {
    return Optional.ofNullable(TABLES.get(name.toString()));
  }

  static BuiltInTable<?> ofSource(String source) {
    return requireNonNull(TABLES.get(source));
  }

  static Collection<BuiltInTable<?>> all() {
    return TABLES.values();
  }
}
