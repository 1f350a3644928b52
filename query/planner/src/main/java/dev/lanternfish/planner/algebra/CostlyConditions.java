package dev.lanternfish.planner.algebra;

import dev.lanternfish.plan.logical.Term;
import java.util.List;

/** Conditions, split by whether they call a model. */
public record CostlyConditions(List<Term> cheap, List<Term> costly) {
  public static CostlyConditions of(List<Term> conjuncts) {
    return new CostlyConditions(
        conjuncts.stream().filter(conjunct -> !Terms.hasCalls(conjunct)).toList(),
        conjuncts.stream().filter(Terms::hasCalls).toList());
  }

  public static CostlyConditions of(Term condition) {
    return of(Logic.conjuncts(condition));
  }
}
