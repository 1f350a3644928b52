package dev.lanternfish.planner.calls;

import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Terms;
import java.util.List;

/** Conditions, split by whether they call a model. */
record CostlyConditions(List<Term> cheap, List<Term> costly) {
  static CostlyConditions of(List<Term> conjuncts) {
    return new CostlyConditions(
        conjuncts.stream().filter(conjunct -> !Terms.hasCalls(conjunct)).toList(),
        conjuncts.stream().filter(Terms::hasCalls).toList());
  }

  static CostlyConditions of(Term condition) {
    return of(Logic.conjuncts(condition));
  }
}
