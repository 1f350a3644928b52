package dev.lanternfish.planner.cost;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.algebra.Equality;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Terms;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The share of rows that a condition keeps. */
public final class Selectivity {
  /**
   * Wraps a condition with the number of rows that pass it. With a third argument, that is the most
   * for each of its values.
   */
  public static final String EXPECT_ROWS = "expect_rows";

  private static final double EQUALITY = 0.1;
  private static final double UNSAMPLED_VALUE = 0.01;
  private static final double RANGE = 1 / 3.0;
  private static final double PATTERN = 0.05;
  private static final double OTHER = 0.5;
  private static final Set<String> BELOW = Set.of("<", "<=");
  private static final Set<String> ABOVE = Set.of(">", ">=");

  private Selectivity() {}

  public static double of(Term condition, Estimate input) {
    // Bounds on one column are not independent: together they leave one range.
    Map<Term, double[]> ranges = new HashMap<>();
    double share = 1;
    for (Term conjunct : Logic.conjuncts(condition)) {
      if (!narrow(conjunct, input, ranges)) {
        share *= ofConjunct(conjunct, input);
      }
    }
    for (double[] range : ranges.values()) {
      share *= Math.max(range[1] - range[0], 1 / Math.max(input.rows(), 1));
    }
    return share;
  }

  /** Applies a comparison with a constant to its column's range, in shares of the column's span. */
  private static boolean narrow(Term conjunct, Estimate input, Map<Term, double[]> ranges) {
    if (!(conjunct instanceof Term.Call call)
        || !(BELOW.contains(call.function()) || ABOVE.contains(call.function()))) {
      return false;
    }
    boolean constantFirst = call.arguments().getFirst() instanceof Term.Literal;
    Term column = call.arguments().get(constantFirst ? 1 : 0);
    if (!(call.arguments().get(constantFirst ? 0 : 1) instanceof Term.Literal(_, Number bound))) {
      return false;
    }
    Estimate.Values values = input.of(column);
    double position = (bound.doubleValue() - values.min()) / (values.max() - values.min());
    if (!Double.isFinite(position)) {
      return false;
    }
    double[] range = ranges.computeIfAbsent(column, _ -> new double[] {0, 1});
    if (BELOW.contains(call.function()) != constantFirst) {
      range[1] = Math.min(range[1], position);
    } else {
      range[0] = Math.max(range[0], position);
    }
    return true;
  }

  private static double ofConjunct(Term conjunct, Estimate input) {
    List<Term> arguments = conjunct.arguments();
    return switch (conjunct) {
      case Term.Literal literal -> Boolean.TRUE.equals(literal.value()) ? 1 : 0;
      case Term.Call call ->
          switch (call.function()) {
            case EXPECT_ROWS -> ofExpectedRows(arguments, input);
            case "=" -> ofEquality(arguments, input);
            case "<>" -> 1 - ofEquality(arguments, input);
            case "<", "<=", ">", ">=" -> RANGE;
            case "~~", "~~*", "~", "~*", "search" -> PATTERN;
            case "!~~", "!~~*", "!~", "!~*" -> 1 - PATTERN;
            default -> OTHER;
          };
      case Term.Special special ->
          switch (special.form()) {
            case NOT -> 1 - of(arguments.getFirst(), input);
            case OR ->
                1
                    - arguments.stream()
                        .mapToDouble(operand -> 1 - of(operand, input))
                        .reduce(1, (a, b) -> a * b);
            case COALESCE, TRY -> of(arguments.getFirst(), input);
            case IS_NULL -> Math.max(input.of(arguments.getFirst()).nullFraction(), PATTERN);
            case IS_DISTINCT_FROM -> 1 - ofEquality(arguments, input);
            case IN -> ofEquality(arguments, input);
            // The planner's own check that a sort key does not fail drops no row.
            case CASE -> Terms.anyPart(special, part -> Logic.is(part, Expr.Form.TRY)) ? 1 : OTHER;
            default -> OTHER;
          };
      default -> OTHER;
    };
  }

  /** It is over 1 if the input has been underestimated. */
  private static double ofExpectedRows(List<Term> arguments, Estimate input) {
    if (!(arguments.get(1) instanceof Term.Literal(_, Double rows)
        && rows >= 0
        && Double.isFinite(rows))) {
      return OTHER;
    }
    double share = rows / Math.max(1, input.rows());
    return arguments.size() == 2
        ? share
        : Math.min(1, share * input.distinct(arguments.subList(2, 3)));
  }

  /** The share of rows in which the first operand equals any of the others. */
  private static double ofEquality(List<Term> operands, Estimate input) {
    Estimate.Values values = input.of(operands.getFirst());
    double even =
        values.basis() == Estimate.Basis.COUNT
            ? 1 / values.distinct()
            : Math.max(EQUALITY, 1 / values.distinct());
    return Math.min(
        1,
        operands.stream()
            .skip(1)
            .mapToDouble(
                other ->
                    !values.shares().isEmpty() && other instanceof Term.Literal(_, String text)
                        ? values.shares().getOrDefault(text, UNSAMPLED_VALUE)
                        : even)
            .sum());
  }

  /**
   * The share of all pairs of rows that a join's conditions keep. Keys are taken to be foreign
   * keys, so the side with fewer values says how many there are.
   */
  public static double ofJoin(List<Term> conjuncts, Estimate left, Estimate right) {
    List<Estimate.Values> leftKeys = new ArrayList<>();
    List<Estimate.Values> rightKeys = new ArrayList<>();
    List<Term> others = new ArrayList<>();
    for (Term conjunct : conjuncts) {
      Equality.between(conjunct, left.columns().keySet(), right.columns().keySet())
          .ifPresentOrElse(
              key -> {
                leftKeys.add(left.of(key.left()));
                rightKeys.add(right.of(key.right()));
              },
              () -> others.add(conjunct));
    }
    double ofKeys = 1 / Math.min(combinations(leftKeys), combinations(rightKeys));
    if (!conjuncts.isEmpty()
        && conjuncts.stream()
            .allMatch(conjunct -> Equality.of(conjunct).filter(Equality::nullsEqual).isPresent())) {
      // This joins a subquery back to the rows that its keys came from, so filters have not thinned
      // out the matches.
      return Math.max(ofKeys, 1 / Math.max(Math.max(left.rows(), right.rows()), 1));
    }
    return others.isEmpty() ? ofKeys : ofKeys * of(Logic.and(others), left.with(right.columns()));
  }

  static double combinations(List<Estimate.Values> keys) {
    double product =
        keys.stream().mapToDouble(Estimate.Values::distinct).reduce(1, (a, b) -> a * b);
    return Math.max(
        1,
        Math.min(product, keys.stream().mapToDouble(Estimate.Values::tableRows).max().orElse(1)));
  }
}
