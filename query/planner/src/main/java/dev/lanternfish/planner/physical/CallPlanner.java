package dev.lanternfish.planner.physical;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.Ask;
import dev.lanternfish.plan.FirstMatch;
import dev.lanternfish.plan.FirstRows;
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
import dev.lanternfish.planner.algebra.GatedCalls;
import dev.lanternfish.planner.algebra.Logic;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import java.util.ArrayList;
import java.util.HashSet;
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
                        Stream.concat(call.arguments().stream(), call.rowKey().stream())
                            .map(argument -> Terms.toExpr(argument, wide))
                            .toList()))
            .toList();
    return new ModelCall.Step(asks, step.keep() == null ? null : Terms.toExpr(step.keep(), wide));
  }

  /**
   * @param order of the groups, over their keys
   */
  Flow firstMatch(GatedCalls any, List<Ordering> order, Flow input) {
    Rel.Aggregate aggregate = (Rel.Aggregate) any.node();
    Pace pace = any.calls().pace();
    boolean keepsOrder = !order.isEmpty() || input.node().isPaced();
    Operands gated = gate(any, order, input);
    Flow tested = test(any, gated.flow(), Set.of());
    return flows
        .then(tested, new FirstMatch(tested.node(), keepsOrder, pace), Rels.defined(aggregate))
        .withAliases(gated.aliases(aggregate.keys()))
        .withOrder(keepsOrder);
  }

  Flow firstPassing(GatedCalls first, List<Ordering> order, Flow input, Set<Variable> needed) {
    Flow tested = test(first, gate(first, order, input).flow(), needed);
    FirstRows node = new FirstRows(tested.node(), first.count(), first.calls().pace());
    Flow rows = flows.then(tested, node, tested.columns());
    return node.isPaced() ? rows.withOrder(true) : flows.filter(rows, rows.columns().get(1));
  }

  /**
   * Rows that would tie are sorted by their other columns, so every run asks about the same ones.
   */
  private Operands gate(GatedCalls gated, List<Ordering> ofGroups, Flow input) {
    List<Term> keys = gated.keys();
    boolean oneTask = keys.isEmpty() || gated.calls().pace() != Pace.NONE;
    List<Ordering> order = new ArrayList<>(ofGroups);
    keys.forEach(key -> order.add(Ordering.ascending(key)));
    order.addAll(gated.inGroup());
    input.columns().forEach(column -> order.add(Ordering.ascending(column)));
    Operands operands =
        flows.operands(
            input,
            Set.copyOf(input.columns()),
            Stream.concat(order.stream().map(Ordering::value), gated.countOfGroup().stream())
                .toList());
    List<SortKey> sortKeys = distinctColumns(operands.sortKeys(order));
    Flow rows =
        oneTask ? operands.flow() : flows.groupBy(operands.flow(), operands.variables(keys));
    // Paced rows come in their groups already.
    Flow sorted =
        rows.node().isPaced()
            ? rows
            : flows.then(rows, new Sort(rows.node(), sortKeys), rows.columns());
    Flow grouped = (oneTask ? flows.merge(sorted, sortKeys) : sorted).withOrder(false);
    return new Operands(
        flows.extend(
            grouped,
            new GroupGate(
                grouped.node(),
                operands.columns(keys),
                operands.columns(gated.ties()),
                gated
                    .countOfGroup()
                    .map(count -> operands.columns(List.of(count)).getFirst())
                    .orElse(null)),
            List.of(new Variable("group", SqlType.BIGINT))),
        operands.variables());
  }

  /** The group's number, the test, and the needed columns. The gate does all the pacing. */
  private Flow test(GatedCalls gated, Flow rows, Set<Variable> needed) {
    Rel.Calls calls = gated.calls();
    Variable group = rows.columns().getLast();
    Flow asked = calls(new Rel.Calls(calls.input(), calls.steps(), Limit.ALL, Pace.NONE), rows);
    List<Assignment> outputs =
        new ArrayList<>(
            List.of(new Assignment(group, group), Assignment.of("passes", gated.test())));
    asked.columns().stream()
        .filter(needed::contains)
        .forEach(column -> outputs.add(new Assignment(column, column)));
    Set<Variable> carried = Terms.variables(Terms.definitions(outputs).values());
    return flows.project(flows.compute(asked, carried, List.of()), outputs);
  }

  private static List<SortKey> distinctColumns(List<SortKey> keys) {
    Set<Integer> seen = new HashSet<>();
    return keys.stream().filter(key -> seen.add(key.column())).toList();
  }
}
