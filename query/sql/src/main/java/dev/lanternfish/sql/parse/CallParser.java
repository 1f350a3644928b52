package dev.lanternfish.sql.parse;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.sql.parse.ExpressionParser.Precedence;
import dev.lanternfish.sql.syntax.Expression;
import dev.lanternfish.sql.syntax.Expression.Aggregation;
import dev.lanternfish.sql.syntax.Expression.Call;
import dev.lanternfish.sql.syntax.QualifiedName;
import dev.lanternfish.sql.syntax.SortItem;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Function calls, including those that SQL writes with keywords between the arguments. */
final class CallParser {
  private final Tokens tokens;
  private final ExpressionParser expressions;
  private final WindowParser windows;

  CallParser(Tokens tokens, ExpressionParser expressions) {
    this.tokens = tokens;
    this.expressions = expressions;
    this.windows = new WindowParser(tokens, expressions);
  }

  boolean atCall() {
    boolean qualified = tokens.peek(1).is(".") && tokens.peek(2).isWordOrName();
    return tokens.peek().isWordOrName()
        && !tokens.peek().isIn(Keywords.RESERVED)
        && tokens.peek(qualified ? 3 : 1).is("(");
  }

  Call call() {
    Token first = tokens.next();
    QualifiedName name =
        tokens.accept(".")
            ? new QualifiedName(first.text(), tokens.label())
            : new QualifiedName(null, first.text());
    var place =
        new CallPlaces.Place(
            name, new CallPlaces.Span(first.start(), tokens.offset()), new ArrayList<>());
    tokens.expect("(");
    Call call =
        switch (first.type() == Token.Type.WORD ? first.text() : "") {
          case "extract" -> extract();
          case "position" -> position();
          case "substring" -> substring();
          case "overlay" -> overlay();
          case "trim" -> trim();
          case "normalize" -> normalize();
          case "json_array", "json_arrayagg", "json_objectagg" ->
              throw SqlException.unsupported("function " + first.text());
          default -> plain(name, place.arguments());
        };
    tokens.mentions().noteCalls(calls -> calls.add(place));
    tokens.expect(")");
    return withClauses(call);
  }

  private Call plain(QualifiedName name, List<CallPlaces.Span> spans) {
    if (tokens.accept("*")) {
      return new Call(
          name, List.of(new Expression.Star(List.of())), Map.of(), Aggregation.NONE, null);
    }
    if (tokens.at(")")) {
      return new Call(name, List.of(), Map.of(), Aggregation.NONE, null);
    }
    boolean distinct = !tokens.accept("all") && tokens.accept("distinct");
    List<Expression> arguments = new ArrayList<>();
    Map<String, Expression> named = new LinkedHashMap<>();
    do {
      spans.add(argument(arguments, named));
    } while (tokens.accept(","));
    if (name.name().equals("json_object") && (tokens.at(":") || tokens.at("value"))) {
      throw SqlException.unsupported("json_object with keys and values");
    }
    Aggregation aggregation = new Aggregation(distinct, expressions.optionalOrderBy(), false, null);
    return new Call(name, arguments, named, aggregation, null);
  }

  /** Returns where its value stands. */
  private CallPlaces.Span argument(List<Expression> arguments, Map<String, Expression> named) {
    boolean variadic = tokens.accept("variadic");
    int start = tokens.peek().start();
    if (variadic) {
      named.put(Call.VARIADIC, expressions.expression());
      if (tokens.at(",")) {
        throw tokens.syntaxError();
      }
    } else if (tokens.peek(1).is("=>") || tokens.peek(1).is(":=")) {
      String name = tokens.label();
      tokens.next();
      start = tokens.peek().start();
      if (named.put(name, expressions.expression()) != null) {
        throw new SqlException(
            SqlState.SYNTAX_ERROR, "argument name \"" + name + "\" used more than once");
      }
    } else if (named.isEmpty()) {
      arguments.add(expressions.expression());
    } else {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "positional argument cannot follow named argument");
    }
    return new CallPlaces.Span(start, tokens.offset());
  }

  /** WITHIN GROUP, FILTER and OVER. */
  private Call withClauses(Call call) {
    List<SortItem> orderBy = call.aggregation().orderBy();
    boolean withinGroup = tokens.accept("within", "group");
    if (withinGroup) {
      if (!call.aggregation().equals(Aggregation.NONE)) {
        throw new SqlException(
            SqlState.SYNTAX_ERROR, "cannot use DISTINCT or ORDER BY with WITHIN GROUP");
      }
      tokens.expect("(", "order", "by");
      orderBy = tokens.list(expressions::sortItem);
      tokens.expect(")");
    }
    Expression filter = null;
    if (tokens.accept("filter", "(")) {
      tokens.expect("where");
      filter = expressions.expression();
      tokens.expect(")");
    }
    return new Call(
        call.function(),
        call.arguments(),
        call.named(),
        new Aggregation(call.aggregation().distinct(), orderBy, withinGroup, filter),
        tokens.accept("over") ? windows.over() : null);
  }

  private Call extract() {
    String field = tokens.at(Token.Type.STRING) ? tokens.string() : tokens.name();
    tokens.expect("from");
    return Call.of(
        "extract", List.of(new Expression.UntypedLiteral(field), expressions.expression()));
  }

  private Call position() {
    Expression sought = expressions.tighterThan(Precedence.PATTERN);
    tokens.expect("in");
    return Call.of("position", List.of(expressions.tighterThan(Precedence.PATTERN), sought));
  }

  private Call substring() {
    List<Expression> arguments = new ArrayList<>(expressions.expressions());
    if (tokens.accept("for")) {
      Expression length = expressions.expression();
      arguments.add(
          tokens.accept("from") ? expressions.expression() : new Expression.NumberLiteral("1"));
      arguments.add(length);
    } else {
      addKeywordArguments(arguments, "from", "for");
    }
    return Call.of("substring", arguments);
  }

  private Call overlay() {
    List<Expression> arguments = new ArrayList<>(expressions.expressions());
    addKeywordArguments(arguments, "placing", "from", "for");
    return Call.of("overlay", arguments);
  }

  private void addKeywordArguments(List<Expression> arguments, String... keywords) {
    for (int i = 0; i < keywords.length && tokens.accept(keywords[i]); i++) {
      arguments.add(expressions.expression());
    }
  }

  private Call normalize() {
    Expression text = expressions.expression();
    return Call.of(
        "normalize",
        List.of(text, new Expression.UntypedLiteral(tokens.accept(",") ? tokens.label() : "NFC")));
  }

  private Call trim() {
    String function = "btrim";
    if (!tokens.accept("both")) {
      function =
          tokens.accept("leading") ? "ltrim" : tokens.accept("trailing") ? "rtrim" : function;
    }
    List<Expression> before = tokens.at("from") ? List.of() : expressions.expressions();
    List<Expression> after = tokens.accept("from") ? expressions.expressions() : List.of();
    return Call.of(function, Stream.concat(after.stream(), before.stream()).toList());
  }
}
