package dev.lanternfish.engine.write;

import com.google.common.collect.Lists;
import dev.lanternfish.catalog.CatalogEntry;
import dev.lanternfish.catalog.ColumnRule;
import dev.lanternfish.catalog.Edit;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.catalog.RequiredPrivilege;
import dev.lanternfish.catalog.StagedOutsideWrite;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.engine.ddl.RelationCommands;
import dev.lanternfish.engine.query.ColumnRules;
import dev.lanternfish.engine.query.FileSources;
import dev.lanternfish.engine.query.OutsideTables;
import dev.lanternfish.engine.query.Queries;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.WriteTarget;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.algebra.ColumnLineage;
import dev.lanternfish.sql.BoundStatement;
import dev.lanternfish.sql.statement.DataStatement;
import dev.lanternfish.tables.ConflictException;
import dev.lanternfish.tables.commit.OutsideCommit;
import dev.lanternfish.tables.outside.CatalogConfig;
import dev.lanternfish.tables.outside.IcebergAppend;
import dev.lanternfish.tables.outside.IcebergTarget;
import dev.lanternfish.tables.outside.IcebergTargets;
import dev.lanternfish.tables.schema.IcebergTypes;
import dev.lanternfish.tables.spi.WrittenFile;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** INSERT and CREATE TABLE AS for the tables of Iceberg catalogs. */
final class CatalogWrites {
  private final StatementScope scope;
  private final IcebergTargets targets;

  CatalogWrites(StatementScope scope) {
    this.scope = scope;
    targets = scope.services().storage().catalogs().targets();
  }

  /** The table to create, if it lies in such a catalog. Fails unless the user may create it. */
  Optional<RelationEntry> newTable(DataStatement.CreateTableAs create) {
    if (create.temporary()
        || !(create.name().schema() instanceof String schema)
        || !CatalogEntry.takesWrites(scope.catalog(), schema)) {
      return Optional.empty();
    }
    scope.require(new RequiredPrivilege.CreateOutside(schema));
    return Optional.of(scope.names().require(create.name()));
  }

  /** The table that a statement adds rows to, if it lies in such a catalog. */
  Optional<RelationEntry> tableOf(DataStatement statement, BoundStatement bound) {
    return statement instanceof DataStatement.CreateTableAs create
        ? newTable(create)
        : bound instanceof BoundStatement.Append append
            ? scope.catalog().relation(append.table().name()).filter(RelationEntry::isOutside)
            : Optional.empty();
  }

  /** Writes the files, stages their commit in the transaction, and returns the count of rows. */
  long write(RelationEntry table, DataStatement statement, BoundStatement bound) {
    IcebergTarget target = target(table, statement, bound);
    WriteTarget writeTarget = target.writeTarget();
    // A job that waits for a model would leave a night's worth of small files.
    boolean slow = scope.tracked().isJob() && !new ColumnLineage(bound.query()).calls().isEmpty();
    Query query =
        new Query(
            bound.query().rel(),
            bound.query().outputs().stream().map(CatalogWrites::unpadded).toList());
    Query rows = slow ? StagedRows.of(scope, query) : query;
    List<WrittenFile> files = new Queries(scope).write(rows, writeTarget);
    IcebergAppend append = target.append(files, scope.tracked().id());
    // A job keeps the snapshot of its SUBMIT, so running it again would not help.
    append.relyOnAbsence(
        OutsideTables.lookUpKeys(bound),
        scope.tracked().isJob()
            ? message -> new OutsideCommit.Failure(SqlState.SERIALIZATION_FAILURE, message)
            : ConflictException::new);
    if (!files.isEmpty() || statement instanceof DataStatement.CreateTableAs) {
      scope
          .transaction()
          .writeOutside(
              new StagedOutsideWrite(
                  target.source().name(),
                  append,
                  beforeSending(table, target.source(), bound, append)));
    }
    return files.stream().mapToLong(WrittenFile::rows).sum();
  }

  /** Fails as the write would, short of reading a row. */
  void check(RelationEntry table, DataStatement statement, BoundStatement bound) {
    IcebergTarget target = target(table, statement, bound);
    var _ = target.writeTarget();
    target.probe();
  }

  private IcebergTarget target(RelationEntry table, DataStatement statement, BoundStatement bound) {
    scope.transaction().requireAlone(table.schema() + "." + table.name());
    // Who else reads the lake is not known here.
    scope.require(new RequiredPrivilege.Sharing());
    new FileSources(scope).refuseOnlyNew();
    ScanSource source =
        statement instanceof DataStatement.CreateTableAs create
            ? scope
                .caller()
                .pinnedFiles()
                .computeIfAbsent(
                    "new-outside/" + table.key(),
                    _ -> stage(table, ((BoundStatement.Rows) bound).columns(), create.options()))
            : new OutsideTables(scope).require(table);
    OutsideTables.requireSameAddress(source, scope.caller().definitions());
    return targets.of((ScanSource.Table) source);
  }

  private ScanSource stage(RelationEntry table, List<Column> columns, Map<String, String> options) {
    RelationCommands.requireDistinct(Lists.transform(columns, Column::name));
    columns.forEach(CatalogWrites::requireIcebergType);
    var catalog = (CatalogConfig.IcebergRest) table.catalog(scope.catalog()).orElseThrow().config();
    return scope
        .tracked()
        .await(
            targets.stage(
                catalog, ((RelationEntry.Outside) table.body()).name(), columns, options));
  }

  /** A lake's table does not remember that a column was char(n), so its padding would count. */
  private static Term unpadded(Term value) {
    boolean isArray = value.type().kind() == Kind.ARRAY;
    if ((isArray ? value.type().elementType() : value.type()).kind() != Kind.CHAR) {
      return value;
    }
    SqlType text = isArray ? SqlType.arrayOf(SqlType.TEXT) : SqlType.TEXT;
    return new Term.Special(Expr.Form.CAST, List.of(value), text);
  }

  /** Our own tables keep these as strings and bytes, which no other engine could compute with. */
  private static void requireIcebergType(Column column) {
    SqlType type = column.type().kind() == Kind.ARRAY ? column.type().elementType() : column.type();
    if (type.kind() == Kind.INTERVAL
        || (type.kind() == Kind.NUMERIC && !IcebergTypes.isDecimal(type))) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "Iceberg has no type for the %s of column \"%s\": cast it to %s"
              .formatted(
                  type,
                  column.name(),
                  type.kind() == Kind.INTERVAL
                      ? "text"
                      : "double precision, or to a type such as numeric(38, 6)"));
    }
  }

  /** The columns' rules are stored first, so that the rows are never visible without them. */
  private Edit beforeSending(
      RelationEntry table, ScanSource source, BoundStatement bound, IcebergAppend append) {
    List<String> names =
        source.columns().stream()
            .map(column -> ColumnRule.keyByName(source.name(), column.name()))
            .toList();
    List<ColumnRule> rules = new ColumnRules(scope, bound).inherited(table, names);
    return catalog -> {
      if (table.catalog(catalog).isEmpty()) {
        throw RelationEntry.missing(table.qualifiedName());
      }
      OutsideTables.requireSameAddress(source, catalog);
      if (!rules.isEmpty() && !catalog.contains(Keyspace.RELATIONS, table.key())) {
        catalog.put(Keyspace.RELATIONS, table.key(), table.withOutsideColumns(source.columns()));
      }
      for (ColumnRule rule : rules) {
        rule.tighten(catalog);
        rule.on(append.columnIds().get(names.indexOf(rule.columnId())), table.oid())
            .tighten(catalog);
      }
    };
  }
}
