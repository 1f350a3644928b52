package dev.lanternfish.planner.calls;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.core.expr.Expr.Form;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Lazy;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Terms;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the arm of a long CASE once, so that the guard of each arm's calls is one comparison and
 * not a list of all the arms before it.
 *
 * <pre>
 * CASE WHEN a THEN f(x) WHEN b THEN g(x) ... END
 *
 * CASE WHEN arm = 0 THEN f(x) WHEN arm = 1 THEN g(x) ... END
 *   over arm := CASE WHEN a THEN 0 WHEN b THEN 1 ... END
 * </pre>
 */
final class NumberArms {
  private NumberArms() {}

  /**
   * Adds the numbers to what is computed beforehand, each for only the rows that reach its CASE.
   */
  static Term apply(Term term, List<Assignment> before) {
    Map<Variable, Term> numbers = new HashMap<>();
    Term numbered = Terms.rewrite(term, part -> number(part, numbers));
    if (numbers.isEmpty()) {
      return term;
    }
    Set<Term> defined = new HashSet<>();
    List<Assignment> all = new ArrayList<>(before);
    new Lazy(
            numbers::containsKey,
            (part, guard) -> {
              if (part instanceof Variable arm && defined.add(arm)) {
                Term number = Logic.when(Logic.and(guard), requireNonNull(numbers.get(arm)));
                all.add(new Assignment(arm, Terms.substitute(number, Terms.definitions(all))));
              }
              return part;
            })
        .walk(numbered, Lazy.Wanted.VALUE);
    List<Assignment> added = all.subList(before.size(), all.size());
    if (added.stream().anyMatch(each -> Terms.hasCalls(each.value()))) {
      // Which rows reach such a CASE is known only after a call.
      return term;
    }
    before.addAll(added);
    return numbered;
  }

  private static Term number(Term part, Map<Variable, Term> numbers) {
    if (!Lazy.isLong(part) || !Terms.hasCalls(part)) {
      return part;
    }
    Variable arm = new Variable("arm", SqlType.BIGINT);
    List<Term> results = new ArrayList<>(part.arguments());
    List<Term> conditions = new ArrayList<>(part.arguments());
    for (int i = 0; i + 1 < results.size(); i += 2) {
      conditions.set(i + 1, Terms.bigint(i / 2));
      results.set(i, Logic.compare(arm, "=", Terms.bigint(i / 2)));
    }
    conditions.set(conditions.size() - 1, Terms.nullOf(SqlType.BIGINT));
    Term number = new Term.Special(Form.CASE, conditions, SqlType.BIGINT);
    if (Terms.hasCalls(number)) {
      return part;
    }
    numbers.put(arm, number);
    return new Term.Special(Form.CASE, results, part.type());
  }
}
