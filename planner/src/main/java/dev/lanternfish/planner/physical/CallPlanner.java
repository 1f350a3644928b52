package dev.lanternfish.planner.physical;

import com.google.common.collect.Sets;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.Ask;
import dev.lanternfish.plan.FirstMatch;
import dev.lanternfish.plan.GroupGate;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.ModelCall;
import dev.lanternfish.plan.Pace;
import dev.lanternfish.plan.Sort;
import dev.lanternfish.plan.SortKey;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Ordering;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.AnyRow;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Plans the nodes that call models. */
record CallPlanner(FlowBuilder flows) {
  Flow calls(Rel.Calls calls, Flow input) {
    List<Variable> wide =
        Stream.concat(input.columns().stream(), Rels.defined(calls).stream()).toList();
    return flows.then(
        input,
        new ModelCall(
            input.node(),
            calls.steps().stream().map(step -> step(step, wide)).toList(),
            IntStream.range(0, wide.size()).boxed().toList(),
            input.ordered(),
            calls.limit(),
            calls.pace()),
        wide);
  }

  private static ModelCall.Step step(Rel.CallStep step, List<Variable> wide) {
    List<Ask> asks =
        step.calls().stream()
            .map(
                call ->
                    new Ask(
                        call.site(),
                        call.guard().equals(Logic.TRUE) ? null : Terms.toExpr(call.guard(), wide),
                        call.arguments().stream()
                            .map(argument -> Terms.toExpr(argument, wide))
                            .toList()))
            .toList();
    return new ModelCall.Step(asks, step.keep() == null ? null : Terms.toExpr(step.keep(), wide));
  }

  /**
   * Sorts the rows into their groups, and then by their other columns, so that every run asks about
   * the same ones.
   *
   * @param order of the groups, over their keys
   */
  Flow firstMatch(AnyRow any, List<Ordering> order, Flow input) {
    Pace pace = any.calls().pace();
    Set<Term> sortedBy = new LinkedHashSet<>(any.keys());
    sortedBy.addAll(input.columns());
    List<Ordering> total =
        Stream.concat(order.stream(), sortedBy.stream().map(Ordering::ascending)).toList();
    Operands operands =
        flows.operands(
            input, Set.copyOf(input.columns()), total.stream().map(Ordering::value).toList());
    List<SortKey> keys = distinctColumns(operands.sortKeys(total));
    Flow rows =
        pace == Pace.NONE
            ? flows.groupBy(operands.flow(), operands.variables(any.keys()))
            : operands.flow();
    Flow sorted = flows.then(rows, new Sort(rows.node(), keys), rows.columns());
    Flow grouped = (pace == Pace.NONE ? sorted : flows.merge(sorted, keys)).withOrder(false);

    Variable group = new Variable("group", SqlType.BIGINT);
    Flow gated =
        flows.extend(
            grouped, new GroupGate(grouped.node(), operands.columns(any.keys())), List.of(group));
    Rel.Calls calls = new Rel.Calls(any.calls().input(), any.calls().steps(), Limit.ALL, Pace.NONE);
    Flow tested =
        flows.project(
            flows.compute(
                calls(calls, gated),
                Sets.union(Set.of(group), Terms.variables(any.test())),
                List.of()),
            List.of(new Assignment(group, group), Assignment.of("passes", any.test())));
    return flows
        .then(
            tested,
            new FirstMatch(tested.node(), !order.isEmpty(), pace),
            Rels.defined(any.aggregate()))
        .withAliases(operands.aliases(any.aggregate().keys()))
        .withOrder(!order.isEmpty());
  }

  private static List<SortKey> distinctColumns(List<SortKey> keys) {
    Set<Integer> seen = new HashSet<>();
    return keys.stream().filter(key -> seen.add(key.column())).toList();
  }
}
