package dev.lanternfish.engine.ddl;

import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.engine.query.Queries;
import dev.lanternfish.engine.query.StatementCatalog;
import dev.lanternfish.engine.query.StatementScope;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.RowOrigins;
import dev.lanternfish.tables.Table;
import dev.lanternfish.tables.spi.WrittenFile;
import java.util.List;
import java.util.Map;

/** The parts of table maintenance that read a table's rows. */
final class TableRewrites {
  private final StatementScope scope;
  private final Queries queries;

  TableRewrites(StatementScope scope) {
    this.scope = scope;
    this.queries = new Queries(scope);
  }

  /** Writes all rows anew in a changed table's columns, with their casts, defaults and checks. */
  void rewriteAll(Table before, Table after) {
    Query rows = queries.binder().bindLoad(StatementCatalog.stored(after), before.source()).query();
    List<String> files = before.files();
    if (!files.isEmpty()) {
      scope.requireCopyInto(scope.names().require(StatementCatalog.stored(after).name()));
      List<WrittenFile> written = queries.write(RowOrigins.withIdentity(rows), after, Map.of());
      scope.transaction().changeTables().replace(after.name(), files, written);
    }
  }

  void requireNoNulls(RelationEntry relation, String column) {
    ScanSource source = scope.transaction().table(relation).source();
    int position = source.columns().stream().map(Column::name).toList().indexOf(column);
    var value = new Variable(column, source.columns().get(position).type());
    var isNull = new Term.Special(Expr.Form.IS_NULL, List.of(value), SqlType.BOOLEAN);
    Rel nulls = new Rel.Filter(new Rel.Scan(source, List.of(value), List.of(position)), isNull);
    if (!queries.collect(new Query(new Rel.Limit(nulls, 0, 1), List.of(value))).isEmpty()) {
      throw new SqlException(
          SqlState.NOT_NULL_VIOLATION,
          "column \"%s\" of relation \"%s\" contains null values"
              .formatted(column, relation.name()));
    }
  }
}
