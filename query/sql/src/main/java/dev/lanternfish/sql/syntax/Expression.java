package dev.lanternfish.sql.syntax;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An expression as written. Syntax that PostgreSQL defines by a function is already that call. */
public sealed interface Expression {
  /** A column, after up to three qualifiers. */
  record ColumnName(List<String> parts) implements Expression {}

  /** {@code *} or {@code table.*}. */
  record Star(List<String> qualifier) implements Expression {}

  record NumberLiteral(String text) implements Expression {}

  /**
   * A quoted string, or NULL. Its context decides its type. It lies from {@code start} to {@code
   * end} in the text, but equals any literal that is written alike, as GROUP BY and ORDER BY need.
   */
  record UntypedLiteral(@Nullable String text, int start, int end) implements Expression {
    /** One that the syntax implies. */
    public UntypedLiteral(@Nullable String text) {
      this(text, 0, 0);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof UntypedLiteral literal && Objects.equals(text, literal.text);
    }

    @Override
    public int hashCode() {
      return Objects.hashCode(text);
    }
  }

  record BooleanLiteral(boolean value) implements Expression {}

  /** {@code $1} has the number 1. */
  record Parameter(int number) implements Expression {}

  /** DEFAULT, where a value is assigned to a column. */
  record Default() implements Expression {}

  record Prefix(String operator, Expression operand) implements Expression {}

  record Infix(String operator, Expression left, Expression right) implements Expression {}

  record And(List<Expression> operands) implements Expression {}

  record Or(List<Expression> operands) implements Expression {}

  record Not(Expression operand) implements Expression {}

  /** For a row, IS NOT NULL is not the negation of IS NULL. */
  record NullTest(Expression operand, boolean negated) implements Expression {}

  /** IS TRUE, IS FALSE, or with a null value IS UNKNOWN. */
  record BooleanTest(Expression operand, @Nullable Boolean value) implements Expression {}

  record IsDistinct(Expression left, Expression right) implements Expression {}

  record Between(Expression operand, Expression low, Expression high, boolean symmetric)
      implements Expression {}

  record InList(Expression operand, List<Expression> candidates) implements Expression {}

  /** {@code left operator ANY | ALL (query)}. IN is {@code = ANY}. */
  record QuantifiedQuery(String operator, Expression left, boolean all, QueryExpression query)
      implements Expression {}

  /** {@code left operator ANY | ALL (array)}. */
  record QuantifiedArray(String operator, Expression left, boolean all, Expression array)
      implements Expression {}

  record Exists(QueryExpression query) implements Expression {}

  record ScalarQuery(QueryExpression query) implements Expression {}

  /** One of the {@code width} columns in {@code SET (a, b) = (SELECT ...)}, counted from 0. */
  record QueryColumn(QueryExpression query, int index, int width) implements Expression {}

  record ArrayQuery(QueryExpression query) implements Expression {}

  record ArrayOf(List<Expression> elements) implements Expression {}

  record Row(List<Expression> fields) implements Expression {}

  record Case(@Nullable Expression operand, List<When> branches, Expression otherwise)
      implements Expression {}

  record When(Expression condition, Expression result) {}

  record Cast(Expression operand, TypeName type) implements Expression {}

  record Collate(Expression operand, String collation) implements Expression {}

  record Subscript(Expression array, Expression index) implements Expression {}

  record ArraySlice(Expression array, @Nullable Expression low, @Nullable Expression high)
      implements Expression {}

  /** {@code (operand).name}. */
  record FieldOf(Expression operand, String name) implements Expression {}

  /**
   * A call of any kind of function. The argument of {@code count(*)} is a {@link Star}.
   *
   * @param named the arguments written as {@code name => value}
   */
  record Call(
      QualifiedName function,
      List<Expression> arguments,
      Map<String, Expression> named,
      Aggregation aggregation,
      @Nullable WindowSpecification over)
      implements Expression {
    /** The name of the argument that follows this word. */
    public static final String VARIADIC = "VARIADIC";

    public static Call of(String function, List<Expression> arguments) {
      return new Call(
          new QualifiedName(null, function), arguments, Map.of(), Aggregation.NONE, null);
    }

    public String name() {
      return function.name();
    }
  }

  /** The parts of a call that only an aggregate may have. */
  record Aggregation(
      boolean distinct, List<SortItem> orderBy, boolean withinGroup, @Nullable Expression filter) {
    public static final Aggregation NONE = new Aggregation(false, List.of(), false, null);
  }
}
