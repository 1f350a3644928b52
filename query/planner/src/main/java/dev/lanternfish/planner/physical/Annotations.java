package dev.lanternfish.planner.physical;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.plan.PlanNode;
import dev.lanternfish.plan.logical.Variable;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;

/** What EXPLAIN knows about a plan's nodes beyond what workers need. */
public final class Annotations {
  private final IdentityHashMap<PlanNode, List<String>> names = new IdentityHashMap<>();
  private final IdentityHashMap<PlanNode, Double> rows = new IdentityHashMap<>();

  public List<String> columnNames(PlanNode node) {
    return requireNonNull(names.get(node));
  }

  public Optional<Double> estimatedRows(PlanNode node) {
    return Optional.ofNullable(rows.get(node));
  }

  void name(PlanNode node, List<Variable> columns) {
    names.put(node, columns.stream().map(Variable::name).toList());
  }

  void estimate(PlanNode node, double estimate) {
    rows.put(node, estimate);
  }
}
