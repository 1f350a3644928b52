package dev.lanternfish.planner.physical;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.library.Functions;
import dev.lanternfish.plan.Aggregate;
import dev.lanternfish.plan.AggregateCall;
import dev.lanternfish.plan.GroupingSets;
import dev.lanternfish.plan.PlanNode;
import dev.lanternfish.plan.Window;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.Terms;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Plans aggregates, grouping sets and windows, which all need a group's rows in one task. */
record AggregatePlanner(FlowBuilder flows) {
  Flow aggregate(Rel.Aggregate aggregate, Flow input) {
    Operands operands = flows.operands(input, Set.of(), Rels.terms(aggregate));
    List<Term> keys = aggregate.keyValues();
    List<Variable> results = Rels.defined(aggregate);
    boolean splits = aggregate.calls().stream().allMatch(call -> stateType(call) != null);
    if (operands.flow().keepsTogether(operands.variables(keys)) || !splits) {
      Flow grouped = flows.groupBy(operands.flow(), operands.variables(keys));
      PlanNode single =
          new Aggregate(
              grouped.node(),
              Aggregate.Step.SINGLE,
              operands.columns(keys),
              calls(aggregate.calls(), operands));

      return flows
          .then(grouped, single, results)
          .withAliases(operands.aliases(aggregate.keys()))
          .withOrder(single.isPaced());
    }
    List<AggregateCall> calls = calls(aggregate.calls(), operands);
    Flow partial =
        flows.then(
            operands.flow(),
            new Aggregate(
                operands.flow().node(), Aggregate.Step.PARTIAL, operands.columns(keys), calls),
            results);
    Flow grouped = flows.groupBy(partial, results.subList(0, keys.size()));
    return flows.then(
        grouped,
        new Aggregate(
            grouped.node(),
            Aggregate.Step.FINAL,
            IntStream.range(0, keys.size()).boxed().toList(),
            calls),
        results);
  }

  static List<AggregateCall> calls(List<Rel.AggregateValue> calls, Operands operands) {
    return calls.stream()
        .map(
            call ->
                new AggregateCall(
                    call.function(),
                    operands.columns(call.arguments()),
                    Terms.types(call.arguments()),
                    call.distinct(),
                    operands.optionalColumn(call.filter()),
                    operands.sortKeys(call.orderBy()),
                    call.variable().type(),
                    Objects.requireNonNullElse(stateType(call), call.variable().type())))
        .toList();
  }

  /** Null if the call cannot be computed in parts. */
  private static @Nullable SqlType stateType(Rel.AggregateValue call) {
    return call.distinct() || !call.orderBy().isEmpty()
        ? null
        : Functions.aggregateStateType(call.function(), Terms.types(call.arguments()));
  }

  Flow expand(Rel.Expand expand, Flow input, Set<Variable> needed) {
    // Each key gets a column of its own, since a set names its keys by column.
    List<Assignment> keys =
        expand.keys().stream()
            .map(key -> new Assignment(key.variable().fresh(), key.value()))
            .toList();
    Flow keyed = flows.compute(input, needed, keys);
    List<Integer> columns = keys.stream().map(key -> keyed.column(key.variable())).toList();
    List<List<Integer>> sets =
        expand.sets().stream().map(set -> set.stream().map(columns::get).toList()).toList();
    return flows
        .extend(keyed, new GroupingSets(keyed.node(), columns, sets), Rels.defined(expand))
        .withOrder(false);
  }

  Flow window(Rel.Window window, Flow input, Set<Variable> needed) {
    Operands operands = flows.operands(input, needed, Rels.terms(window));
    Flow grouped = flows.groupBy(operands.flow(), operands.variables(window.partitionBy()));
    List<Window.Function> functions = new ArrayList<>();
    for (Rel.WindowValue call : window.calls()) {
      Rel.Frame frame = call.frame();
      functions.add(
          new Window.Function(
              call.function(),
              operands.columns(call.arguments()),
              operands.optionalColumn(call.filter()),
              new Window.Frame(
                  frame.unit(),
                  bound(frame.start(), operands),
                  bound(frame.end(), operands),
                  frame.exclusion()),
              call.variable().type()));
    }
    PlanNode node =
        new Window(
            grouped.node(),
            operands.columns(window.partitionBy()),
            operands.sortKeys(window.orderBy()),
            functions,
            operands.sortKeys(
                window.calls().stream()
                    .flatMap(call -> call.peerOrder().stream())
                    .distinct()
                    .toList()));
    return flows.extend(grouped, node, Rels.defined(window)).withOrder(node.isPaced());
  }

  private static Window.Bound bound(Rel.Bound bound, Operands operands) {
    return new Window.Bound(bound.kind(), operands.optionalColumn(bound.offset()));
  }
}
