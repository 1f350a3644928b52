package dev.lanternfish.sql.bind;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.type.CastContext;
import dev.lanternfish.expr.type.Casts;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.sql.StatementLimits;
import dev.lanternfish.sql.syntax.QueryBody;
import dev.lanternfish.sql.syntax.QueryExpression;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Whole queries, with their VALUES lists and set operations. */
final class QueryBinder {
  private QueryBinder() {}

  /** A query whose untyped columns are text. */
  static Output typed(QueryExpression query, Scope outer) {
    Output output = bind(query, outer);
    return output.withValues(output.values().stream().map(outer.typing()::typed).toList());
  }

  /** A query whose untyped columns are left for a set operation or an INSERT to decide. */
  static Output bind(QueryExpression query, Scope outer) {
    outer.findings().countSource();
    return outer.mayCorrelate(
        () -> outer.findings().nested(() -> body(query, CommonTable.define(query.with(), outer))));
  }

  private static Output body(QueryExpression query, Scope scope) {
    return switch (query.body()) {
      case QueryBody.Select select -> SelectBinder.bind(select, query, scope);
      case QueryBody.ValuesList values -> ordered(values(values, scope), query, scope);
      case QueryBody.SetOperation operation ->
          ordered(setOperation(operation, scope), query, scope);
      case QueryExpression inner -> ordered(bind(inner, scope), query, scope);
    };
  }

  private static Output ordered(Output output, QueryExpression query, Scope outer) {
    Scope scope = outer.inner(new Source(output.rel(), output.fields(), List.of()), Clause.VALUES);
    SelectList list = new SelectList(scope, output.fields());
    ResultBinder result = new ResultBinder(list, query, scope);
    if (query.body() instanceof QueryBody.SetOperation
        && list.values().size() > output.fields().size()) {
      throw SqlException.unsupported("ordering a set operation by anything but its result columns");
    }
    return result.finish(output.rel(), list.values());
  }

  private static Output values(QueryBody.ValuesList values, Scope outer) {
    Scope scope = outer.inner(Source.NONE, Clause.VALUES);
    List<List<Term>> rows =
        values.rows().stream().map(row -> row.stream().map(scope::bindResult).toList()).toList();
    List<Variable> variables = new ArrayList<>();
    for (int column = 0; column < width(values); column++) {
      int index = column;
      List<Term> given = rows.stream().map(row -> row.get(index)).toList();
      SqlType type = Casts.commonType("VALUES", Terms.types(given));
      variables.add(Variable.from("column" + (column + 1), type, given));
    }
    List<List<Term>> cast =
        rows.stream().map(row -> castAll(row, variables, scope.typing())).toList();
    return Output.of(new Rel.Rows(variables, cast), variables);
  }

  static int width(QueryBody.ValuesList values) {
    int width = values.rows().getFirst().size();
    if (values.rows().stream().anyMatch(row -> row.size() != width)) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "VALUES lists must all be the same length");
    }
    StatementLimits.check(width, StatementLimits.MAX_COLUMNS, "columns in a result");
    return width;
  }

  private static Output setOperation(QueryBody.SetOperation operation, Scope scope) {
    String construct = operation.kind().name().replace("_ALL", "");
    Typing typing = scope.typing();
    List<Output> branches = new ArrayList<>();
    List<Variable> variables = List.of();
    for (QueryBody operand : operation.operands()) {
      Output next = bind(QueryExpression.of(operand), scope);
      if (!branches.isEmpty()) {
        FileStars.requirePlaces(branches.getFirst().fields(), next.names(), construct);
        FileStars.requirePlaces(next.fields(), branches.getFirst().names(), construct);
        List<Variable> wider =
            commonColumns(construct, branches.getLast(), branches.getFirst().names(), next);
        if (branches.size() > 1 && !Terms.types(wider).equals(Terms.types(variables))) {
          // Duplicates so far are judged in the types so far.
          branches =
              new ArrayList<>(List.of(combine(operation.kind(), branches, variables, typing)));
        }
        variables = wider;
        branches.set(branches.size() - 1, castColumns(branches.getLast(), variables, typing));
        next = castColumns(next, variables, typing);
      }
      branches.add(next);
    }
    return combine(operation.kind(), branches, variables, typing)
        .placedAs(branches.getFirst().fields());
  }

  static List<Variable> commonColumns(
      String construct, Output left, List<String> names, Output right) {
    if (left.fields().size() != right.fields().size()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          "each " + construct + " query must have the same number of columns");
    }
    List<Variable> variables = new ArrayList<>();
    for (int i = 0; i < names.size(); i++) {
      List<Term> pair = List.of(left.fields().get(i).value(), right.fields().get(i).value());
      variables.add(Variable.from(names.get(i), Typing.commonType(construct, pair), pair));
    }
    return variables;
  }

  static Output combine(
      Rel.SetKind kind, List<Output> branches, List<Variable> variables, Typing typing) {
    if (kind != Rel.SetKind.UNION_ALL) {
      variables.forEach(typing::key);
    }
    return Output.of(
        new Rel.SetOperation(kind, branches.stream().map(Output::query).toList(), variables),
        variables);
  }

  static Output castColumns(Output output, List<Variable> variables, Typing typing) {
    return output.withValues(castAll(output.values(), variables, typing));
  }

  private static List<Term> castAll(List<Term> row, List<Variable> variables, Typing typing) {
    return IntStream.range(0, row.size())
        .mapToObj(i -> typing.cast(row.get(i), variables.get(i).type(), CastContext.IMPLICIT))
        .toList();
  }
}
