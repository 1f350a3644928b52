package dev.lanternfish.planner.rewrite;

import dev.lanternfish.expr.function.FunctionKind;
import dev.lanternfish.expr.library.Functions;
import dev.lanternfish.plan.JoinKind;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.algebra.Sharing;
import dev.lanternfish.planner.algebra.Terms;
import dev.lanternfish.planner.cost.Estimator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Computes aggregates over whole partitions of a large table by reading it twice. All workers share
 * both readings, where a window would bring each partition to one thread and hold it.
 *
 * <pre>
 * Window sum(x) by k     Join on k IS NOT DISTINCT FROM key
 *   Scan                   Scan
 *                          Aggregate sum(x) by key := k
 *                            Scan
 * </pre>
 */
public record JoinPartitionTotals(Estimator estimator, long smallRows) {
  public Rel apply(Rel rel) {
    // A LIMIT stops calls by the window's order.
    return SharedQueries.relations(rel).stream().anyMatch(Rels::hasCalls)
        ? rel
        : inOne(SharedQueries.rewrite(rel, this::inOne));
  }

  private Rel inOne(Rel rel) {
    return Rels.rewrite(
        rel, node -> node instanceof Rel.Window window && pays(window) ? join(window) : node);
  }

  private boolean pays(Rel.Window window) {
    return window.orderBy().isEmpty()
        && window.calls().stream().allMatch(JoinPartitionTotals::isTotal)
        && isTable(window.input())
        && Rels.free(window).isEmpty()
        && Sharing.canCopy(window.input())
        && Rels.terms(window).stream().noneMatch(Terms::isVolatile)
        && estimator.of(window.input()).rows() > smallRows;
  }

  private static boolean isTotal(Rel.WindowValue call) {
    return call.frame().equals(Rel.Frame.DEFAULT)
        && Functions.kindOf(call.function()).equals(Optional.of(FunctionKind.AGGREGATE))
        && Functions.aggregateStateType(call.function(), Terms.types(call.arguments())) != null;
  }

  private static boolean isTable(Rel rel) {
    return switch (rel) {
      case Rel.Scan scan -> scan.source() instanceof ScanSource.Table;
      case Rel.Filter _, Rel.Compute _ -> isTable(((Rel.Unary) rel).input());
      default -> false;
    };
  }

  private static Rel join(Rel.Window window) {
    Map<Variable, Variable> renamed = new HashMap<>();
    Rel.Window copy = (Rel.Window) Rels.copy(window, renamed);
    List<Assignment> keys = new ArrayList<>();
    List<Term> same = new ArrayList<>();
    for (Term key : window.partitionBy()) {
      keys.add(Assignment.of("key", Terms.substitute(key, renamed)));
      same.add(Logic.notDistinct(key, keys.getLast().variable()));
    }
    List<Rel.AggregateValue> totals = new ArrayList<>();
    for (Rel.WindowValue call : copy.calls()) {
      totals.add(
          new Rel.AggregateValue(
              window.calls().get(totals.size()).variable(),
              call.function(),
              call.arguments(),
              false,
              call.filter(),
              List.of()));
    }
    return new Rel.Join(
        JoinKind.INNER,
        window.input(),
        new Rel.Aggregate(copy.input(), keys, totals),
        Logic.and(same));
  }
}
