package dev.lanternfish.operators.join;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.library.Distance;
import dev.lanternfish.plan.Join;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What {@link Distance#AMONG_BEST} says of a join. A score is the measure, negated where less is
 * better.
 *
 * @param count how many matches each owner needs, or 0 for all that reach the least score
 * @param others the rest of the join's condition
 */
record Nearness(
    Distance measure,
    boolean largest,
    double leastScore,
    int count,
    boolean leftOwns,
    int leftColumn,
    int rightColumn,
    Expr others,
    @Nullable Index index) {
  /** The key of a codebook that may be used, and the share of the pairs that must be found. */
  record Index(String codebook, double recall, boolean filtered) {}

  /** Covers the rounding of the exact measure, and of a constant that it is taken from. */
  private static final double MARGIN = 1e-11;

  private static final int HEAP_BYTES = 64;

  static Optional<Nearness> of(Join join) {
    Expr residual = join.residual();
    if (residual == null || !join.keys().isEmpty()) {
      return Optional.empty();
    }
    List<Expr> conjuncts =
        residual instanceof Expr.Special and && and.form() == Expr.Form.AND
            ? and.arguments()
            : List.of(residual);
    int width = join.left().types().size();
    if (!(conjuncts.getLast() instanceof Expr.Call(String name, List<Expr> given, _)
        && name.equals(Distance.AMONG_BEST)
        && given.get(0) instanceof Expr.Call(String function, List<Expr> vectors, _)
        && Distance.named(function).orElse(null) instanceof Distance measure
        && vectors.getFirst() instanceof Expr.ColumnRef(int first, _)
        && vectors.getLast() instanceof Expr.ColumnRef(int second, _)
        && (first < width) != (second < width)
        && given.get(1) instanceof Expr.Constant(_, Boolean largest)
        && given.get(2) instanceof Expr.Constant(_, Double bound)
        && given.get(3) instanceof Expr.Constant(_, Long count)
        && given.get(4) instanceof Expr.Constant(_, Boolean ofFirst))) {
      return Optional.empty();
    }
    return Optional.of(
        new Nearness(
            measure,
            largest,
            largest ? bound : -bound,
            Math.clamp(count, 0, Integer.MAX_VALUE),
            ofFirst == (first < width),
            Math.min(first, second),
            Math.max(first, second) - width,
            new Expr.Special(
                Expr.Form.AND, conjuncts.subList(0, conjuncts.size() - 1), SqlType.BOOLEAN),
            largest == measure.isSimilarity()
                    && given.size() > 5
                    && given.get(5) instanceof Expr.Constant(_, Boolean filtered)
                    && given.get(6) instanceof Expr.Constant(_, String codebook)
                    && given.get(7) instanceof Expr.Constant(_, Double recall)
                ? new Index(codebook, recall, filtered)
                : null));
  }

  /** What one probing driver keeps for each right row: a heap of scores, with room to grow. */
  long bytesPerRightRow() {
    return leftOwns || count == 0 ? 0 : HEAP_BYTES + 3L * count * Double.BYTES / 2;
  }

  /**
   * The highest score (side 1) or the lowest (side -1) of a pair whose cosine is known within an
   * error.
   */
  double score(double cosine, double error, double leftLength, double rightLength, int side) {
    double extreme = cosine + (largest == measure.isSimilarity() ? side : -side) * error;
    double value = measure.of(extreme, leftLength, rightLength);
    return (largest ? value : -value) + side * MARGIN * (1 + Math.abs(value));
  }
}
