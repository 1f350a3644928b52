package dev.lanternfish.engine.ddl;

import dev.lanternfish.catalog.Access;
import dev.lanternfish.catalog.CatalogEntry;
import dev.lanternfish.catalog.DefaultPrivileges;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.catalog.SchemaEntry;
import dev.lanternfish.catalog.SqlTransaction;
import dev.lanternfish.catalog.settings.Quantities;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.engine.query.Compaction;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.engine.query.SystemCatalog;
import dev.lanternfish.engine.query.ViewFiles;
import dev.lanternfish.pgwire.Notice;
import dev.lanternfish.sql.statement.SchemaStatement;
import dev.lanternfish.sql.statement.SchemaStatement.RelationKind;
import dev.lanternfish.sql.syntax.QualifiedName;
import dev.lanternfish.tables.Table;
import dev.lanternfish.tables.Tables;
import java.time.Duration;
import java.time.temporal.ChronoUnit;

/** Runs the statements that define schemas, and passes on those about tables and views. */
public final class SchemaCommands {
  private final StatementScope scope;

  public SchemaCommands(StatementScope scope) {
    this.scope = scope;
  }

  /** Returns the command's tag. */
  public String run(SchemaStatement statement) {
    var relations = new RelationCommands(scope);
    return switch (statement) {
      case SchemaStatement.CreateTable create ->
          done("CREATE TABLE", () -> relations.createTable(create));
      case SchemaStatement.CreateView create ->
          done("CREATE VIEW", () -> new ViewCommands(scope).create(create));
      case SchemaStatement.CreateFunction create ->
          done("CREATE FUNCTION", () -> new FunctionCommands(scope).create(create));
      case SchemaStatement.DropRelations drop ->
          done("DROP " + drop.kind(), () -> relations.drop(drop));
      case SchemaStatement.AlterRelation alter -> done("ALTER " + alter.kind(), () -> alter(alter));
      case SchemaStatement.Truncate truncate ->
          done("TRUNCATE TABLE", () -> relations.truncate(truncate));
      case SchemaStatement.Comment comment -> done("COMMENT", () -> relations.comment(comment));
      case SchemaStatement.OnPolicy policy -> PolicyCommands.run(scope, policy);
      case SchemaStatement.Compact compact -> done("VACUUM", () -> vacuum(compact));
      case SchemaStatement.CreateIndex create ->
          done("CREATE INDEX", () -> new IndexCommands(scope).create(create));
      case SchemaStatement.DropIndexes drop ->
          done("DROP INDEX", () -> new IndexCommands(scope).drop(drop));
      case SchemaStatement.CreateSchema create -> done("CREATE SCHEMA", () -> createSchema(create));
      case SchemaStatement.DropSchemas drop -> done("DROP SCHEMA", () -> dropSchemas(drop));
      case SchemaStatement.CreateCatalog create ->
          done("CREATE CATALOG", () -> new CatalogCommands(scope).create(create));
      case SchemaStatement.AlterCatalog alter ->
          done("ALTER CATALOG", () -> new CatalogCommands(scope).alter(alter));
      case SchemaStatement.DropCatalog drop ->
          done("DROP CATALOG", () -> new CatalogCommands(scope).drop(drop));
    };
  }

  private static String done(String tag, Runnable command) {
    command.run();
    return tag;
  }

  private void vacuum(SchemaStatement.Compact compact) {
    RelationEntry relation = scope.names().require(compact.name());
    Table table = scope.transaction().table(relation);
    if (compact.retain() instanceof String retain) {
      Duration period = retention(retain);
      Tables tables = scope.services().tables();
      SqlTransaction work = scope.transaction();
      work.changeTables().relyOnColumns(relation.tableName());
      work.afterCommit(
          _ -> {
            // Its own snapshot would keep the files that it has just replaced.
            work.close();
            tables.vacuum(table, period).ifPresent(holder -> warnOfKeptVersions(table, holder));
            if (relation.materialized().isPresent()) {
              new ViewFiles(scope.services()).forgetErasedFiles(table);
            }
          });
    }
    Compaction.tidy(scope, relation, table);
    if (compact.retain() != null) {
      scope.transaction().changeTables().forgetRemovedFiles(table.name());
      new IndexCommands(scope).builder(table).forgetRemovedRows();
    }
  }

  private void warnOfKeptVersions(Table table, String holder) {
    scope
        .caller()
        .notice(
            Notice.warning(
                SqlState.WARNING,
                "earlier versions of \"%s\" are kept for %s, and go at the first collection after that"
                    .formatted(table.name(), holder)));
  }

  private static Duration retention(String text) {
    try {
      Duration period = Quantities.duration(text, ChronoUnit.HOURS);
      Tables.requireWithinRetention(period);
      return period;
    } catch (IllegalArgumentException e) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "invalid value for RETAIN: " + e.getMessage());
    }
  }

  private void alter(SchemaStatement.AlterRelation alter) {
    new RelationCommands(scope)
        .find(alter.name(), alter.ifExists())
        .ifPresent(
            relation -> {
              // As in PostgreSQL, ALTER TABLE may name a view too.
              if (alter.kind() != RelationKind.TABLE || relation.routine().isPresent()) {
                RelationCommands.requireKind(relation, alter.kind());
              }
              new TableAlterations(scope, relation).applyAll(alter.alterations());
            });
  }

  private void createSchema(SchemaStatement.CreateSchema create) {
    String name = create.name();
    if (scope.skipsExisting(create.ifNotExists(), Keyspace.SCHEMAS, name)) {
      return;
    }
    if (name.startsWith("pg_") || SystemCatalog.isSchema(name)) {
      throw new SqlException(SqlState.RESERVED_NAME, "unacceptable schema name \"" + name + "\"");
    }
    var schema = new SchemaEntry(name, Access.ownedBy(scope.role()));
    scope.change(
        catalog -> {
          if (CatalogEntry.of(catalog, name).isPresent()) {
            throw RelationEntry.readOnly(new QualifiedName(null, name));
          }
          catalog.create(Keyspace.SCHEMAS, name, schema);
        });
  }

  private void dropSchemas(SchemaStatement.DropSchemas drop) {
    for (String name : drop.names()) {
      if (!scope.skipsMissing(drop.ifExists(), Keyspace.SCHEMAS, name)) {
        dropSchema(name, drop.cascade());
      }
    }
  }

  public void dropSchema(String name, boolean cascade) {
    scope.catalog().ownSchema(name);
    if (cascade) {
      new RelationCommands(scope).drop(scope.catalog().list(Keyspace.RELATIONS, name), true);
    }
    scope.change(
        catalog -> {
          if (!catalog.list(Keyspace.RELATIONS, name).isEmpty()) {
            throw new SqlException(
                SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                "cannot drop schema " + name + " because other objects depend on it");
          }
          catalog.remove(Keyspace.SCHEMAS, name);
          DefaultPrivileges.forgetSchema(catalog, name);
        });
  }
}
