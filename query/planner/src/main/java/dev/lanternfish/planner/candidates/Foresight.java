package dev.lanternfish.planner.candidates;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Terms;
import java.util.List;

/** Says what a condition can come to before any answer is in, in plain terms that cannot fail. */
record Foresight(Unknowns unknowns) {
  /** True for every row that could pass, or in which the condition could fail. */
  Term mayPass(Term condition) {
    return is(condition, true, true);
  }

  /** True only for rows that pass whatever the answers. */
  Term mustPass(Term condition) {
    return is(condition, true, false);
  }

  /** Whether the condition has this value, which NULL has not. */
  private Term is(Term condition, boolean value, boolean inDoubt) {
    Term doubt = inDoubt ? Logic.TRUE : Logic.FALSE;
    if (unknowns.asPlain(condition).orElse(null) instanceof Term plain) {
      Term test = Logic.isTrue(value ? plain : Logic.not(plain));
      return Terms.cannotFail(test) ? test : Logic.coalesce(Terms.orNull(test), doubt);
    }
    if (condition instanceof Variable name && unknowns.termOf(name) instanceof Term term) {
      Term test = is(term, value, inDoubt);
      return Terms.canInline(test) ? test : doubt;
    }
    if (Logic.is(condition, Expr.Form.NOT)) {
      return is(Logic.not(condition), !value, inDoubt);
    }
    Term tested = Logic.withoutIsTrue(condition);
    if (!tested.equals(condition)) {
      return value ? is(tested, true, inDoubt) : Logic.not(is(tested, true, !inDoubt));
    }
    boolean and = Logic.is(condition, Expr.Form.AND);
    if (and || Logic.is(condition, Expr.Form.OR)) {
      List<Term> operands =
          condition.arguments().stream().map(operand -> is(operand, value, inDoubt)).toList();
      return and == value ? Logic.and(operands) : Logic.or(operands);
    }
    return doubt;
  }
}
