package dev.lanternfish.planner.calls;

import com.google.common.collect.Sets;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.Pace;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.planner.algebra.GatedCalls;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.RowNumbers;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.algebra.Trials;
import dev.lanternfish.planner.cost.Estimate;
import dev.lanternfish.planner.cost.Estimator;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Says how well a finished plan's LIMITs stop its calls. A plan that streams its rows past the
 * calls is the quicker, and stands if it keeps the promise. Any other gives way to one that lists
 * its candidates first, if the calls at stake are worth that.
 */
public record StoppedByLimits(Rel plan, Estimator estimator) {
  /**
   * Whether each LIMIT paces all the calls below it, through at most one gate. A second gate would
   * spend the slack again, and a group or a window reads ahead to find its end.
   */
  public boolean keepsThePromise() {
    return SharedQueries.nodes(plan).stream().allMatch(node -> looseCalls(node).isEmpty());
  }

  /** All the calls below a node, if it is a LIMIT that may let some make too many. */
  private static List<Rel> looseCalls(Rel node) {
    if (!isLimitOrCount(node) || (isLimit(node) && isTight(node))) {
      return List.of();
    }
    Rel rows =
        node instanceof Rel.Filter(Rel.Window window, _)
            ? GatedCalls.of(window.input()).map(gated -> gated.calls().input()).orElse(window)
            : node;
    return SharedQueries.nodes(rows).stream().filter(Rel.Calls.class::isInstance).toList();
  }

  /** Whether it is a LIMIT, or what is left of one that holds for each outer row. */
  public static boolean isLimitOrCount(Rel node) {
    return isLimit(node)
        || (node instanceof Rel.Filter(Rel.Window window, Term kept)
            && RowNumbers.bounds(window, kept).findAny().isPresent());
  }

  private static boolean isTight(Rel limit) {
    return pacesAll(limit)
        && groupsIn(limit)
            .map(node -> GatedCalls.of(node).map(gated -> gated.calls().input()).orElse(node))
            .flatMap(CallSites::calls)
            .findAny()
            .isEmpty();
  }

  /** Whether all that it wastes is the way to the row that ends its last group. */
  private static boolean onlyReadsAhead(Rel node) {
    return node instanceof Rel.Limit limit
        && limit.offset() == 0
        && pacesAll(limit)
        && groupsIn(limit).count() == 1
        // Of a union's rows, a set operation or a full join may drop any number that passed.
        && Rels.nodes(limit).stream().noneMatch(Rel.SetOperation.class::isInstance);
  }

  private static boolean pacesAll(Rel limit) {
    return callsIn(pacedBy(limit)).count() == CallSites.calls(limit).count();
  }

  /** The nodes between a LIMIT and its calls that take rows in groups. */
  private static Stream<Rel> groupsIn(Rel limit) {
    return pacedBy(limit).stream()
        .filter(node -> node instanceof Rel.Aggregate || node instanceof Rel.Window)
        .filter(node -> CallSites.calls(node).findAny().isPresent());
  }

  /** Whether another plan has trials, stops every call that this one stops, and is affordable. */
  public boolean isBetteredBy(Rel other) {
    List<Rel> trials =
        SharedQueries.nodes(other).stream()
            .flatMap(
                node ->
                    node instanceof Rel.KeepCandidates kept
                        ? Trials.chain(kept).stream()
                        : Stream.empty())
            .toList();
    double atStake =
        SharedQueries.nodes(plan).stream()
            .filter(node -> !onlyReadsAhead(node))
            .mapToDouble(node -> looseCalls(node).stream().mapToDouble(this::inputs).sum())
            .max()
            .orElse(0);
    return !trials.isEmpty()
        && written(unreached(plan)).containsAll(written(unreached(other)))
        && written(unlimited(plan)).containsAll(written(unlimited(other)))
        && !asksMore(unlimited(other), unlimited(plan))
        && trials.stream().allMatch(node -> isAffordable(node, atStake));
  }

  /**
   * One written call can have a cheap copy and an expensive one, and the first does not excuse
   * both.
   */
  private boolean asksMore(List<Rel> calls, List<Rel> others) {
    // The same rows may be estimated somewhat differently in two plans.
    return calls.stream().mapToDouble(this::inputs).sum()
        > 2 * others.stream().mapToDouble(this::inputs).sum();
  }

  private boolean isAffordable(Rel node, double calls) {
    return switch (node) {
      case Rel.Join join ->
          estimator.of(join.right()).isWorthHolding(Rels.variables(join.right()), calls)
              && Demand.isWorthSorting(estimator.of(join.right()).rows(), calls);
      case Rel.TryCandidates tried -> Demand.isWorthSorting(estimator.of(tried).rows(), calls);
      default -> true;
    };
  }

  private double inputs(Rel calls) {
    Estimate rows = estimator.of(Rels.inputs(calls).getFirst());
    return CallSites.callsOf(calls)
        .mapToDouble(
            call ->
                call.site().model().reuseAnswers() ? rows.distinct(call.arguments()) : rows.rows())
        .sum();
  }

  /** The calls that lie below an outermost LIMIT which does not pace them. */
  private static List<Rel> unreached(Rel plan) {
    return SharedQueries.relations(plan).stream().flatMap(StoppedByLimits::unreachedIn).toList();
  }

  private static Stream<Rel> unreachedIn(Rel rel) {
    if (!isLimit(rel)) {
      return Rels.inputs(rel).stream().flatMap(StoppedByLimits::unreachedIn);
    }
    Set<Rel> reached = Sets.newIdentityHashSet();
    reached.addAll(pacedBy(rel));
    return SharedQueries.nodes(rel).stream()
        .filter(node -> node instanceof Rel.Calls && !reached.contains(node));
  }

  private static List<Rel> unlimited(Rel rel) {
    return unreached(rel).stream().filter(calls -> !Rels.isLimited(calls)).toList();
  }

  /** The nodes from a LIMIT down to the lowest calls that it paces. */
  private static List<Rel> pacedBy(Rel limit) {
    List<Rel> stream = new ArrayList<>();
    for (Rel node = Rels.inputs(limit).getFirst();
        passesOn(node);
        node = Rels.inputs(node).getFirst()) {
      stream.add(node);
    }
    return stream;
  }

  private static boolean passesOn(Rel node) {
    return switch (node) {
      case Rel.Calls calls -> calls.isStopped();
      case Rel.Limit limit -> limit.passesDemand();
      case Rel.KeepCandidates kept -> kept.pace() != Pace.NONE;
      case Rel.Cutoff _ -> false;
      default -> node instanceof Rel.Unary || node instanceof Rel.Join;
    };
  }

  private static boolean isLimit(Rel node) {
    return node instanceof Rel.Limit limit && limit.count() != Limit.ALL;
  }

  private static Stream<Rel.CallValue> callsIn(List<Rel> nodes) {
    return nodes.stream().flatMap(CallSites::callsOf);
  }

  private static Set<Integer> written(List<Rel> nodes) {
    return callsIn(nodes).map(Rel.CallValue::written).collect(Collectors.toSet());
  }
}
