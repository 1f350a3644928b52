package dev.lanternfish.planner.estimate;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.EstimateCall;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Rels;
import dev.lanternfish.planner.algebra.SharedQueries;
import dev.lanternfish.planner.algebra.Terms;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Drops the estimates that nothing reads, since a sample grows for all those of its aggregate. An
 * aggregate keeps at least one, or it would ask about all its rows.
 *
 * <pre>
 * Output a                          Output a
 *   Aggregate a := estimate_share     Aggregate a := estimate_share
 *             b := estimate_avg
 * </pre>
 */
public final class DropUnreadEstimates {
  private DropUnreadEstimates() {}

  public static Rel apply(Rel plan, List<Variable> outputs) {
    if (EstimateSite.nodes(plan).noneMatch(EstimateCall::isIn)) {
      return plan;
    }
    Set<Variable> read = read(plan, outputs);
    return SharedQueries.everywhere(
        plan,
        rel ->
            Rels.rewrite(
                rel, node -> EstimateCall.isIn(node) ? narrow((Rel.Aggregate) node, read) : node));
  }

  private static Rel narrow(Rel.Aggregate groups, Set<Variable> read) {
    List<Rel.AggregateValue> kept = new ArrayList<>(groups.calls());
    kept.removeIf(call -> EstimateCall.is(call) && !read.contains(call.variable()));
    if (kept.stream().noneMatch(EstimateCall::is)) {
      groups.calls().stream()
          .filter(EstimateCall::is)
          .min(Comparator.comparing(call -> EstimateCall.of(call).relative()))
          .ifPresent(kept::add);
    }
    // Values that are unread too may still name the others.
    return Rels.compute(
        new Rel.Aggregate(groups.input(), groups.keys(), List.copyOf(kept)),
        groups.calls().stream()
            .filter(call -> !kept.contains(call))
            .map(call -> new Assignment(call.variable(), Terms.nullOf(call.variable().type())))
            .toList());
  }

  private static Set<Variable> read(Rel plan, List<Variable> outputs) {
    Set<Variable> roots = new HashSet<>(outputs);
    SetMultimap<Variable, Variable> needs = HashMultimap.create();
    for (Rel node : EstimateSite.nodes(plan).toList()) {
      switch (node) {
        case Rel.Compute compute ->
            compute
                .assignments()
                .forEach(one -> needs.putAll(one.variable(), Terms.variables(one.value())));
        case Rel.Shared reader -> {
          Streams.forEachPair(reader.variables().stream(), reader.columns().stream(), needs::put);
          roots.addAll(Terms.variables(reader.arguments()));
        }
        default -> roots.addAll(Terms.variables(Rels.terms(node)));
      }
      Rels.subqueries(node).forEach(subquery -> roots.addAll(Terms.variables(subquery.value())));
    }
    return ImmutableSet.copyOf(Traverser.<Variable>forGraph(needs::get).breadthFirst(roots));
  }
}
