package dev.lanternfish.planner.calls;

import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.Pace;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Ordering;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Equality;
import dev.lanternfish.planner.algebra.GatedCalls;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.cost.Estimate;
import dev.lanternfish.planner.cost.Estimator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Lets each LIMIT stop the calls below it. Calls just below it are told its count. Those further
 * down are paced by it, if the nodes in between can stream: filters, set-returning functions, joins
 * whose other side can be held, and aggregates and windows of sorted rows. A sort in between moves
 * below the calls.
 */
public final class PaceCalls {
  /** If more rows than this tie on the keys that could be sorted first, pacing only slows them. */
  private static final double MAX_TIES = 100;

  /**
   * A relation whose calls are paced.
   *
   * @param order the first keys of the wanted order, which its rows have
   */
  private record Paced(Rel rel, List<Ordering> order) {
    Paced under(Rel node) {
      return new Paced(Rels.withInput(node, rel), order);
    }

    /** The same rows, for a node that knows the order by other terms. */
    Paced orderedAs(List<Ordering> wanted) {
      return new Paced(rel, wanted.subList(0, order.size()));
    }
  }

  private final Rel.Limit limit;
  private final Estimator estimator;

  private PaceCalls(Rel.Limit limit, Estimator estimator) {
    this.limit = limit;
    this.estimator = estimator;
  }

  public static Rel apply(Rel rel, Estimator estimator) {
    return Rels.rewrite(
        rel,
        node ->
            node instanceof Rel.Limit limit && limit.count() != Limit.ALL
                ? Rels.withInput(limit, new PaceCalls(limit, estimator).input())
                : node);
  }

  private Rel input() {
    return limit.input() instanceof Rel.Calls calls
        ? new Rel.Calls(pacedOrAsIs(calls.input()), calls.steps(), limit.rowsRead(), Pace.NONE)
        : pacedOrAsIs(limit.input());
  }

  private Rel pacedOrAsIs(Rel rel) {
    return pace(rel, List.of(), Pace.EXACT).map(Paced::rel).orElse(rel);
  }

  private Optional<Paced> pace(Rel rel, List<Ordering> order, Pace pace) {
    return switch (rel) {
      case Rel.Sort sort when order.isEmpty() ->
          inOrder(sort.input(), sort.orderBy(), pace).map(sorted -> new Paced(sorted, List.of()));
      case Rel.Filter filter ->
          pace(filter.input(), order, Pace.AHEAD).map(input -> input.under(filter));
      case Rel.Barrier barrier
          when order.stream().map(Ordering::value).allMatch(Terms::cannotFail) ->
          pace(barrier.input(), order, pace).map(input -> input.under(barrier));
      case Rel.Numbered numbered ->
          knownIn(numbered.input(), order)
              .flatMap(known -> pace(numbered.input(), known, pace))
              .map(input -> input.under(numbered));
      case Rel.Compute compute -> {
        List<Ordering> lowered = substitute(order, compute.assignments());
        yield pace(compute.input(), lowered, pace)
            .map(input -> input.under(compute).orderedAs(order));
      }
      case Rel.Generate generate ->
          knownIn(generate.input(), order)
              .flatMap(known -> pace(generate.input(), known, pace))
              .map(input -> input.under(generate));
      case Rel.Join join ->
          throughLeft(join, order, pace)
              .or(
                  () ->
                      join.kind() == JoinKind.INNER
                          ? throughLeft(Rels.rejoin(join, join.right(), join.left()), order, pace)
                          : Optional.empty());
      case Rel.Calls calls ->
          knownIn(calls.input(), order)
              .map(
                  known ->
                      pace(calls.input(), known, pace)
                          .orElseGet(() -> sorted(calls.input(), known)))
              .map(input -> input.under(paced(calls, pace)));
      case Rel.Aggregate aggregate ->
          GatedCalls.of(aggregate)
              .map(any -> throughFirstMatch(aggregate, any.calls(), order))
              .orElseGet(() -> throughGroups(aggregate, order));
      case Rel.FirstPassing first ->
          GatedCalls.of(first).flatMap(gated -> throughFirstPassing(gated, order));
      case Rel.Window window -> throughWindow(window, order, pace);
      default -> Optional.empty();
    };
  }

  /** The relation in the whole of this order. */
  private Optional<Rel> inOrder(Rel rel, List<Ordering> order, Pace pace) {
    return pace(rel, order, pace)
        .map(
            input ->
                input.order.size() == order.size()
                    ? input.rel
                    : new Rel.Sort(input.rel, order, input.order.size()));
  }

  private Optional<Paced> throughWindow(Rel.Window window, List<Ordering> order, Pace pace) {
    WindowOrder rows = WindowOrder.of(window, order);
    List<Ordering> kept = order.subList(0, rows.keptKeys());
    boolean streams =
        window.calls().stream().allMatch(call -> WindowOrder.needsOnlyNearRows(window, call))
            || hasManyGroups(window.input(), window.partitionBy());
    return streams && leavesFewTies(window, kept, order)
        ? inOrder(window.input(), rows.keys(), pace)
            .map(input -> new Paced(Rels.withInput(window, input), kept))
        : Optional.empty();
  }

  /** The gate gives its rows in the order of their groups. */
  private Optional<Paced> throughFirstPassing(GatedCalls first, List<Ordering> order) {
    Rel rows = first.calls().input();
    List<Ordering> ofGroups =
        order.stream().takeWhile(key -> first.keys().contains(key.value())).toList();
    double most = estimator.of(rows).distinct(first.keys()) * first.count();
    if (first.keys().isEmpty()
        || most <= limit.rowsRead()
        || (ofGroups.isEmpty() && !order.isEmpty())) {
      return Optional.empty();
    }
    return Optional.of(
        sorted(rows, ofGroups).under(paced(first.calls(), Pace.AHEAD)).under(first.node()));
  }

  private Optional<Paced> throughLeft(Rel.Join join, List<Ordering> order, Pace pace) {
    if (join.kind() == JoinKind.FULL
        || !estimator
            .of(join.right())
            .isWorthHolding(Rels.variables(join.right()), estimator.of(join.left()).rows())) {
      return Optional.empty();
    }
    boolean drops = !join.kind().keepsEveryLeftRow();
    return knownIn(join.left(), order)
        .flatMap(known -> pace(join.left(), known, drops ? Pace.AHEAD : pace))
        .map(
            left -> {
              Rel joined = Rels.rejoin(join, left.rel, join.right());
              return new Paced(
                  order.isEmpty() ? joined : new Rel.Sort(joined, left.order, left.order.size()),
                  left.order);
            });
  }

  /** Sorts the rows into their groups, if the LIMIT is expected to leave out most of those. */
  private Optional<Paced> throughGroups(Rel.Aggregate aggregate, List<Ordering> order) {
    List<Ordering> ofGroups = ofGroups(aggregate, aggregate.input(), order);
    List<Ordering> kept = order.subList(0, ofGroups.size());
    // A gate below has done the sorting already, and judges for itself.
    boolean pays =
        aggregate.input() instanceof Rel.FirstPassing
            || hasManyGroups(aggregate.input(), aggregate.keyValues());
    if (!pays || !leavesFewTies(aggregate, kept, order)) {
      return Optional.empty();
    }
    List<Ordering> ofRows =
        Stream.concat(
                ofGroups.stream(),
                aggregate.keys().stream().map(key -> Ordering.ascending(key.value())))
            .distinct()
            .toList();
    return pace(aggregate.input(), ofRows, Pace.AHEAD)
        .filter(rows -> rows.order.size() == ofRows.size())
        .map(rows -> new Paced(Rels.withInput(aggregate, rows.rel), kept));
  }

  private boolean hasManyGroups(Rel rows, List<Term> keys) {
    return hasManyGroups(estimator.of(rows), keys, limit.rowsRead());
  }

  /** Whether a LIMIT that reads so many rows is expected to leave out most of the groups. */
  static boolean hasManyGroups(Estimate rows, List<Term> keys, long rowsRead) {
    return rows.knownDistinct(keys) / 2 >= rowsRead;
  }

  private Optional<Paced> throughFirstMatch(
      Rel.Aggregate aggregate, Rel.Calls calls, List<Ordering> order) {
    Rel rows = calls.input();
    return Optional.of(ofGroups(aggregate, rows, order))
        .filter(known -> leavesFewTies(rows, known, order))
        .map(
            known ->
                sorted(rows, known)
                    .under(paced(calls, Pace.AHEAD))
                    .under(aggregate)
                    .orderedAs(order));
  }

  /** The first keys of the order that an aggregate's rows can be sorted by, with no group torn. */
  private static List<Ordering> ofGroups(Rel.Aggregate aggregate, Rel rows, List<Ordering> order) {
    List<Ordering> sameInGroup =
        order.stream()
            .takeWhile(
                key ->
                    key.value() instanceof Variable
                        || Terms.variables(key.value()).stream()
                            .noneMatch(used -> Equality.hasSpellings(used.type())))
            .toList();
    return known(rows, substitute(sameInGroup, aggregate.keys()));
  }

  private static Rel paced(Rel.Calls calls, Pace pace) {
    return new Rel.Calls(calls.input(), calls.steps(), Limit.ALL, pace);
  }

  private static Paced sorted(Rel rel, List<Ordering> order) {
    return new Paced(order.isEmpty() ? rel : new Rel.Sort(rel, order), order);
  }

  private static List<Ordering> substitute(List<Ordering> order, List<Assignment> assignments) {
    Map<Variable, Term> definitions = Terms.definitions(assignments);
    definitions.values().removeIf(value -> !Terms.canInline(value));
    return order.stream()
        .map(key -> key.withValue(Terms.substitute(key.value(), definitions)))
        .toList();
  }

  /** The first keys of the order that a relation can be sorted by. */
  private static List<Ordering> known(Rel rel, List<Ordering> order) {
    Set<Variable> variables = Rels.variables(rel);
    return order.stream()
        .takeWhile(
            key ->
                variables.containsAll(Terms.variables(key.value()))
                    && !Terms.isVolatile(key.value())
                    && !Terms.needsItsGuard(key.value()))
        .toList();
  }

  /** The same, unless they leave too many ties. */
  private Optional<List<Ordering>> knownIn(Rel rel, List<Ordering> order) {
    return Optional.of(known(rel, order)).filter(known -> leavesFewTies(rel, known, order));
  }

  private boolean leavesFewTies(Rel rel, List<Ordering> first, List<Ordering> order) {
    if (first.size() == order.size()) {
      return true;
    }
    Estimate size = estimator.of(rel);
    double runs = size.distinct(first.stream().map(Ordering::value).toList());
    return !first.isEmpty() && size.rows() <= runs * MAX_TIES;
  }
}
