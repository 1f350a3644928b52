package dev.lanternfish.planner.cost;

import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.algebra.Equality;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Terms;
import java.util.List;

/** Estimates the rows of a lookup's trials. */
record TrialEstimates(Estimator estimator) {
  private static final double TRIALS_PER_PASS = 2;

  /** The join that gives each trial its partner. */
  Estimate withPartners(Rel.TryPartners tried, Rel.Join join) {
    Estimate owners = estimator.of(tried);
    Estimate partners = estimator.of(join.right());
    List<Term> keys =
        Logic.conjuncts(join.condition()).stream()
            .filter(key -> !Terms.uses(key, List.of(tried.number())))
            .flatMap(key -> Equality.of(key).stream())
            .map(Equality::right)
            .toList();
    double size = Math.max(1, partners.rows() / Math.max(1, partners.distinct(keys)));
    double trials =
        tried.wanted() instanceof Term.Literal(_, Long wanted)
            ? Math.min(size, wanted * TRIALS_PER_PASS)
            : size;
    trials = tried.sharedBy() == null ? trials : Math.min(trials, TRIALS_PER_PASS);
    // Rows that share partners share their calls too.
    return owners
        .with(partners.columns())
        .withRows(Math.min(owners.rows() * trials, Math.max(owners.rows(), partners.rows())));
  }
}
