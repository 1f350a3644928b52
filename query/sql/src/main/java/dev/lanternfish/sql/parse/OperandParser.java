package dev.lanternfish.sql.parse;

import com.google.common.primitives.Ints;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.sql.StatementLimits;
import dev.lanternfish.sql.syntax.Expression;
import dev.lanternfish.sql.syntax.TypeName;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What operators apply to: literals, names, calls and bracketed forms, with casts and subscripts.
 */
final class OperandParser {
  static final Expression NULL = new Expression.UntypedLiteral(null);
  static final Expression TRUE = new Expression.BooleanLiteral(true);

  static final Set<String> VALUE_KEYWORDS =
      Keywords.words(
          """
          current_date current_time current_timestamp localtime localtimestamp current_user
          current_role session_user user current_schema current_catalog
          """);

  /** The keywords that may be followed by a precision. */
  private static final Map<String, String> CLOCK_TYPES =
      Map.of(
          "current_timestamp",
          "timestamptz",
          "localtimestamp",
          "timestamp",
          "localtime",
          "time",
          "current_time",
          "timetz");

  private final Tokens tokens;
  private final ExpressionParser expressions;
  private final QueryParser queries;
  private final CallParser calls;

  OperandParser(Tokens tokens, ExpressionParser expressions, QueryParser queries) {
    this.tokens = tokens;
    this.expressions = expressions;
    this.queries = queries;
    this.calls = new CallParser(tokens, expressions);
  }

  CallParser calls() {
    return calls;
  }

  Expression operand() {
    Expression operand = primary();
    for (int length = 1; ; length++) {
      if (tokens.accept("::")) {
        operand = new Expression.Cast(operand, TypeParser.type(tokens));
      } else if (tokens.accept("[")) {
        operand = subscript(operand);
      } else if (tokens.accept(".")) {
        operand = new Expression.FieldOf(operand, tokens.accept("*") ? "*" : tokens.label());
        queries.noteIfWildcard(operand, tokens.offset());
      } else {
        return operand;
      }
      tokens.checkChain(length);
    }
  }

  private Expression subscript(Expression array) {
    Expression low = tokens.at(":") ? null : expressions.expression();
    if (low != null && tokens.accept("]")) {
      return new Expression.Subscript(array, low);
    }
    tokens.expect(":");
    Expression high = tokens.at("]") ? null : expressions.expression();
    tokens.expect("]");
    return new Expression.ArraySlice(array, low, high);
  }

  private Expression primary() {
    return switch (tokens.peek().type()) {
      case NUMBER -> new Expression.NumberLiteral(tokens.next().text());
      case STRING -> string(tokens.peek(), tokens.string());
      case PARAMETER -> parameter(tokens.next().text());
      case WORD, QUOTED_NAME -> word();
      default -> parenthesized();
    };
  }

  private static Expression string(Token token, String text) {
    return new Expression.UntypedLiteral(text, token.start(), token.end());
  }

  private static Expression parameter(String text) {
    Integer number = Ints.tryParse(text.substring(1));
    if (number == null || number < 1 || number > StatementLimits.MAX_PARAMETERS) {
      throw new SqlException(SqlState.UNDEFINED_PARAMETER, "there is no parameter " + text);
    }
    return new Expression.Parameter(number);
  }

  private Expression parenthesized() {
    if (queries.atParenthesizedQuery()) {
      return new Expression.ScalarQuery(queries.parenthesizedQuery());
    }
    List<Expression> fields = tokens.parenthesized(expressions::expressions);
    return fields.size() == 1 ? fields.getFirst() : row(fields);
  }

  private Expression row(List<Expression> fields) {
    fields.forEach(field -> queries.noteIfWildcard(field, tokens.offset()));
    return new Expression.Row(fields);
  }

  private Expression word() {
    if (tokens.accept("null")) {
      return NULL;
    }
    if (tokens.at("true") || tokens.at("false")) {
      return new Expression.BooleanLiteral(tokens.next().is("true"));
    }
    if (tokens.accept("default")) {
      return new Expression.Default();
    }
    if (tokens.accept("case")) {
      return caseExpression();
    }
    if (tokens.accept("cast")) {
      return tokens.parenthesized(this::cast);
    }
    if (tokens.accept("array")) {
      return tokens.at("(") ? new Expression.ArrayQuery(queries.parenthesizedQuery()) : array();
    }
    if (tokens.at("exists", "(") && tokens.accept("exists")) {
      return new Expression.Exists(queries.parenthesizedQuery());
    }
    if (tokens.at("row", "(") && tokens.accept("row")) {
      return row(tokens.parenthesized(expressions::expressions));
    }
    if (TypeParser.atTypedLiteral(tokens)) {
      return typedLiteral();
    }
    if (calls.atCall()) {
      return calls.call();
    }
    if (tokens.peek().isIn(VALUE_KEYWORDS)) {
      String keyword = tokens.next().text();
      Expression value = Expression.Call.of(keyword, List.of());
      String type = CLOCK_TYPES.get(keyword);
      return type != null && tokens.at("(")
          ? new Expression.Cast(
              value, new TypeName(type, List.of(tokens.parenthesized(tokens::integer)), false))
          : value;
    }
    return columnName();
  }

  private Expression columnName() {
    int start = tokens.peek().start();
    List<String> parts = new ArrayList<>(List.of(tokens.name()));
    int tableEnd = tokens.offset();
    while (tokens.at(".")) {
      tableEnd = tokens.offset();
      tokens.expect(".");
      if (tokens.accept("*")) {
        noteTable(parts, false, start, tableEnd);
        return new Expression.Star(parts);
      }
      parts.add(tokens.label());
    }
    noteTable(parts.subList(0, Math.max(1, parts.size() - 1)), parts.size() == 1, start, tableEnd);
    return new Expression.ColumnName(parts);
  }

  private void noteTable(List<String> name, boolean bare, int start, int end) {
    String schema = name.size() > 1 ? name.get(name.size() - 2) : null;
    tokens
        .mentions()
        .noteReferences(
            all ->
                all.add(new TableReferences.Reference(schema, name.getLast(), bare, start, end)));
  }

  private Expression cast() {
    Expression operand = expressions.expression();
    tokens.expect("as");
    return new Expression.Cast(operand, TypeParser.type(tokens));
  }

  private Expression typedLiteral() {
    TypeName type = TypeParser.type(tokens);
    Token token = tokens.peek();
    String text = tokens.string();
    if (type.name().equals("interval") && tokens.peek().isIn(TypeParser.INTERVAL_FIELDS)) {
      String field = tokens.next().text();
      // Anything but a count of the field would have to be cut to that field's precision.
      if (tokens.at("to")
          || !text.matches(field.equals("second") ? "[-+\\d. ]+" : " *[-+]?\\d+ *")) {
        throw SqlException.unsupported("an interval's field after anything but a whole number");
      }
      if (field.equals("second") && tokens.at("(")) {
        type = new TypeName(type.name(), List.of(tokens.parenthesized(tokens::integer)), false);
      }
      text += " " + field;
    }
    if (type.name().matches("char|character") && type.modifiers().isEmpty()) {
      type = TypeName.of("bpchar");
    }
    return new Expression.Cast(string(token, text), type);
  }

  private Expression array() {
    tokens.expect("[");
    if (tokens.at("[")) {
      throw SqlException.unsupported("an array of more than one dimension");
    }
    List<Expression> elements = tokens.at("]") ? List.of() : expressions.expressions();
    tokens.expect("]");
    return new Expression.ArrayOf(elements);
  }

  private Expression caseExpression() {
    Expression operand = tokens.at("when") ? null : expressions.expression();
    List<Expression.When> branches = new ArrayList<>();
    do {
      tokens.expect("when");
      Expression condition = expressions.expression();
      tokens.expect("then");
      branches.add(new Expression.When(condition, expressions.expression()));
    } while (tokens.at("when"));
    Expression otherwise = tokens.accept("else") ? expressions.expression() : NULL;
    tokens.expect("end");
    return new Expression.Case(operand, branches, otherwise);
  }
}
