package dev.lanternfish.planner.candidates;

import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import java.util.List;
import java.util.Optional;

/**
 * Makes a column of each volatile function in a node, since a trial may evaluate a term more than
 * once.
 */
final class Draws {
  /** A node whose terms give one value for each of these rows, however often they are evaluated. */
  record Settled(Rel node, Candidates rows) {}

  private Candidates rows;

  private boolean unsettled;

  private Draws(Candidates rows) {
    this.rows = rows;
  }

  /** Empty if a volatile function takes arguments, which it may be unfit for in some rows. */
  static Optional<Settled> settle(Rel node, Candidates rows) {
    Draws draws = new Draws(rows);
    Rel settled = Rels.mapTerms(node, term -> Terms.rewrite(term, draws::settle));
    return draws.unsettled ? Optional.empty() : Optional.of(new Settled(settled, draws.rows));
  }

  private Term settle(Term part) {
    if (part instanceof Term.Call call && Terms.isVolatileFunction(call)) {
      unsettled |= !call.arguments().isEmpty();
      Assignment value = Assignment.of(call.function(), call);
      rows = rows.over(new Rel.Compute(rows.rel(), List.of(value)));
      return value.variable();
    }
    return part;
  }
}
