package dev.lanternfish.planner.physical;

import dev.lanternfish.plan.Fragment.Placement;
import dev.lanternfish.plan.Partitioning;
import dev.lanternfish.plan.PlanNode;
import dev.lanternfish.plan.Recursion;
import dev.lanternfish.plan.RoundSource;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Terms;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Collects the inputs of a {@link Recursion} while its step is planned. */
final class Rounds {
  final Variable round;
  final List<Variable> columns;
  final boolean eachRow;

  /** That of an enclosing recursion. */
  final @Nullable Rounds outer;

  private final List<Flow> invariants = new ArrayList<>();
  private final List<PlanNode> parts = new ArrayList<>();
  private final FlowBuilder flows;

  Rounds(Rel.Recursive recursive, @Nullable Rounds outer, FlowBuilder flows) {
    this.round = recursive.round();
    this.columns = recursive.variables();
    this.eachRow = recursive.repeat() == Rel.Repeat.EACH_ROW;
    this.outer = outer;
    this.flows = flows;
  }

  /** Takes rows that are the same in every round, and returns the source that has them. */
  int addInvariant(Flow rows) {
    invariants.add(rows);
    return invariants.size();
  }

  /** Takes rows that are computed in each round, and returns the source that has them. */
  int addPart(Flow rows) {
    parts.add(rows.node());
    return -parts.size();
  }

  Flow read(List<Integer> sources, List<Variable> columns) {
    return flows.start(
        new RoundSource(sources, Terms.types(columns)), columns, Placement.COORDINATOR, List.of());
  }

  Flow finish(Flow start, Flow step, boolean distinct) {
    boolean local =
        Stream.concat(Stream.of(start), invariants.stream())
            .allMatch(input -> input.placement() == Placement.COORDINATOR);
    Placement placement = local ? Placement.COORDINATOR : Placement.SINGLE;
    // Within another recursion everything is local already, and no exchange can be made.
    UnaryOperator<Flow> fetch =
        input -> outer != null ? input : flows.send(input, Partitioning.GATHER, placement);
    addPart(step);
    PlanNode node =
        new Recursion(
            fetch.apply(start).node(),
            invariants.stream().map(fetch).map(Flow::node).toList(),
            List.copyOf(parts),
            distinct,
            eachRow);
    return flows.start(node, start.columns(), placement, List.of()).withOrder(true);
  }
}
