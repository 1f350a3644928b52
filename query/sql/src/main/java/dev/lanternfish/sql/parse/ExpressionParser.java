package dev.lanternfish.sql.parse;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.sql.parse.Token.Type;
import dev.lanternfish.sql.syntax.Expression;
import dev.lanternfish.sql.syntax.SortItem;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Operators, by precedence climbing over PostgreSQL's precedence table. */
final class ExpressionParser {
  /** From the loosest to the tightest. */
  enum Precedence {
    NONE,
    OR,
    AND,
    NOT,
    IS,
    COMPARISON,
    /** BETWEEN, IN, LIKE and SIMILAR TO. */
    PATTERN,
    OTHER_OPERATOR,
    ADDITION,
    MULTIPLICATION,
    POWER,
    AT_TIME_ZONE,
    COLLATE,
    SIGN,
    OVERLAPS
  }

  private static final Set<String> PATTERN_WORDS = Keywords.words("between in like ilike similar");
  private static final Set<String> QUANTIFIERS = Keywords.words("any some all");

  private final Tokens tokens;
  private final QueryParser queries;
  private final OperandParser operands;

  ExpressionParser(Tokens tokens, QueryParser queries) {
    this.tokens = tokens;
    this.queries = queries;
    this.operands = new OperandParser(tokens, this, queries);
  }

  Expression expression() {
    return tighterThan(Precedence.NONE);
  }

  List<Expression> expressions() {
    return tokens.list(this::expression);
  }

  OperandParser operands() {
    return operands;
  }

  /** An expression that ends before the first operator at or below that precedence. */
  Expression tighterThan(Precedence floor) {
    return tokens.nested(() -> climb(floor));
  }

  SortItem sortItem() {
    Expression value = expression();
    tokens.refuse("using");
    boolean descending = !tokens.accept("asc") && tokens.accept("desc");
    boolean nullsFirst =
        !tokens.accept("nulls", "last") && (tokens.accept("nulls", "first") || descending);
    return new SortItem(value, descending, nullsFirst);
  }

  List<SortItem> optionalOrderBy() {
    return tokens.accept("order", "by") ? tokens.list(this::sortItem) : List.of();
  }

  private Expression climb(Precedence floor) {
    Expression left = prefix();
    int length = 0;
    for (Precedence next = upcoming(); next.compareTo(floor) > 0; next = upcoming()) {
      tokens.checkChain(++length);
      left = extend(left, next);
      if (next == Precedence.COMPARISON && upcoming() == next && left instanceof Expression.Infix) {
        throw tokens.syntaxError();
      }
    }
    return left;
  }

  private Expression prefix() {
    if (tokens.accept("not")) {
      return new Expression.Not(tighterThan(Precedence.NOT));
    }
    if (tokens.at("-") || tokens.at("+")) {
      String sign = tokens.next().text();
      Expression operand = tighterThan(Precedence.SIGN);
      // The sign is part of a literal, or the least integer of each width would not be one.
      if (sign.equals("-") && operand instanceof Expression.NumberLiteral(String digits)) {
        return new Expression.NumberLiteral(
            digits.startsWith("-") ? digits.substring(1) : "-" + digits);
      }
      return new Expression.Prefix(sign, operand);
    }
    if (upcoming() == Precedence.OTHER_OPERATOR) {
      return new Expression.Prefix(operator(), tighterThan(Precedence.OTHER_OPERATOR));
    }
    return operands.operand();
  }

  /** The precedence of the operator that comes next. */
  private Precedence upcoming() {
    Token token = tokens.peek();
    if (token.type() == Type.OPERATOR) {
      return switch (token.text()) {
        case "=", "<>", "<", "<=", ">", ">=" -> Precedence.COMPARISON;
        case "+", "-" -> Precedence.ADDITION;
        case "*", "/", "%" -> Precedence.MULTIPLICATION;
        case "^" -> Precedence.POWER;
        default -> Precedence.OTHER_OPERATOR;
      };
    }
    if (token.type() != Type.WORD) {
      return Precedence.NONE;
    }
    if (tokens.peek(token.is("not") ? 1 : 0).isIn(PATTERN_WORDS)) {
      return Precedence.PATTERN;
    }

    return switch (token.text()) {
      case "or" -> Precedence.OR;
      case "and" -> Precedence.AND;
      case "is", "isnull", "notnull" -> Precedence.IS;
      case "overlaps" -> Precedence.OVERLAPS;
      case "collate" -> Precedence.COLLATE;
      case "at" -> tokens.at("at", "time", "zone") ? Precedence.AT_TIME_ZONE : Precedence.NONE;
      case "operator" -> tokens.at("operator", "(") ? Precedence.OTHER_OPERATOR : Precedence.NONE;
      default -> Precedence.NONE;
    };
  }

  private Expression extend(Expression left, Precedence precedence) {
    return switch (precedence) {
      case OR -> new Expression.Or(chain(left, "or", precedence));
      case AND -> new Expression.And(chain(left, "and", precedence));
      case IS -> test(left);
      case PATTERN -> pattern(left, tokens.accept("not"));
      case AT_TIME_ZONE -> {
        tokens.expect("at", "time", "zone");
        yield Expression.Call.of("timezone", List.of(tighterThan(precedence), left));
      }
      case OVERLAPS -> overlaps(left);
      case COLLATE -> {
        tokens.expect("collate");
        yield new Expression.Collate(left, tokens.qualifiedName().name());
      }
      default -> infix(operator(), left, precedence);
    };
  }

  private Expression overlaps(Expression left) {
    tokens.expect("overlaps");
    List<Expression> ends = new ArrayList<>();
    for (Expression period : List.of(left, tighterThan(Precedence.OVERLAPS))) {
      if (!(period instanceof Expression.Row(List<Expression> fields)) || fields.size() != 2) {
        throw new SqlException(SqlState.SYNTAX_ERROR, "each side of OVERLAPS must be a pair");
      }
      ends.addAll(fields);
    }
    return Expression.Call.of("overlaps", ends);
  }

  private List<Expression> chain(Expression first, String word, Precedence precedence) {
    List<Expression> chain = new ArrayList<>(List.of(first));
    while (tokens.accept(word)) {
      chain.add(tighterThan(precedence));
    }
    return chain;
  }

  private String operator() {
    if (!tokens.accept("operator")) {
      return tokens.next().text();
    }
    return tokens.parenthesized(
        () -> {
          tokens.accept("pg_catalog", ".");
          return tokens.expect(Type.OPERATOR);
        });
  }

  private Expression infix(String operator, Expression left, Precedence precedence) {
    if (!tokens.peek().isIn(QUANTIFIERS)) {
      return new Expression.Infix(operator, left, tighterThan(precedence));
    }
    boolean all = tokens.next().is("all");
    return queries.atParenthesizedQuery()
        ? new Expression.QuantifiedQuery(operator, left, all, queries.parenthesizedQuery())
        : new Expression.QuantifiedArray(
            operator, left, all, tokens.parenthesized(this::expression));
  }

  private Expression test(Expression operand) {
    if (!tokens.accept("is")) {
      return new Expression.NullTest(operand, tokens.next().is("notnull"));
    }
    boolean negated = tokens.accept("not");
    if (tokens.accept("null")) {
      return new Expression.NullTest(operand, negated);
    }
    if (tokens.at("true") || tokens.at("false")) {
      return negate(negated, new Expression.BooleanTest(operand, tokens.next().is("true")));
    }
    if (tokens.accept("unknown")) {
      return negate(negated, new Expression.BooleanTest(operand, null));
    }
    if (tokens.accept("json")) {
      return negate(negated, isJson(operand));
    }
    if (tokens.at("normalized") || tokens.peek().isIn(Set.of("nfc", "nfd", "nfkc", "nfkd"))) {
      Expression form =
          new Expression.UntypedLiteral(tokens.at("normalized") ? "NFC" : tokens.label());
      tokens.expect("normalized");
      return negate(negated, Expression.Call.of("is_normalized", List.of(operand, form)));
    }
    tokens.refuseAny(Set.of("document"), "IS");
    tokens.expect("distinct", "from");
    return negate(negated, new Expression.IsDistinct(operand, tighterThan(Precedence.IS)));
  }

  private Expression isJson(Expression operand) {
    String shape =
        tokens.peek().isIn(Set.of("value", "scalar", "array", "object")) ? tokens.label() : "value";
    tokens.refuse("with", "unique");
    tokens.refuse("without", "unique");
    return new Expression.Infix("is json", operand, new Expression.UntypedLiteral(shape));
  }

  private Expression pattern(Expression left, boolean negated) {
    String word = tokens.next().text();
    return switch (word) {
      case "between" -> {
        boolean symmetric = !tokens.accept("asymmetric") && tokens.accept("symmetric");
        Expression low = tighterThan(Precedence.NOT);
        tokens.expect("and");
        Expression high = tighterThan(Precedence.PATTERN);
        yield negate(negated, new Expression.Between(left, low, high, symmetric));
      }
      case "in" ->
          negate(
              negated,
              queries.atParenthesizedQuery()
                  ? new Expression.QuantifiedQuery("=", left, false, queries.parenthesizedQuery())
                  : new Expression.InList(left, tokens.parenthesized(this::expressions)));
      case "similar" -> {
        if (!tokens.accept("to")) {
          throw tokens.at(Type.STRING)
              ? SqlException.unsupported("SUBSTRING ... SIMILAR")
              : tokens.syntaxError();
        }
        List<Expression> arguments = new ArrayList<>(List.of(tighterThan(Precedence.PATTERN)));
        if (tokens.accept("escape")) {
          arguments.add(tighterThan(Precedence.PATTERN));
        }
        yield new Expression.Infix(
            negated ? "!~" : "~", left, Expression.Call.of("similar_to_escape", arguments));
      }
      default -> like((negated ? "!" : "") + (word.equals("like") ? "~~" : "~~*"), left);
    };
  }

  private Expression like(String operator, Expression left) {
    Expression like = infix(operator, left, Precedence.PATTERN);
    if (like instanceof Expression.Infix plain && tokens.accept("escape")) {
      List<Expression> arguments = List.of(plain.right(), tighterThan(Precedence.PATTERN));
      return new Expression.Infix(operator, left, Expression.Call.of("like_escape", arguments));
    }
    return like;
  }

  private static Expression negate(boolean negated, Expression expression) {
    return negated ? new Expression.Not(expression) : expression;
  }
}
