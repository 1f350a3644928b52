package dev.lanternfish.planner.calls;

import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.Pace;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Ordering;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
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
 * whose other side can be held, and aggregates of sorted rows. A sort in between moves below the
 * calls.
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
      case Rel.Sort sort when order.isEmpty() -> throughSort(sort, pace);
      case Rel.Filter filter ->
          pace(filter.input(), order, Pace.AHEAD).map(input -> input.under(filter));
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
      default -> Optional.empty();
    };
  }

  private Optional<Paced> throughSort(Rel.Sort sort, Pace pace) {
    return pace(sort.input(), sort.orderBy(), pace)
        .map(
            input ->
                new Paced(
                    input.order.size() == sort.orderBy().size()
                        ? input.rel
                        : new Rel.Sort(input.rel, sort.orderBy(), input.order.size()),
                    List.of()));
  }

  private Optional<Paced> throughLeft(Rel.Join join, List<Ordering> order, Pace pace) {
    boolean pads = join.kind() == JoinKind.LEFT || join.kind() == JoinKind.SINGLE;
    // Padded rows leave after the others of their page.
    if (join.kind() == JoinKind.FULL
        || (pads && !order.isEmpty())
        || !estimator.of(join.right()).fitsOneTask(Rels.variables(join.right()))) {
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
    List<Ordering> ofGroups = known(aggregate.input(), substitute(order, aggregate.keys()));
    double groups = estimator.of(aggregate.input()).knownDistinct(aggregate.keyValues());
    if (ofGroups.size() < order.size() || groups / 2 < limit.rowsRead()) {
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
        .map(rows -> new Paced(Rels.withInput(aggregate, rows.rel), order));
  }

  private Optional<Paced> throughFirstMatch(
      Rel.Aggregate aggregate, Rel.Calls calls, List<Ordering> order) {
    Rel rows = calls.input();
    return knownIn(rows, substitute(order, aggregate.keys()))
        .map(
            known ->
                sorted(rows, known)
                    .under(paced(calls, Pace.AHEAD))
                    .under(aggregate)
                    .orderedAs(order));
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
    List<Ordering> known = known(rel, order);
    if (known.size() == order.size()) {
      return Optional.of(known);
    }
    Estimate size = estimator.of(rel);
    double runs = size.distinct(known.stream().map(Ordering::value).toList());
    return known.isEmpty() || size.rows() > runs * MAX_TIES ? Optional.empty() : Optional.of(known);
  }
}
