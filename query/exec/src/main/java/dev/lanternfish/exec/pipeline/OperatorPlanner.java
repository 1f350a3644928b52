package dev.lanternfish.exec.pipeline;

import dev.lanternfish.exec.driver.Pipeline;
import dev.lanternfish.plan.PlanNode;
import java.util.Optional;

/** Maps some kinds of plan node to operators. */
public interface OperatorPlanner {
  /**
   * The pipeline that ends in this node, or empty if the node is of another kind. It gets the
   * node's inputs from {@link TaskPlanner#plan}. Planning allocates nothing: it may be done twice.
   */
  Optional<Pipeline> plan(PlanNode node, TaskPlanner planner);
}
