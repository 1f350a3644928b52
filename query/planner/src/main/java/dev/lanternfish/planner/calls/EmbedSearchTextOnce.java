package dev.lanternfish.planner.calls;

import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.cost.Estimator;
import java.util.List;
import java.util.Optional;

/**
 * Embeds the constant text of a search apart from the rows searched, which then need not each pass
 * through a call operator. That costs one call even if a filter leaves no row, so it is done only
 * for a large table.
 *
 * <pre>
 * Sort v &lt;=&gt; ai_embed('x')    Sort v &lt;=&gt; sought
 *   Scan                       Join
 *                                Scan
 *                                Compute sought = ai_embed('x'), of one row
 * </pre>
 */
public final class EmbedSearchTextOnce {
  private static final long MANY_ROWS = 10_000;

  private EmbedSearchTextOnce() {}

  public static Rel apply(Rel rel, Estimator estimator) {
    return Rels.rewrite(
        rel, node -> node instanceof Rel.Sort sort ? rewrite(sort, estimator) : node);
  }

  private static Rel rewrite(Rel.Sort sort, Estimator estimator) {
    Term call = sought(sort.orderBy().getFirst().value()).orElse(null);
    if (call == null || !readsManyRows(sort.input(), estimator)) {
      return sort;
    }
    Assignment sought = Assignment.of("sought", call);
    Rel one = new Rel.Compute(new Rel.Rows(List.of(), List.of(List.of())), List.of(sought));
    return Rels.mapTerms(
        Rels.withInput(sort, new Rel.Join(JoinKind.INNER, sort.input(), one, Logic.TRUE)),
        term -> Terms.rewrite(term, part -> part.equals(call) ? sought.variable() : part));
  }

  /** It looks only within functions, which compute every argument for every row. */
  private static Optional<Term> sought(Term key) {
    if (key instanceof Term.ModelAnswer call) {
      return Optional.of(key)
          .filter(
              _ ->
                  call.function() == ModelFunction.EMBED
                      && call.model().reuseAnswers()
                      && call.arguments().stream().allMatch(Term.Literal.class::isInstance));
    }
    return key instanceof Term.Call
        ? key.arguments().stream().flatMap(each -> sought(each).stream()).findFirst()
        : Optional.empty();
  }

  private static boolean readsManyRows(Rel rows, Estimator estimator) {
    return switch (rows) {
      case Rel.Scan scan -> estimator.of(scan).rows() > MANY_ROWS;
      case Rel.Filter _, Rel.Compute _ ->
          Rels.terms(rows).stream().noneMatch(Terms::hasCalls)
              && readsManyRows(((Rel.Unary) rows).input(), estimator);
      default -> false;
    };
  }
}
