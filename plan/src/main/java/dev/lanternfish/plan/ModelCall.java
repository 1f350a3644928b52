package dev.lanternfish.plan;

import dev.lanternfish.core.type.SqlType;
import java.util.List;

/**
 * Makes independent model calls for each row, and puts the row out with each ask's two columns once
 * they have all ended. A call that depends on another's answer is in a later node.
 *
 * @param asks their expressions refer to the input's columns only
 * @param carried the input columns to put out before those of the asks. A waiting row need keep no
 *     others.
 * @param keepOrder whether rows must leave in the order they came, and not as their answers do
 */
public record ModelCall(PlanNode input, List<Ask> asks, List<Integer> carried, boolean keepOrder)
    implements PlanNode {
  @Override
  public List<SqlType> types() {
    return Ask.extend(carried.stream().map(input.types()::get).toList(), asks);
  }

  @Override
  public List<PlanNode> inputs() {
    return List.of(input);
  }
}
