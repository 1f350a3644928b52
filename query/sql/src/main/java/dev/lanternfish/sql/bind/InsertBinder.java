package dev.lanternfish.sql.bind;

import com.google.common.collect.Lists;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.sql.BoundStatement;
import dev.lanternfish.sql.statement.AccessStatement.Privilege;
import dev.lanternfish.sql.statement.ColumnDefinition;
import dev.lanternfish.sql.syntax.Change;
import dev.lanternfish.sql.syntax.Expression;
import dev.lanternfish.sql.syntax.QueryBody;
import dev.lanternfish.sql.syntax.QueryExpression;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** INSERT. */
final class InsertBinder {
  private InsertBinder() {}

  static BoundStatement bind(Change.Insert insert, Scope root) {
    Scope scope = CommonTable.define(insert.with(), root);
    Target target = Target.of(insert, scope.environment());
    target.check(Privilege.INSERT);
    QueryExpression source = insert.source();
    boolean bare = source.equals(QueryExpression.of(source.body()));
    Output input =
        bare && source.body() instanceof QueryBody.ValuesList values
            ? values(target, insert.columns(), values, scope)
            : QueryBinder.bind(source, scope);
    List<String> filled = insert.columns();
    List<String> fillable = Lists.transform(target.fillable(filled), ColumnDefinition::name);
    if (FileStars.fillsByName(source, input)) {
      input = FileStars.byName(input, fillable, target, scope.findings().load());
      filled = input.names();
    } else {
      FileStars.requirePlaces(input.fields(), fillable, "this INSERT");
    }
    target.checkWritten(Privilege.INSERT, target.inserted(filled, input.fields().size()));
    BoundStatement.Append append = append(target, filled, input);
    var checks = new PolicyChecks(target, append.query().outputs());
    checks.checkNew(
        Privilege.INSERT,
        Terms.TRUE,
        target.isUnderPolicies()
            && Returning.readsRow(insert, target, scope, UnaryOperator.identity()));
    Rel added = scope.findings().volatileReads().guardRows(input.rel(), input.query(), target);
    if (insert.returning().isEmpty()) {
      return append.over(checks.guardedRows(added));
    }
    Query rows = new Query(checks.over(added), checks.newRow());
    return ChangedRows.rewrite(
        insert,
        target,
        Returning.bind(insert, target, rows.rel(), rows.outputs(), scope, UnaryOperator.identity()),
        List.of(Terms.nullOf(SqlType.TEXT), Terms.nullOf(SqlType.BIGINT)),
        checks.guarding(Terms.FALSE),
        List.of(rows.outputs()));
  }

  static BoundStatement.Append append(Target target, List<String> columns, Output input) {
    List<Term> row = target.row(target.inserted(columns, input.fields().size()), input.values());
    return new BoundStatement.Append(target.table(), new Query(input.rel(), row));
  }

  /** Here each value takes its column's type, and need not agree with the other rows. */
  private static Output values(
      Target target, List<String> names, QueryBody.ValuesList values, Scope scope) {
    List<ColumnDefinition> columns = target.inserted(names, QueryBinder.width(values));
    List<Variable> variables =
        columns.stream().map(column -> new Variable(column.name(), column.type())).toList();
    List<List<Term>> rows = new ArrayList<>();
    for (List<Expression> row : values.rows()) {
      rows.add(
          IntStream.range(0, row.size())
              .mapToObj(i -> target.value(columns.get(i), row.get(i), scope))
              .toList());
    }
    return Output.of(new Rel.Rows(variables, rows), variables);
  }
}
