package dev.lanternfish.sql.parse;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.sql.Mention;
import dev.lanternfish.sql.syntax.Expression;
import dev.lanternfish.sql.syntax.FromItem;
import dev.lanternfish.sql.syntax.FromItem.Alias;
import dev.lanternfish.sql.syntax.QualifiedName;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Tables, subqueries, functions and joins. */
final class FromParser {
  private static final Set<String> JOIN_STARTS =
      Keywords.words("join inner left right full cross natural");

  private final Tokens tokens;
  private final ExpressionParser expressions;
  private final QueryParser queries;

  FromParser(Tokens tokens, ExpressionParser expressions, QueryParser queries) {
    this.tokens = tokens;
    this.expressions = expressions;
    this.queries = queries;
  }

  List<FromItem> items() {
    List<FromItem> items = tokens.list(this::item);
    tokens.checkChain(items.size());
    return items;
  }

  FromItem item() {
    return tokens.nested(this::joins);
  }

  private FromItem joins() {
    int start = tokens.peek().start();
    FromItem left = noted(start, primary());
    for (int length = 1; tokens.peek().isIn(JOIN_STARTS); length++) {
      tokens.checkChain(length);
      left = noted(start, join(left));
    }
    return left;
  }

  private FromItem noted(int start, FromItem item) {
    tokens.mentions().noteReferences(all -> all.add(item, start, tokens.offset()));
    return item;
  }

  private FromItem join(FromItem left) {
    if (tokens.accept("cross", "join")) {
      return new FromItem.Joined(
          JoinKind.INNER,
          left,
          noted(tokens.peek().start(), primary()),
          new FromItem.On(OperandParser.TRUE));
    }
    boolean natural = tokens.accept("natural");
    JoinKind kind = JoinKind.INNER;
    if (tokens.at("left") || tokens.at("right") || tokens.at("full")) {
      kind = JoinKind.valueOf(tokens.next().text().toUpperCase(Locale.ROOT));
    }
    tokens.accept(kind == JoinKind.INNER ? "inner" : "outer");
    tokens.expect("join");
    if (natural) {
      return new FromItem.Joined(
          kind, left, noted(tokens.peek().start(), primary()), new FromItem.Natural());
    }
    FromItem right = item();
    if (tokens.accept("using")) {
      List<String> columns = tokens.parenthesizedList(tokens::name);
      tokens.refuseAny(Set.of("as"), "USING ...");
      return new FromItem.Joined(kind, left, right, new FromItem.Using(columns));
    }
    tokens.expect("on");
    return new FromItem.Joined(kind, left, right, new FromItem.On(expressions.expression()));
  }

  private FromItem primary() {
    boolean lateral = tokens.accept("lateral");
    CallParser calls = expressions.operands().calls();
    if (queries.atParenthesizedQuery()) {
      return new FromItem.Derived(queries.parenthesizedQuery(), lateral, alias());
    }
    int start = tokens.peek().start();
    if (tokens.accept("rows", "from")) {
      return functions(start, tokens.parenthesizedList(calls::call));
    }
    if (calls.atCall()) {
      Expression.Call call = calls.call();
      return call.name().matches("jsonb?_to_record(set)?|ai_generate")
          ? records(call)
          : functions(start, List.of(call));
    }
    if (tokens.at("cast") || tokens.peek().isIn(OperandParser.VALUE_KEYWORDS)) {
      throw SqlException.unsupported("an expression other than a function call in FROM");
    }
    if (lateral) {
      throw tokens.syntaxError();
    }
    if (tokens.at("(")) {
      FromItem join = tokens.parenthesized(this::item);
      Alias alias = alias();
      tokens.mentions().noteAlias(alias, start);
      if (alias == null) {
        return join;
      }
      var aliased = new FromItem.AliasedJoin(join, alias);
      tokens.mentions().noteWildcards(all -> all.add(aliased, start, tokens.offset()));
      return aliased;
    }
    boolean only = tokens.accept("only");
    QualifiedName name = tokens.qualifiedName();
    tokens.accept("*");
    int end = tokens.offset();
    Expression asOf =
        tokens.accept("for", "system_time", "as", "of") ? expressions.expression() : null;
    FromItem.TableName table = new FromItem.TableName(name, asOf, alias(), only);
    int aliasEnd = tokens.offset();
    FromItem item = tokens.accept("tablesample") ? sample(table) : table;
    FromItem.Alias alias =
        Objects.requireNonNullElse(table.alias(), new FromItem.Alias(name.name(), List.of()));
    var mention =
        new Mention(
            Mention.Kind.FROM_ITEM, name, alias, start, end, aliasEnd, tokens.offset(), false);
    tokens.mentions().add(mention);
    tokens.mentions().noteWildcards(all -> all.noteTable(table, mention));
    tokens.mentions().noteAlias(table.alias(), start);
    return item;
  }

  private FromItem sample(FromItem.TableName table) {
    if (!tokens.acceptAny("bernoulli", "system")) {
      throw SqlException.unsupported("a sampling method other than BERNOULLI and SYSTEM");
    }
    Expression percent = tokens.parenthesized(expressions::expression);
    return new FromItem.Sample(
        table,
        percent,
        tokens.accept("repeatable") ? tokens.parenthesized(expressions::expression) : null);
  }

  private FromItem records(Expression.Call call) {
    tokens.accept("as");
    String name = tokens.atName() ? tokens.name() : call.name();
    if (!tokens.at("(")) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          call.name() + " needs a column definition list, as in AS x (name text, due date)");
    }
    return new FromItem.RecordTable(
        call,
        name,
        tokens.parenthesizedList(
            () -> new Column(tokens.name(), TypeParser.type(tokens).resolve())));
  }

  private FromItem functions(int start, List<Expression.Call> calls) {
    var table = new FromItem.FunctionTable(calls, tokens.accept("with", "ordinality"), alias());
    if (table.alias() == null && calls.size() == 1) {
      tokens.mentions().noteCalls(all -> all.addUnnamed(calls.getFirst(), start, tokens.offset()));
    }
    return table;
  }

  private @Nullable Alias alias() {
    if (!tokens.accept("as") && !tokens.atName()) {
      return null;
    }
    String name = tokens.name();
    if (tokens.at("(") && tokens.peek(1).isWordOrName() && tokens.peek(2).isWordOrName()) {
      throw SqlException.unsupported("a column definition list");
    }
    return new Alias(name, tokens.optionalNames());
  }
}
