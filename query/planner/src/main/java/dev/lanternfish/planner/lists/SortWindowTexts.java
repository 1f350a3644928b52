package dev.lanternfish.planner.lists;

import com.google.common.collect.Sets;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.ColumnLineage;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.algebra.Terms;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * Gives {@code ai_agg} over a window its texts in the window's order and then in their own, as a
 * group's are, so that an unchanged frame is not paid for again.
 *
 * <pre>
 * ai_agg(texts)                        ai_agg(sort_ties(texts, ranks))
 *   Window texts := array_agg(t)   =>    Window texts := array_agg(t), ranks := array_agg(r)
 *                                          Window r := rank()
 * </pre>
 */
public final class SortWindowTexts {
  private static final SqlType RANKS = SqlType.arrayOf(SqlType.BIGINT);

  private SortWindowTexts() {}

  /** Runs on the binder's plan, in which the call names the window's variable itself. */
  public static Rel apply(Rel rel) {
    Set<Term> texts =
        new ColumnLineage(new Query(rel, List.of()))
            .calls().stream()
                .filter(call -> call.function() == ModelFunction.AGGREGATE)
                .map(call -> call.arguments().getFirst())
                .collect(Collectors.toSet());
    if (texts.isEmpty()) {
      return rel;
    }
    Map<Variable, Variable> copies =
        SharedQueries.relations(rel).stream()
            .flatMap(each -> Rels.allNodes(each).stream())
            .filter(Rel.Window.class::isInstance)
            .flatMap(window -> Rels.defined(window).stream())
            .filter(texts::contains)
            .distinct()
            .collect(Collectors.toMap(list -> list, list -> new Variable("texts", list.type())));
    if (copies.isEmpty()) {
      return rel;
    }
    // A subquery may stand in two places, and must stay equal in both.
    Map<Rel.Window, Rel> sorted = new HashMap<>();
    UnaryOperator<Rel> rule =
        node -> {
          Rel asking = Rels.mapTerms(node, term -> askSorted(term, copies));
          return asking instanceof Rel.Window window
                  && !Collections.disjoint(copies.keySet(), Rels.defined(window))
              ? sorted.computeIfAbsent(window, _ -> withSortedCopies(window, copies))
              : asking;
        };
    return SharedQueries.everywhere(rel, each -> Rels.rewrite(each, rule));
  }

  private static Term askSorted(Term term, Map<Variable, Variable> copies) {
    if (term instanceof Term.Subquery(var kind, Rel query, Term value)) {
      return new Term.Subquery(kind, query, askSorted(value, copies));
    }
    boolean takesTexts =
        term instanceof Term.ModelAnswer call && call.function() == ModelFunction.AGGREGATE;
    return term.mapArguments(
        part ->
            takesTexts && part instanceof Variable list
                ? copies.getOrDefault(list, list)
                : askSorted(part, copies));
  }

  /**
   * @param copies for some of the window's arrays of texts, the variable that is to hold them
   *     sorted
   */
  static Rel withSortedCopies(Rel.Window written, Map<Variable, Variable> copies) {
    Rel.Window window = drawnOnce(written);
    Variable rank = new Variable("rank", SqlType.BIGINT);
    List<Rel.WindowValue> calls = new ArrayList<>(window.calls());
    List<Assignment> sorted = new ArrayList<>();
    for (Rel.WindowValue list : window.calls()) {
      if (copies.get(list.variable()) instanceof Variable copy) {
        Variable ranks = new Variable("ranks", RANKS);
        calls.add(
            new Rel.WindowValue(ranks, "array_agg", List.of(rank), list.filter(), list.frame()));
        sorted.add(
            new Assignment(
                copy, new Term.Call("sort_ties", List.of(list.variable(), ranks), copy.type())));
      }
    }
    Rel ranked =
        window.orderBy().isEmpty()
            ? new Rel.Compute(window.input(), List.of(new Assignment(rank, Terms.bigint(1))))
            : new Rel.Window(
                window.input(),
                window.partitionBy(),
                window.orderBy(),
                List.of(new Rel.WindowValue(rank, "rank", List.of(), null, Rel.Frame.DEFAULT)));
    return new Rel.Compute(
        new Rel.Window(ranked, window.partitionBy(), window.orderBy(), calls), sorted);
  }

  /** The keys and filters are about to be used twice, and both uses must see one draw. */
  private static Rel.Window drawnOnce(Rel.Window window) {
    Set<Term> usedTwice = Sets.newIdentityHashSet();
    usedTwice.addAll(window.partitionBy());
    window.orderBy().forEach(key -> usedTwice.add(key.value()));
    window.calls().stream()
        .map(Rel.WindowValue::filter)
        .filter(Objects::nonNull)
        .forEach(usedTwice::add);
    List<Assignment> drawn = new ArrayList<>();
    Rel steady =
        Rels.mapTerms(
            window,
            term -> {
              if (!usedTwice.contains(term) || !Terms.draws(term)) {
                return term;
              }
              drawn.add(Assignment.of("value", term));
              return drawn.getLast().variable();
            });
    return (Rel.Window) Rels.withInput(steady, Rels.compute(window.input(), drawn));
  }
}
