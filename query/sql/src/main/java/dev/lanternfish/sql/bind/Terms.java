package dev.lanternfish.sql.bind;

import com.google.common.collect.ImmutableList;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builders and tests for terms whose types are already right. */
final class Terms {
  static final Term TRUE = new Term.Literal(SqlType.BOOLEAN, true);
  static final Term FALSE = new Term.Literal(SqlType.BOOLEAN, false);

  private Terms() {}

  static Term text(@Nullable String value) {
    return new Term.Literal(SqlType.TEXT, value);
  }

  static Term integer(long value) {
    return new Term.Literal(SqlType.INTEGER, value);
  }

  static Term bigint(long value) {
    return new Term.Literal(SqlType.BIGINT, value);
  }

  static Term nullOf(SqlType type) {
    return new Term.Literal(type, null);
  }

  static Term and(List<Term> operands) {
    return operands.isEmpty() ? TRUE : connect(Expr.Form.AND, operands);
  }

  static Term or(List<Term> operands) {
    return operands.isEmpty() ? FALSE : connect(Expr.Form.OR, operands);
  }

  private static Term connect(Expr.Form form, List<Term> operands) {
    return operands.size() == 1
        ? operands.getFirst()
        : new Term.Special(form, List.copyOf(operands), SqlType.BOOLEAN);
  }

  static Term not(Term operand) {
    return new Term.Special(Expr.Form.NOT, List.of(operand), SqlType.BOOLEAN);
  }

  static Term isNull(Term operand) {
    return new Term.Special(Expr.Form.IS_NULL, List.of(operand), SqlType.BOOLEAN);
  }

  static Term isDistinct(Term left, Term right) {
    return new Term.Special(Expr.Form.IS_DISTINCT_FROM, List.of(left, right), SqlType.BOOLEAN);
  }

  static Term compare(String operator, Term left, Term right) {
    return new Term.Call(operator, List.of(left, right), SqlType.BOOLEAN);
  }

  /** A CASE over pairs of condition and result. */
  static Term choose(List<Term> branches, Term otherwise) {
    return branches.isEmpty()
        ? otherwise
        : new Term.Special(Expr.Form.CASE, concat(branches, List.of(otherwise)), otherwise.type());
  }

  /** Whether a filter would keep the row. As in a filter, a NULL conjunct spares the later ones. */
  static Term holds(Term condition) {
    return condition instanceof Term.Special special && special.form() == Expr.Form.AND
        ? and(special.arguments().stream().map(Terms::holds).toList())
        : choose(List.of(condition, TRUE), FALSE);
  }

  static Term coalesce(List<Term> operands) {
    return new Term.Special(Expr.Form.COALESCE, operands, operands.getFirst().type());
  }

  /** An array of terms of one type. */
  static Term array(List<Term> elements) {
    return new Term.Special(Expr.Form.ARRAY, elements, SqlType.arrayOf(elements.getFirst().type()));
  }

  static Term exists(Rel rel) {
    return new Term.Subquery(Term.Subquery.Kind.ANY, rel, TRUE);
  }

  /** A body over variables whose values are computed first, in their order. */
  static Term let(List<Assignment> values, Term body) {
    Term whole = body;
    for (Assignment one : values.reversed()) {
      whole = new Term.Let(one.variable(), one.value(), whole);
    }
    return whole;
  }

  /** Fails the statement if a row evaluates it. */
  static Term failure(SqlState state, String message, SqlType type) {
    return new Term.Call("raise_error", List.of(text(state.code()), text(message)), type);
  }

  static boolean isUntyped(Term term) {
    return term.type().kind() == Kind.UNKNOWN;
  }

  static List<SqlType> types(List<? extends Term> terms) {
    return terms.stream().map(Term::type).toList();
  }

  /** The arguments, or a subquery's value, which may use the variables around it. */
  static List<Term> parts(Term term) {
    return term instanceof Term.Subquery subquery ? List.of(subquery.value()) : term.arguments();
  }

  /** The variables and subqueries that decide the term's value. */
  static Stream<Term> inputs(Term term) {
    return term instanceof Variable || term instanceof Term.Subquery
        ? Stream.of(term)
        : term.arguments().stream().flatMap(Terms::inputs);
  }

  static <T> List<T> concat(List<? extends T> first, List<? extends T> second) {
    return ImmutableList.<T>builder().addAll(first).addAll(second).build();
  }
}
