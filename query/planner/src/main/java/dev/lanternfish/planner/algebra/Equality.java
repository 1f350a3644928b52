package dev.lanternfish.planner.algebra;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** A condition that a hash table can test: two terms whose values hash alike. */
public record Equality(Term left, Term right, boolean nullsEqual) {
  public static final Set<String> COMPARISONS = Set.of("=", "<>", "<", "<=", ">", ">=");

  private static final Set<Kind> INTEGERS =
      Set.of(Kind.SMALLINT, Kind.INTEGER, Kind.BIGINT, Kind.OID);
  private static final Set<Kind> TEXTS = Set.of(Kind.TEXT, Kind.VARCHAR, Kind.NAME);

  /** Reads a condition in a place where NULL and false come to the same. */
  public static Optional<Equality> of(Term condition) {
    Term test = Logic.withoutIsTrue(condition);
    boolean nullsEqual = Logic.is(Logic.not(test), Expr.Form.IS_DISTINCT_FROM);
    if (!nullsEqual && !(test instanceof Term.Call call && call.function().equals("="))) {
      return Optional.empty();
    }
    List<Term> sides = (nullsEqual ? Logic.not(test) : test).arguments();
    if (Set.copyOf(Terms.types(sides)).equals(Set.of(SqlType.REAL, SqlType.DOUBLE))) {
      sides =
          sides.stream()
              .map(
                  side ->
                      side.type().equals(SqlType.DOUBLE)
                          ? side
                          : new Term.Special(Expr.Form.CAST, List.of(side), SqlType.DOUBLE))
              .toList();
    }
    return hashAlike(sides.get(0).type(), sides.get(1).type()) && !Terms.callsVolatileFunction(test)
        ? Optional.of(new Equality(sides.get(0), sides.get(1), nullsEqual))
        : Optional.empty();
  }

  /**
   * The condition as a join key: its left term uses only the first variables, and its right only
   * the second.
   */
  public static Optional<Equality> between(
      Term condition, Set<Variable> left, Set<Variable> right) {
    return of(condition)
        .flatMap(
            equality ->
                Stream.of(
                        equality, new Equality(equality.right, equality.left, equality.nullsEqual))
                    .filter(turned -> isOver(turned.left, left) && isOver(turned.right, right))
                    .findFirst());
  }

  private static boolean isOver(Term term, Set<Variable> variables) {
    Set<Variable> used = Terms.variables(term);
    return !used.isEmpty() && variables.containsAll(used);
  }

  private static boolean hashAlike(SqlType left, SqlType right) {
    List<Kind> kinds = List.of(left.kind(), right.kind());
    return left.oid() == right.oid() || INTEGERS.containsAll(kinds) || TEXTS.containsAll(kinds);
  }

  /**
   * Whether a condition cannot tell apart two spellings of a value, since it only compares them.
   */
  public static boolean isSameForEquals(Term condition) {
    boolean compares =
        Logic.is(condition, Expr.Form.IN)
            || Logic.is(condition, Expr.Form.IS_NULL)
            || Logic.is(condition, Expr.Form.IS_DISTINCT_FROM)
            || (condition instanceof Term.Call call && COMPARISONS.contains(call.function()));
    return !(condition instanceof Variable && condition.type().hasSpellings())
        && condition.arguments().stream()
            .allMatch(
                operand -> (compares && operand instanceof Variable) || isSameForEquals(operand));
  }

  public static boolean isText(SqlType type) {
    return TEXTS.contains(type.kind());
  }

  public Term toTerm() {
    return nullsEqual ? Logic.notDistinct(left, right) : Logic.compare(left, "=", right);
  }
}
