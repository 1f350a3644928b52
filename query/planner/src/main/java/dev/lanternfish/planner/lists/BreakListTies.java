package dev.lanternfish.planner.lists;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.plan.Window;
import dev.lanternfish.plan.logical.Ordering;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.RowOrigins;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.rewrite.SpellOutOrder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * In a statement where a collected list reaches a question, makes every list break the ties of its
 * order by {@link RowOrigins}. Lists over the same rows then agree with each other and with the
 * next run's, wherever they are collected.
 *
 * <pre>
 * Aggregate array_agg(id)          Aggregate array_agg(id ORDER BY file, position)
 *   Scan id                   =>     Scan id, file, position
 * </pre>
 */
public final class BreakListTies {
  /** They number or pick rows with no regard to frames or peers. */
  private static final Set<String> BY_POSITION = Set.of("row_number", "ntile", "lag", "lead");

  private final RowOrigins origins = RowOrigins.acrossReaders();

  /** The lists that have neither an order nor an origin. */
  private final Set<Term> unordered = new HashSet<>();

  private BreakListTies() {}

  /** Runs once subqueries are joins, and lists that nothing reads are gone. */
  public static Rel apply(Rel rel) {
    CollectedLists lists = new CollectedLists(rel);
    if (!lists.reachAQuestion()
        || SharedQueries.nodes(rel).stream()
            .allMatch(
                node ->
                    withTies(node).isEmpty()
                        && !(node instanceof Rel.Window || node instanceof Rel.Limit))) {
      return rel;
    }
    var rule = new BreakListTies();
    Rel ordered =
        SharedQueries.everywhere(
            rule.origins.throughSharedQueries(rel), each -> Rels.rewrite(each, rule::order));
    lists.calls().forEach(call -> rule.requirePairable(call, lists));
    return ordered;
  }

  private void requirePairable(Term.ModelAnswer call, CollectedLists lists) {
    Set<Term> paired = lists.in(CollectedLists.labelsAndDescriptions(call));
    if (!Collections.disjoint(paired, unordered)
        && paired.stream().map(lists::collectorOf).distinct().count() > 1) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "labels and descriptions that are collected apart, from rows in no order, cannot be paired:"
              + " give both the same ORDER BY, or collect both in one SELECT");
    }
  }

  /** A list's own ORDER BY, or else the order of its rows. */
  static List<Ordering> orderOf(Rel.AggregateValue list, Rel rows) {
    return list.orderBy().isEmpty() && !list.distinct() ? Rels.order(rows) : list.orderBy();
  }

  /** The node's lists in which the order of tied rows can show. */
  private static Set<Variable> withTies(Rel node) {
    Set<Variable> lists = new HashSet<>(CollectedLists.collectedBy(node));
    if (node instanceof Rel.Aggregate aggregate) {
      aggregate.calls().stream()
          .filter(call -> lists.contains(call.variable()) && CollectedLists.isSortedByValue(call))
          .forEach(call -> lists.remove(call.variable()));
    }
    return lists;
  }

  private Rel order(Rel node) {
    if (CollectedLists.collectedBy(node).isEmpty()) {
      return node;
    }
    Rel collector = Rels.mapInputs(node, this::orderPicks);
    Set<Variable> lists = withTies(collector);
    if (lists.isEmpty()) {
      return collector;
    }
    return collector instanceof Rel.Aggregate aggregate
        ? orderGroups(aggregate, lists)
        : orderFrames((Rel.Window) collector, lists);
  }

  /** A {@code row_number}, DISTINCT ON or LIMIT beneath a list picks among tied rows too. */
  private Rel orderPicks(Rel rows) {
    // A sort would keep such a LIMIT from stopping its input.
    if (rows instanceof Rel.Limit && Rels.order(rows).isEmpty()) {
      return rows;
    }
    Rel node = Rels.mapInputs(rows, this::orderPicks);
    if (node instanceof Rel.Limit limit && !limit.keepsAll()) {
      return origins
          .of(limit.input())
          .map(input -> Rels.withInput(limit, input.rel()))
          .orElse(node);
    }
    return node instanceof Rel.Window window && withTies(window).isEmpty()
        ? orderFrames(window, Set.of())
        : node;
  }

  /** Whether the key only numbers stored rows as they arrive, as that of a recursion does. */
  private static boolean isArrivalOrder(Ordering key, Rel rows) {
    return Rels.allNodes(rows).stream()
        .filter(node -> node instanceof Rel.Numbered && Rels.defined(node).contains(key.value()))
        .flatMap(numbered -> SharedQueries.nodes(numbered).stream())
        .anyMatch(Rel.Scan.class::isInstance);
  }

  private Rel orderGroups(Rel.Aggregate aggregate, Set<Variable> lists) {
    Optional<RowOrigins.Traced> rows = origins.of(aggregate.input());
    List<Rel.AggregateValue> calls = new ArrayList<>();
    for (Rel.AggregateValue call : aggregate.calls()) {
      if (!lists.contains(call.variable())) {
        calls.add(call);
        continue;
      }
      List<Ordering> orderBy = new ArrayList<>(orderOf(call, aggregate.input()));
      // DISTINCT makes groups, whose origin is their key. PostgreSQL sorts them too.
      orderBy.addAll(
          call.distinct()
              ? List.of(Ordering.ascending(call.arguments().getFirst()))
              : rows.map(RowOrigins.Traced::order).orElse(List.of()));
      if (orderBy.isEmpty() || isArrivalOrder(orderBy.getFirst(), aggregate.input())) {
        unordered.add(call.variable());
      }
      calls.add(call.withOrder(orderBy));
    }
    return new Rel.Aggregate(
        rows.map(RowOrigins.Traced::rel).orElse(aggregate.input()), aggregate.keys(), calls);
  }

  /** Further keys would part a row from its peers, so the functions that see peers stay behind. */
  private Rel orderFrames(Rel.Window window, Set<Variable> lists) {
    RowOrigins.Traced rows = origins.of(window.input()).orElse(null);
    Predicate<Rel.WindowValue> moves =
        call ->
            SpellOutOrder.seesOrder(call)
                && (window.orderBy().isEmpty()
                    || BY_POSITION.contains(call.function())
                    || ignoresPeers(call.frame()));
    boolean keysDraw =
        Stream.concat(window.partitionBy().stream(), window.orderBy().stream().map(Ordering::value))
            .anyMatch(Terms::isVolatile);
    if (rows == null
        || keysDraw
        || window.calls().stream().noneMatch(moves)
        || !window.calls().stream()
            .filter(call -> lists.contains(call.variable()))
            .allMatch(moves)) {
      if (window.orderBy().isEmpty()) {
        unordered.addAll(lists);
      }
      return window;
    }
    return SpellOutOrder.sortedApart(
        window,
        rows.rel(),
        Stream.concat(window.orderBy().stream(), rows.order().stream()).toList(),
        moves);
  }

  private static boolean ignoresPeers(Rel.Frame frame) {
    return frame.unit() == Window.Unit.ROWS
        || (frame.start().kind() == Window.BoundKind.UNBOUNDED_PRECEDING
            && frame.end().kind() == Window.BoundKind.UNBOUNDED_FOLLOWING);
  }
}
