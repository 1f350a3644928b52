package dev.lanternfish.planner.rewrite;

import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.algebra.Terms;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Says whether a view's reader could have written all its model calls over its other columns. Only
 * then do the calls' counts, tokens and failures, which the reader sees and pays for, tell nothing
 * of what the view hides.
 */
public final class ViewCalls {
  private final Predicate<String> isOpenLocation;

  /** The columns without calls, and the variables that expressions define for themselves. */
  private final Set<Term> known = new HashSet<>();

  private ViewCalls(Predicate<String> isOpenLocation) {
    this.isOpenLocation = isOpenLocation;
  }

  /**
   * @param view as it is bound, with its outermost select list as its outputs
   * @param isOpenLocation whether the reader may read the files of a location
   */
  public static boolean seeOnlyWhatIsShown(Query view, Predicate<String> isOpenLocation) {
    if (asks(view.rel())) {
      return false;
    }
    var calls = new ViewCalls(isOpenLocation);
    // A second evaluation of a random column need not be the value that is shown.
    view.outputs().stream()
        .filter(column -> !asks(column) && !Terms.draws(column))
        .forEach(calls.known::add);
    return view.outputs().stream().filter(ViewCalls::asks).allMatch(calls::isShown);
  }

  private static boolean asks(Term column) {
    return asks(new Rel.Filter(Rel.ONE_ROW, column));
  }

  private static boolean asks(Rel rows) {
    return SharedQueries.relations(rows).stream().anyMatch(Rels::hasCalls);
  }

  private boolean isShown(Term term) {
    return known.contains(term)
        || switch (term) {
          case Variable _ -> false;
          case Term.Let let -> {
            known.add(let.variable());
            yield areShown(let.arguments());
          }
          case Term.Subquery subquery -> isShown(subquery);
          case Term.Call call when DeferFileReads.isRead(call) ->
              call.arguments().getFirst() instanceof Term.Literal(_, String location)
                  && isOpenLocation.test(location)
                  && areShown(call.arguments());
          default -> areShown(term.arguments());
        };
  }

  /** One that reads no table, as a function's body or a list's elements, is an expression. */
  private boolean isShown(Term.Subquery subquery) {
    List<Rel> nodes = Rels.nodes(subquery.query());
    nodes.forEach(node -> known.addAll(Rels.defined(node)));
    return nodes.stream().noneMatch(node -> node instanceof Rel.Scan || node instanceof Rel.Shared)
        && Stream.concat(
                Stream.of(subquery.value()),
                nodes.stream().flatMap(node -> Rels.terms(node).stream()))
            .allMatch(this::isShown);
  }

  private boolean areShown(List<Term> terms) {
    return terms.stream().allMatch(this::isShown);
  }
}
