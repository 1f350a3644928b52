package dev.lanternfish.planner.calls;

import dev.lanternfish.expr.library.Likeness;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.DeferThroughUnion;
import dev.lanternfish.planner.algebra.Deferred;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.cost.Estimator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Moves every model call up to the node that needs its answer, and every model predicate up to the
 * node that needs its rows. So filters, joins, limits and top-k all come first.
 *
 * <pre>
 * Limit 10                     Compute s := ai(body)
 *   Join                         Limit 10
 *     Compute s := ai(body)        Filter ai(subject)
 *       Filter ai(subject)           Join
 *         tickets                      tickets
 *     teams                            teams
 * </pre>
 *
 * <p>A deferred call is copied into the terms that use it, so a CASE in an outer query guards a
 * call written in an inner one. {@link LiftCalls} makes the copies one again.
 */
public final class DeferCalls {
  private final Estimator estimator;

  /**
   * What the nodes that model predicates wait for depend on, such as the keys of sorts and joins.
   */
  private final Set<Variable> keys;

  private DeferCalls(Estimator estimator, Set<Variable> keys) {
    this.estimator = estimator;
    this.keys = keys;
  }

  /**
   * Defers all that can be, and computes the rest at the top.
   *
   * @param demand what the reader wants of the result
   */
  public static Rel apply(Rel rel, Demand demand, Estimator estimator) {
    Deferred deferred = new DeferCalls(estimator, keysOf(rel)).defer(rel, demand);
    UnaryOperator<Rel> finish = rows -> deferred.over(rows).completed();
    return demand.isPaced() ? finish.apply(deferred.rel()) : belowFinalSort(deferred.rel(), finish);
  }

  private static Set<Variable> keysOf(Rel rel) {
    Set<Variable> keys = new HashSet<>();
    for (Rel node : Rels.nodes(rel)) {
      if (node instanceof Rel.Compute compute) {
        compute.assignments().stream()
            .filter(one -> keys.contains(one.variable()))
            .forEach(one -> keys.addAll(Terms.variables(one.value())));
      } else {
        keys.addAll(Terms.variables(Rels.terms(node)));
      }
    }
    return keys;
  }

  /** When every sorted row is wanted, asking before the sort lets rows pass a slow call. */
  private static Rel belowFinalSort(Rel rel, UnaryOperator<Rel> finish) {
    return switch (rel) {
      case Rel.Sort sort -> Rels.withInput(sort, finish.apply(sort.input()));
      case Rel.Compute compute ->
          belowFinalSort(compute.input(), rows -> finish.apply(Rels.withInput(compute, rows)));
      default -> finish.apply(rel);
    };
  }

  private Deferred defer(Rel rel, Demand demand) {
    return switch (rel) {
      case Rel.Scan _, Rel.Rows _, Rel.Shared _, Rel.LastRound _ -> Deferred.of(rel);
      case Rel.Recursive recursive ->
          DeferThroughUnion.apply(
              recursive,
              defer(recursive.start().rel(), Demand.ALL),
              defer(recursive.step().rel(), Demand.ALL));
      case Rel.Join join ->
          new SearchTogether(side -> defer(side, demand.unpaced()), estimator)
              .apply(join, demand)
              .orElseGet(() -> throughJoin(join, demand));
      case Rel.SetOperation union ->
          DeferThroughUnion.apply(
              union,
              union.branches().stream()
                  .map(branch -> defer(branch.rel(), demand.on(union, branch.rel(), estimator)))
                  .toList());
      case Rel.Unary unary -> throughUnary(unary, demand, Logic.TRUE);
    };
  }

  /**
   * @param above the condition of a filter just above the node
   */
  private Deferred throughUnary(Rel.Unary node, Demand demand, Term above) {
    Demand below = demand.on(node, node.input(), estimator);
    Deferred input =
        (node instanceof Rel.Filter(Rel.Window window, Term condition)
                ? throughUnary(window, below, condition)
                : defer(node.input(), below))
            .readyFor(Rels.terms(node));
    return through(Rels.mapTerms(node, input::inline), input, demand, above);
  }

  private Deferred throughJoin(Rel.Join join, Demand demand) {
    Deferred left = defer(join.left(), demand.on(join, join.left(), estimator));
    Deferred right = defer(join.right(), demand.on(join, join.right(), estimator));
    return new DeferThroughJoin(join, left, right, demand, estimator).apply();
  }

  private static boolean isSketch(Assignment assignment) {
    return assignment.value() instanceof Term.Call call && call.function().equals(Likeness.SKETCH);
  }

  private Deferred through(Rel node, Deferred input, Demand demand, Term above) {
    boolean asks = Rels.terms(node).stream().anyMatch(Terms::hasCalls);
    return switch (node) {
      // Deferred past its join, a row's sketch would be made again for each pair.
      case Rel.Compute(_, List<Assignment> values)
          when values.stream().anyMatch(DeferCalls::isSketch) ->
          input.computing(values);
      case Rel.Compute compute ->
          input.with(
              compute.assignments(),
              one ->
                  input.mustWait(one.value())
                      || (!keys.contains(one.variable()) && input.isGuarded(one.value())));
      case Rel.Numbered _ -> input.under(node);
      case Rel.Filter filter -> input.where(filter.condition());
      case Rel.Aggregate aggregate ->
          Deferred.of(new FirstOfEachGroup(input, demand, estimator).aggregate(aggregate));
      case Rel.Window window ->
          new FirstOfEachGroup(input, demand, estimator).forWindow(window, above).under(window);
      case Rel.Sort sort when !asks && demand.limited() -> input.sorted(sort);
      case Rel.Sort _ -> (asks ? input.filtered() : input).under(node);
      case Rel.Generate _, Rel.Expand _ ->
          (asks ? input.filtered() : input).readyToRepeat().under(node);
      default -> input.filtered().under(node);
    };
  }
}
