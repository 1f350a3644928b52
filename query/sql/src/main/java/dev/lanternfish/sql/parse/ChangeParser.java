package dev.lanternfish.sql.parse;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.sql.syntax.Change;
import dev.lanternfish.sql.syntax.Change.MergeAction;
import dev.lanternfish.sql.syntax.Change.MergeClause;
import dev.lanternfish.sql.syntax.Change.SetClause;
import dev.lanternfish.sql.syntax.Expression;
import dev.lanternfish.sql.syntax.FromItem;
import dev.lanternfish.sql.syntax.QualifiedName;
import dev.lanternfish.sql.syntax.QueryBody;
import dev.lanternfish.sql.syntax.QueryExpression;
import dev.lanternfish.sql.syntax.With;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** INSERT, UPDATE, DELETE and MERGE, each after its first word. */
final class ChangeParser {
  private final Tokens tokens;
  private final QueryParser queries;
  private final ExpressionParser expressions;

  ChangeParser(Tokens tokens, QueryParser queries) {
    this.tokens = tokens;
    this.queries = queries;
    this.expressions = queries.expressions();
  }

  Change.Insert insert(With with) {
    tokens.expect("into");
    FromItem.TableName target = target(false);
    List<String> columns = queries.atParenthesizedQuery() ? List.of() : tokens.optionalNames();
    tokens.refuse("overriding");
    QueryExpression source =
        columns.isEmpty() && tokens.accept("default", "values")
            ? QueryExpression.of(new QueryBody.ValuesList(List.of(List.of())))
            : queries.query();
    tokens.refuse("on", "conflict");
    return new Change.Insert(with, target, columns, source, returning());
  }

  Change.Update update(With with) {
    return new Change.Update(
        with, target(true), assignments(), tables("from"), where(), returning());
  }

  Change.Delete delete(With with) {
    tokens.expect("from");
    return new Change.Delete(with, target(true), tables("using"), where(), returning());
  }

  Change.Merge merge(With with) {
    tokens.expect("into");
    FromItem.TableName target = target(true);
    tokens.expect("using");
    FromItem source = queries.from().item();
    tokens.expect("on");
    Expression on = expressions.expression();
    List<MergeClause> matched = new ArrayList<>();
    List<MergeClause> notMatched = new ArrayList<>();
    List<MergeClause> notMatchedBySource = new ArrayList<>();
    do {
      tokens.expect("when");
      boolean isMatched = !tokens.accept("not");
      tokens.expect("matched");
      boolean bySource =
          !isMatched && !tokens.accept("by", "target") && tokens.accept("by", "source");
      List<MergeClause> clauses = isMatched ? matched : bySource ? notMatchedBySource : notMatched;
      if (!clauses.isEmpty() && clauses.getLast().condition() == OperandParser.TRUE) {
        throw new SqlException(
            SqlState.SYNTAX_ERROR,
            "unreachable WHEN clause specified after unconditional WHEN clause");
      }
      Expression condition = tokens.accept("and") ? expressions.expression() : OperandParser.TRUE;
      tokens.expect("then");
      clauses.add(new MergeClause(condition, action(isMatched || bySource)));
    } while (tokens.at("when"));
    return new Change.Merge(
        with, target, source, on, matched, notMatched, notMatchedBySource, returning());
  }

  private MergeAction action(boolean hasTargetRow) {
    if (tokens.accept("do", "nothing")) {
      return new Change.DoNothing();
    }
    if (hasTargetRow) {
      if (tokens.accept("delete")) {
        return new Change.DeleteRow();
      }
      tokens.expect("update");
      return new Change.UpdateRow(assignments());
    }
    tokens.expect("insert");
    if (tokens.accept("default", "values")) {
      return new Change.InsertRow(List.of(), List.of());
    }
    List<String> columns = tokens.optionalNames();
    tokens.refuse("overriding");
    tokens.expect("values");
    return new Change.InsertRow(columns, tokens.parenthesized(expressions::expressions));
  }

  private FromItem.TableName target(boolean bareAlias) {
    tokens.accept("only");
    QualifiedName name = tokens.qualifiedName();
    boolean aliased = tokens.accept("as") || (bareAlias && tokens.atName() && !tokens.at("set"));
    return new FromItem.TableName(
        name, aliased ? new FromItem.Alias(tokens.name(), List.of()) : null);
  }

  private List<SetClause> assignments() {
    tokens.expect("set");
    return tokens.list(this::assignment).stream().flatMap(List::stream).toList();
  }

  private List<SetClause> assignment() {
    if (!tokens.at("(")) {
      String column = tokens.name();
      if (tokens.at("[")) {
        throw SqlException.unsupported("assigning to part of a column");
      }
      if (tokens.at(".")) {
        throw new SqlException(
            SqlState.UNDEFINED_COLUMN,
            "a column after SET cannot be qualified by \"" + column + "\"");
      }
      tokens.expect("=");
      return List.of(new SetClause(column, expressions.expression()));
    }
    List<String> columns = tokens.optionalNames();
    tokens.expect("=");
    Expression source = expressions.expression();
    if (source instanceof Expression.ScalarQuery(QueryExpression query)) {
      return IntStream.range(0, columns.size())
          .mapToObj(
              i ->
                  new SetClause(
                      columns.get(i), new Expression.QueryColumn(query, i, columns.size())))
          .toList();
    }
    if (!(source instanceof Expression.Row(List<Expression> values))) {
      throw SqlException.unsupported(
          "assigning several columns from anything but a row or a subquery");
    }
    if (values.stream().anyMatch(Expression.Star.class::isInstance)) {
      throw SqlException.unsupported("assigning several columns from a row with *");
    }
    if (values.size() != columns.size()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "number of columns does not match number of values");
    }
    return IntStream.range(0, columns.size())
        .mapToObj(i -> new SetClause(columns.get(i), values.get(i)))
        .toList();
  }

  private List<FromItem> tables(String keyword) {
    return tokens.accept(keyword) ? queries.from().items() : List.of();
  }

  private Expression where() {
    tokens.refuse("where", "current", "of");
    return tokens.accept("where") ? expressions.expression() : OperandParser.TRUE;
  }

  private List<QueryBody.SelectItem> returning() {
    return tokens.accept("returning") ? tokens.list(queries::selectItem) : List.of();
  }
}
