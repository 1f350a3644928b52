package dev.lanternfish.engine.query;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.catalog.RequiredPrivilege;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.library.SearchFunctions;
import dev.lanternfish.expr.search.TextCounts;
import dev.lanternfish.expr.search.TextQuery;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.TextIndex;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.rewrite.ResolveScores;
import dev.lanternfish.sql.statement.AccessStatement.Privilege;
import dev.lanternfish.sql.syntax.QualifiedName;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import dev.lanternfish.tables.ColumnCounts;
import dev.lanternfish.tables.TableIndex;
import dev.lanternfish.tables.TableName;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Counts the columns that a statement's {@code search_score} ranks: through their indexes, and by a
 * scan of the files that those do not cover.
 */
record SearchScores(StatementScope scope) {
  Query resolve(Query query) {
    return ResolveScores.apply(query, this::evaluate, this::count);
  }

  private Term evaluate(Term constant) {
    return new Term.Literal(
        constant.type(), run(new Query(Rel.ONE_ROW, List.of(constant))).getFirst().getFirst());
  }

  private List<List<@Nullable Object>> run(Query query) {
    return new Queries(scope).collectAside(query);
  }

  private TextCounts count(ResolveScores.Search search) {
    // A refresh keeps unchanged rows, whose scores would depend on the others.
    if (scope.refresh() != null || scope.refreshing().isPresent()) {
      throw SqlException.unsupported("search_score in a materialized view");
    }
    TextQuery query = TextQuery.parse(search.query(), search.language());
    ScanSource table = search.column().source();
    TextIndex index =
        TextIndex.on(table, search.column().position(), search.language())
            .orElseThrow(
                () ->
                    new SqlException(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        "search_score needs a text index of the language '%1$s' on its column, and cannot be used under AS OF: CREATE INDEX ... USING text (...) WITH (language = '%1$s')"
                            .formatted(query.language().sqlName())));
    requireAllRows(index);
    ColumnCounts indexed =
        ColumnCounts.read(
            scope.services().storage(), table, index, query, scope.tracked()::checkNotCancelled);
    if (!indexed.uncounted().isEmpty()) {
      for (List<@Nullable Object> group : run(countsIn(indexed.uncounted(), search))) {
        if (group.getFirst() instanceof List<?> counts) {
          indexed.counts().add(TextCounts.of(counts), (Long) requireNonNull(group.getLast()));
        }
      }
    }
    return indexed.counts();
  }

  /** A score tells how many of the table's rows have each word. */
  private void requireAllRows(TextIndex index) {
    CatalogSnapshot catalog = scope.transaction().tableCatalog();
    TableName table =
        TableIndex.all(catalog).stream()
            .filter(each -> each.root(catalog).equals(Optional.of(index.root())))
            .findFirst()
            .orElseThrow(SearchScores::hiddenRows)
            .table(catalog);
    RelationEntry relation =
        scope
            .catalog()
            .relation(new QualifiedName(table.schema(), table.name()))
            .orElseThrow(SearchScores::hiddenRows);
    var whole = new RequiredPrivilege.OnRelation(relation, Privilege.SELECT);
    var columns = new ColumnPrivileges(scope, relation);
    try {
      scope.require(new RequiredPrivilege.OnSchema(relation.schema(), Privilege.USAGE));
      scope.require(columns.exist() ? whole.onColumn(columns.keys().get(index.position())) : whole);
    } catch (SqlException e) {
      throw e.state() == SqlState.INSUFFICIENT_PRIVILEGE ? hiddenRows() : e;
    }
  }

  private static SqlException hiddenRows() {
    return new SqlException(
        SqlState.FEATURE_NOT_SUPPORTED,
        "search_score needs the right to read every row of its table, since a score depends on them all: filter with search instead");
  }

  /** Gives each distinct {@link TextCounts} of a text in these files, and how many have it. */
  private static Query countsIn(List<String> files, ResolveScores.Search search) {
    ScanSource table = search.column().source();
    int position = search.column().position();
    var text = new Variable("text", table.columns().get(position).type());
    var file = new Variable("file", SqlType.TEXT);
    List<Term> among = new ArrayList<>(List.of(file));
    files.forEach(name -> among.add(new Term.Literal(SqlType.TEXT, name)));
    var rows =
        new Rel.Filter(
            new Rel.Scan(table, List.of(text, file), List.of(position, Scan.FILE_PATH)),
            new Term.Special(Expr.Form.IN, among, SqlType.BOOLEAN));
    Assignment counts =
        Assignment.of(
            "counts",
            new Term.Call(
                SearchFunctions.COUNTS,
                List.of(
                    new Term.Special(Expr.Form.CAST, List.of(text), SqlType.TEXT),
                    new Term.Literal(SqlType.TEXT, search.query()),
                    new Term.Literal(SqlType.TEXT, search.language())),
                SqlType.arrayOf(SqlType.BIGINT)));
    var texts = new Variable("texts", SqlType.BIGINT);
    var tally = new Rel.AggregateValue(texts, "count", List.of(), false, null, List.of());
    return new Query(
        new Rel.Aggregate(rows, List.of(counts), List.of(tally)),
        List.of(counts.variable(), texts));
  }
}
