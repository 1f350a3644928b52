package dev.lanternfish.sql.parse;

import com.google.common.collect.Sets;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.plan.logical.Rel.SetKind;
import dev.lanternfish.sql.Mention;
import dev.lanternfish.sql.syntax.Expression;
import dev.lanternfish.sql.syntax.GroupBy;
import dev.lanternfish.sql.syntax.QualifiedName;
import dev.lanternfish.sql.syntax.QueryBody;
import dev.lanternfish.sql.syntax.QueryBody.SelectItem;
import dev.lanternfish.sql.syntax.QueryExpression;
import dev.lanternfish.sql.syntax.QueryExpression.Limits;
import dev.lanternfish.sql.syntax.SortItem;
import dev.lanternfish.sql.syntax.With;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** SELECT, VALUES, set operations, WITH, ORDER BY and limits. */
final class QueryParser {
  private static final Set<String> AFTER_QUERY =
      Keywords.words(") union intersect except order limit offset fetch for");
  private static final Set<String> AFTER_SELECT_LIST =
      Sets.union(AFTER_QUERY, Keywords.words("from where group having window into"));
  static final Set<String> CHANGES = Keywords.words("insert update delete merge");

  private final Tokens tokens;
  private final ExpressionParser expressions;
  private final FromParser from;

  /** The table of SELECT INTO. */
  record Into(QualifiedName name, boolean temporary) {}

  /** Set only while the next SELECT is the first of its statement. */
  private @Nullable Consumer<Into> onInto;

  QueryParser(Tokens tokens) {
    this.tokens = tokens;
    this.expressions = new ExpressionParser(tokens, this);
    this.from = new FromParser(tokens, expressions, this);
  }

  ExpressionParser expressions() {
    return expressions;
  }

  FromParser from() {
    return from;
  }

  boolean atQuery() {
    return tokens.at("(") || startsQuery(0);
  }

  /**
   * Tells {@code ((SELECT 1) UNION ...)} from {@code ((SELECT 1) + 1)} by what follows the inner
   * parentheses, so nothing is ever parsed twice.
   */
  boolean atParenthesizedQuery() {
    return tokens.at("(") && startsQuery(1);
  }

  private boolean startsQuery(int ahead) {
    Token token = tokens.peek(ahead);
    if (token.is("(")) {
      return tokens.peek(tokens.afterParentheses(ahead)).isIn(AFTER_QUERY)
          && startsQuery(ahead + 1);
    }
    return token.is("select")
        || token.is("with")
        || token.is("table")
        || (token.is("values") && tokens.peek(ahead + 1).is("("));
  }

  QueryExpression parenthesizedQuery() {
    return tokens.parenthesized(this::query);
  }

  QueryExpression query() {
    int start = tokens.peek().start();
    return tokens.nested(
        () -> {
          With with = with();
          QueryExpression query = queryAfter(with);
          tokens.mentions().endQuery(with, start);
          tokens.mentions().noteReferences(all -> all.endQuery(query, tokens.offset()));
          return query;
        });
  }

  With with() {
    return tokens.accept("with")
        ? new With(tokens.accept("recursive"), tokens.list(this::withItem))
        : With.NONE;
  }

  /** A whole statement's query, whose first SELECT may have an INTO. */
  QueryExpression statementAfter(With with, Consumer<Into> into) {
    onInto = tokens.at("select") ? into : null;
    return queryAfter(with);
  }

  private QueryExpression queryAfter(With with) {
    QueryBody body = setOperations(this::intersection, "union", "except");
    List<SortItem> orderBy = expressions.optionalOrderBy();
    Limits limits = limits();
    if (tokens.at("for")) {
      throw SqlException.unsupported("locking rows with FOR UPDATE or FOR SHARE");
    }
    if (!(body instanceof QueryExpression inner)) {
      return new QueryExpression(with, body, orderBy, limits);
    }
    // Clauses after parentheses belong to the query inside them.
    return new QueryExpression(
        either(inner.with(), with, With.NONE, "WITH"),
        inner.body(),
        either(inner.orderBy(), orderBy, List.of(), "ORDER BY"),
        new Limits(
            either(inner.limits().offset(), limits.offset(), "OFFSET"),
            either(inner.limits().count(), limits.count(), "LIMIT"),
            inner.limits().withTies() || limits.withTies()));
  }

  private static <T> T either(T inner, T outer, T absent, String clause) {
    if (!inner.equals(absent) && !outer.equals(absent)) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "multiple " + clause + " clauses not allowed");
    }
    return inner.equals(absent) ? outer : inner;
  }

  private static @Nullable Expression either(
      @Nullable Expression inner, @Nullable Expression outer, String clause) {
    return either(
            Optional.ofNullable(inner),
            Optional.ofNullable(outer),
            Optional.<Expression>empty(),
            clause)
        .orElse(null);
  }

  private With.Item withItem() {
    String name = tokens.name();
    List<String> columns = tokens.optionalNames();
    tokens.expect("as");
    if (!tokens.accept("not", "materialized")) {
      tokens.accept("materialized");
    }
    if (tokens.peek(1).isIn(CHANGES)) {
      throw SqlException.unsupported("a statement that changes data inside WITH");
    }
    With.Item item = new With.Item(name, columns, parenthesizedQuery());
    tokens.mentions().endWithQuery(tokens.offset());
    tokens.refuseAny(Set.of("search", "cycle"), "WITH ...");
    return item;
  }

  private QueryBody intersection() {
    return setOperations(this::primary, "intersect");
  }

  /** A run of one operator becomes one node, so a long UNION ALL is not a deep tree. */
  private QueryBody setOperations(Supplier<QueryBody> operand, String... operators) {
    List<QueryBody> operands = new ArrayList<>(List.of(operand.get()));
    SetKind current = null;
    for (int runs = 0; tokens.peek().isIn(Set.of(operators)); ) {
      String operator = tokens.next().text().toUpperCase(Locale.ROOT);
      boolean all = !tokens.accept("distinct") && tokens.accept("all");
      SetKind kind = SetKind.valueOf(all ? operator + "_ALL" : operator);
      if (current != null && (kind != current || !operator.equals("UNION"))) {
        tokens.checkChain(++runs);
        operands = new ArrayList<>(List.of(new QueryBody.SetOperation(current, operands)));
      }
      current = kind;
      operands.add(operand.get());
    }
    return current == null ? operands.getFirst() : new QueryBody.SetOperation(current, operands);
  }

  private QueryBody primary() {
    if (tokens.at("(")) {
      return parenthesizedQuery();
    }
    if (tokens.accept("values")) {
      return new QueryBody.ValuesList(
          tokens.list(() -> tokens.parenthesized(expressions::expressions)));
    }
    if (tokens.at("table")) {
      int start = tokens.next().start();
      QualifiedName name = tokens.qualifiedName();
      tokens.mentions().add(new Mention(Mention.Kind.TABLE_QUERY, name, start, tokens.offset()));
      return QueryBody.Select.all(name);
    }
    tokens.expect("select");
    int from = tokens.offset();
    QueryBody.Select select = select();
    tokens.mentions().noteReferences(all -> all.endSelect(select, from, tokens.offset()));
    tokens.mentions().noteWildcards(all -> all.endSelect(select));
    return select;
  }

  private QueryBody.Select select() {
    Consumer<Into> into = onInto;
    onInto = null;
    boolean distinct = !tokens.accept("all") && tokens.accept("distinct");
    List<Expression> distinctOn =
        distinct && tokens.accept("on")
            ? tokens.parenthesized(expressions::expressions)
            : List.of();
    boolean empty = !distinct && (tokens.atStatementEnd() || tokens.peek().isIn(AFTER_SELECT_LIST));
    List<SelectItem> items = empty ? List.of() : tokens.list(this::selectItem);
    if (into != null && tokens.accept("into")) {
      into.accept(into());
    }
    return new QueryBody.Select(
        distinct,
        distinctOn,
        items,
        tokens.accept("from") ? from.items() : List.of(),
        tokens.accept("where") ? expressions.expression() : null,
        tokens.accept("group", "by") ? new GroupByParser(tokens, this).groupBy() : GroupBy.NONE,
        tokens.accept("having") ? expressions.expression() : null,
        tokens.accept("window") ? new WindowParser(tokens, expressions).definitions() : Map.of());
  }

  private Into into() {
    tokens.refuse("unlogged");
    // TEMP with no name after it is itself the name.
    boolean named = tokens.peek(1).isWordOrName() && !tokens.peek(1).isIn(AFTER_SELECT_LIST);
    boolean temporary = named && tokens.acceptAny("temp", "temporary");
    tokens.accept("table");
    return new Into(tokens.qualifiedName(), temporary);
  }

  SelectItem selectItem() {
    int start = tokens.peek().start();
    if (tokens.accept("*")) {
      return new SelectItem(noteIfWildcard(new Expression.Star(List.of()), start), null);
    }
    Expression value = noteIfWildcard(expressions.expression(), start);
    boolean labelled =
        tokens.accept("as")
            || (tokens.peek().isWordOrName() && !tokens.peek().isIn(Keywords.NEED_AS));
    if (!labelled) {
      tokens.mentions().noteCalls(calls -> calls.addUnnamed(value, start, tokens.offset()));
    }
    return new SelectItem(value, labelled ? tokens.label() : null);
  }

  /** For a select item, a member of a row or a row's field, which has just been read. */
  Expression noteIfWildcard(Expression value, int start) {
    if (value instanceof Expression.Star || value instanceof Expression.FieldOf) {
      tokens.mentions().noteWildcards(all -> all.add(value, start, tokens.offset()));
    }
    return value;
  }

  private Limits limits() {
    Expression offset = offset();
    Expression count = null;
    boolean withTies = false;
    if (tokens.accept("limit")) {
      count = tokens.accept("all") ? OperandParser.NULL : expressions.expression();
    } else if (tokens.accept("fetch", "first") || tokens.accept("fetch", "next")) {
      boolean implied = tokens.at("row") || tokens.at("rows");
      count = implied ? new Expression.NumberLiteral("1") : expressions.expression();
      if (!tokens.acceptAny("row", "rows")) {
        throw tokens.syntaxError();
      }
      withTies = tokens.accept("with", "ties");
      if (!withTies) {
        tokens.expect("only");
      }
    }
    return new Limits(offset == null ? offset() : offset, count, withTies);
  }

  private @Nullable Expression offset() {
    if (!tokens.accept("offset")) {
      return null;
    }
    Expression offset = expressions.expression();
    tokens.acceptAny("row", "rows");
    return offset;
  }
}
