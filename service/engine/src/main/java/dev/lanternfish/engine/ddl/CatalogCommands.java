package dev.lanternfish.engine.ddl;

import dev.lanternfish.catalog.Access;
import dev.lanternfish.catalog.CatalogEntry;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.ColumnRule;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.catalog.SchemaEntry;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.sql.statement.SchemaStatement;
import dev.lanternfish.sql.syntax.QualifiedName;
import dev.lanternfish.tables.outside.OutsideName;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Creates, alters and drops other systems' catalogs. None of that contacts them. */
final class CatalogCommands {
  private final StatementScope scope;

  CatalogCommands(StatementScope scope) {
    this.scope = scope;
  }

  void create(SchemaStatement.CreateCatalog create) {
    String name = create.name();
    if (scope.skipsExisting(create.ifNotExists(), CatalogEntry.KEYSPACE, name)) {
      return;
    }
    if (name.contains(".") || name.startsWith("pg_") || name.equals(QualifiedName.DATABASE)) {
      throw new SqlException(SqlState.RESERVED_NAME, "unacceptable catalog name \"" + name + "\"");
    }
    CatalogEntry entry =
        checked(new CatalogEntry(UUID.randomUUID(), name, create.options(), Map.of()));
    scope.change(
        catalog -> {
          catalog.create(CatalogEntry.KEYSPACE, name, entry);
          for (SchemaEntry schema : catalog.list(Keyspace.SCHEMAS)) {
            if (entry.holds(schema.name())) {
              throw new SqlException(
                  SqlState.DUPLICATE_SCHEMA,
                  "catalog \"%s\" would hide schema \"%s\"".formatted(name, schema.name()));
            }
          }
        });
  }

  void alter(SchemaStatement.AlterCatalog alter) {
    scope.change(
        catalog ->
            catalog.update(
                CatalogEntry.KEYSPACE,
                alter.name(),
                old -> {
                  Map<String, String> options = new TreeMap<>(old.options());
                  options.putAll(alter.options());
                  for (String option : alter.reset()) {
                    if (options.remove(option) == null) {
                      throw new SqlException(
                          SqlState.INVALID_PARAMETER_VALUE,
                          "catalog option \"" + option + "\" is not set");
                    }
                  }
                  return checked(new CatalogEntry(old.id(), old.name(), options, old.folders()));
                }));
  }

  /** Gives a lake's table its folders, or takes them away if there are no options. */
  void setFolders(RelationEntry table, Map<String, String> options) {
    if (!CatalogEntry.takesWrites(scope.catalog(), table.schema())) {
      throw RelationEntry.readOnly(table.qualifiedName());
    }
    OutsideName name = ((RelationEntry.Outside) table.body()).name();
    scope.change(
        catalog -> {
          CatalogEntry lake =
              table
                  .catalog(catalog)
                  .orElseThrow(() -> RelationEntry.missing(table.qualifiedName()));
          catalog.put(CatalogEntry.KEYSPACE, lake.name(), lake.withFolders(name, options));
        });
  }

  private CatalogEntry checked(CatalogEntry entry) {
    var _ = entry.config();
    entry
        .options()
        .forEach(
            (option, value) -> {
              if (option.endsWith("_env")
                  && scope.services().storage().catalogs().isOwnSecret(value)) {
                throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "%s may not name %s, which is the cluster's own secret"
                        .formatted(option, value));
              }
            });
    return entry;
  }

  void drop(SchemaStatement.DropCatalog drop) {
    if (scope.skipsMissing(drop.ifExists(), CatalogEntry.KEYSPACE, drop.name())) {
      return;
    }
    List<RelationEntry> tables =
        Premises.rely(
            scope.transaction(),
            "the tables of catalog " + drop.name(),
            catalog -> tablesInUse(catalog, catalog.require(CatalogEntry.KEYSPACE, drop.name())));
    // A dropped table's last grants would let jobs go on, and could no longer be revoked.
    tables.forEach(
        table ->
            scope.changeRelation(
                table, entry -> entry.withAccess(Access.ownedBy(CatalogEntry.OWNER))));
    new RelationCommands(scope).drop(tables, drop.cascade());
    Set<Integer> oids = tables.stream().map(RelationEntry::oid).collect(Collectors.toSet());
    scope.change(
        catalog -> {
          ColumnRule.removeIf(catalog, rule -> oids.contains(rule.relation()));
          catalog.removeAll(
              Keyspace.SCHEMAS,
              catalog.list(Keyspace.SCHEMAS).stream()
                  .map(SchemaEntry::name)
                  .filter(catalog.require(CatalogEntry.KEYSPACE, drop.name())::holds)
                  .toList());
          catalog.remove(CatalogEntry.KEYSPACE, drop.name());
        });
  }

  /** Those that have stored entries, or that views and functions read. */
  private static List<RelationEntry> tablesInUse(CatalogView catalog, CatalogEntry outside) {
    return catalog.list(Keyspace.RELATIONS).stream()
        .flatMap(
            entry ->
                Stream.concat(
                    Stream.of(entry),
                    Stream.concat(entry.query().stream(), entry.policyConditions())
                        .flatMap(query -> query.reads(catalog).stream())))
        .filter(entry -> outside.holds(entry.schema()))
        .distinct()
        .toList();
  }
}
