package dev.lanternfish.planner.estimate;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.expr.aggregate.ConfidenceInterval;
import dev.lanternfish.plan.logical.EstimateCall;
import dev.lanternfish.plan.logical.EstimateCall.Bounds;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.algebra.Logic;
import java.util.List;

/**
 * An estimate, with the size of sample that its error takes.
 *
 * @param size how many rows it needs: any rows for a count, rows with a value for a share or an
 *     average, and hits if the error is relative
 */
record Measure(EstimateCall.Kind kind, Term value, boolean relative, long size, Bounds bounds) {
  /** As a part of the values' range. */
  static final double DEFAULT_ERROR = 0.01;

  private static final Bounds SHARES = new Bounds(0, 1);
  private static final Bounds SCORES = new Bounds(0, 100);

  static Measure of(EstimateCall call) {
    boolean mean = call.kind() == EstimateCall.Kind.AVG;
    Bounds bounds = call.bounds() instanceof Bounds given ? given : mean ? SCORES : SHARES;
    if (mean && call.bounds() == null && !isScore(call.value())) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "estimate_avg of anything but ai_score needs the least and the greatest value, as in bounds => ARRAY[0, 10]");
    }
    double error =
        call.error() instanceof Double given
            ? given / (bounds.max() - bounds.min())
            : DEFAULT_ERROR;
    long size =
        mean
            ? ConfidenceInterval.rowsForMean(error)
            : call.relative()
                ? ConfidenceInterval.hitsForShare(error)
                : ConfidenceInterval.rowsForShare(error);
    return new Measure(call.kind(), call.value(), call.relative(), Math.max(1, size), bounds);
  }

  private static boolean isScore(Term value) {
    List<Term> parts = value.arguments();
    return switch (value) {
      case Term.ModelAnswer call -> call.function() == ModelFunction.SCORE;
      case Term.Literal literal -> literal.value() == null;
      case Term _ when Logic.is(value, Expr.Form.CAST) -> isScore(parts.getFirst());
      default ->
          Logic.is(value, Expr.Form.CASE)
              && parts.size() == 3
              && isScore(parts.get(1))
              && isScore(parts.get(2));
    };
  }

  /** Whether it takes the first {@link #size} rows of a stratum, whatever they hold. */
  boolean isFixed() {
    return kind == EstimateCall.Kind.COUNT && !relative;
  }
}
