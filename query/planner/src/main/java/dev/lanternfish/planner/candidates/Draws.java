package dev.lanternfish.planner.candidates;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.OriginDraws;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.RowOrigins;
import dev.lanternfish.planner.algebra.Terms;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Settles a node's chances in its candidates, since a trial may evaluate a term more than once. A
 * volatile function becomes a column. A random answer gets its row's key as one more argument.
 */
final class Draws {
  /** A node whose terms give one value for each of these rows, however often they are evaluated. */
  record Settled(Rel node, Candidates rows) {}

  private Candidates rows;
  private @Nullable Variable rowKey;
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
      return column(rows.rel(), Assignment.of(call.function(), call));
    }
    if (part instanceof Term.ModelAnswer call && !call.model().reuseAnswers()) {
      return call.withArguments(
          Stream.concat(call.arguments().stream(), Stream.of(rowKey())).toList());
    }
    return part;
  }

  /** By its origin if it has one, so that a replay finds the answers that were paid for. */
  private Variable rowKey() {
    if (rowKey == null) {
      Variable id = new Variable("row", SqlType.BYTEA);
      RowOrigins.Traced traced =
          RowOrigins.acrossRuns()
              .of(rows.rel())
              .orElseGet(
                  () -> new RowOrigins.Traced(new Rel.Numbered(rows.rel(), id), List.of(id)));
      rowKey = column(traced.rel(), Assignment.of("row_key", OriginDraws.draw(traced.keys(), 0)));
    }
    return rowKey;
  }

  private Variable column(Rel input, Assignment value) {
    rows = rows.over(new Rel.Compute(input, List.of(value)));
    return value.variable();
  }
}
