package dev.lanternfish.planner.cost;

import com.google.common.collect.Lists;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.algebra.Equality;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import java.util.ArrayList;
import java.util.List;

/**
 * Tries a join's keys on samples, where one side is a small table that may list only some of them.
 */
record SampledKeys(Estimator estimator) {
  /** No larger table is in its sample whole. */
  private static final double MOST_ROWS = 100_000;

  /** A sample with fewer matches may have had them by chance. */
  private static final int CONVINCING_MATCHES = 30;

  /**
   * The matches that the samples show, for each that {@link Selectivity#ofJoin} expects. There are
   * more where both sides' filters keep the same keys.
   */
  double shareOfForeignKeyMatches(Rel.Join join) {
    boolean leftIsSmall = estimator.largestScan(join.left()) < estimator.largestScan(join.right());
    Rel small = leftIsSmall ? join.left() : join.right();
    Rel large = leftIsSmall ? join.right() : join.left();
    List<Term> conjuncts = new ArrayList<>();
    List<Equality> keys = new ArrayList<>();
    for (Term conjunct : Logic.conjuncts(join.condition())) {
      if (Equality.between(conjunct, Rels.variables(large), Rels.variables(small)).orElse(null)
              instanceof Equality key
          && !key.nullsEqual()
          && !key.left().type().hasSpellings()) {
        conjuncts.add(conjunct);
        keys.add(key);
      }
    }
    if (keys.isEmpty() || estimator.largestScan(small) > MOST_ROWS) {
      return 1;
    }
    Estimate many = estimator.of(large);
    Estimate few = estimator.of(small);
    List<Term> largeKeys = Lists.transform(keys, Equality::left);
    double pairs = many.rows() * few.rows();
    double expected = Math.max(1, pairs * Selectivity.ofJoin(conjuncts, many, few));
    // A sample of the large side can miss all of a few keys.
    double ifEven = pairs / Selectivity.combinations(Lists.transform(largeKeys, many::of));
    return estimator
        .tally(small, Logic.TRUE, Lists.transform(keys, Equality::right))
        .filter(all -> all.weight() <= 1)
        .flatMap(
            all ->
                estimator
                    .tally(large, Logic.TRUE, largeKeys)
                    .map(some -> pairs(some, all, ifEven, expected)))
        .map(counted -> counted / expected)
        .orElse(1.0);
  }

  private static double pairs(
      SampledStatistics.Tally some, SampledStatistics.Tally all, double ifEven, double expected) {
    double counted = some.pairsWith(all);
    if (some.weight() <= 1
        || (counted > expected && counted / some.weight() >= CONVINCING_MATCHES)) {
      return counted;
    }
    return Math.min(expected, Math.max(counted, ifEven));
  }
}
