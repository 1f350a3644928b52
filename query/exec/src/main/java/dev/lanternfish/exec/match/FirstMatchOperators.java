package dev.lanternfish.exec.match;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.exec.Operator;
import dev.lanternfish.exec.call.GateFailures;
import dev.lanternfish.exec.driver.Pipeline;
import dev.lanternfish.exec.pipeline.OperatorPlanner;
import dev.lanternfish.exec.pipeline.TaskPlanner;
import dev.lanternfish.exec.stream.StreamingOperator;
import dev.lanternfish.plan.FirstMatch;
import dev.lanternfish.plan.FirstRows;
import dev.lanternfish.plan.GroupGate;
import dev.lanternfish.plan.PlanNode;
import java.util.IdentityHashMap;
import java.util.Optional;

/** Plans a {@link GroupGate} and the node that steers it, which share a driver and their groups. */
public final class FirstMatchOperators implements OperatorPlanner {
  private final long slack;
  private final GateFailures failures;
  private final IdentityHashMap<GroupGate, OpenGroups> groups = new IdentityHashMap<>();

  /**
   * @param slack how many more answers than a LIMIT needs may be true or awaited
   */
  public FirstMatchOperators(long slack, GateFailures failures) {
    this.slack = slack;
    this.failures = failures;
  }

  @Override
  public Optional<Pipeline> plan(PlanNode node, TaskPlanner planner) {
    return Optional.ofNullable(
        switch (node) {
          case FirstMatch match -> {
            OpenGroups open = OpenGroups.forResults(match, slack);
            register(GroupGate.below(match), open);
            yield planner.plan(match.input()).then(_ -> new MatchOperator(match, open));
          }
          case FirstRows first -> {
            OpenGroups open = OpenGroups.forRows(first, slack);
            register(GroupGate.below(first), open);
            yield planner
                .plan(first.input())
                .then(_ -> first.isPaced() ? new PassedRowsOperator(first, open) : reporting(open));
          }
          case GroupGate gate -> {
            OpenGroups open = requireNonNull(groups.get(gate));
            Pipeline input = planner.plan(gate.input());
            // A buffer would hide from paced calls below how many rows the gate still wants.
            yield (gate.input().isPaced() ? input : planner.buffer(input, 1))
                .then(Pipeline.HOLDING_BYTES, context -> new GateOperator(gate, open, context));
          }
          default -> null;
        });
  }

  private void register(GroupGate gate, OpenGroups open) {
    groups.put(gate, open);
    if (open.runsAheadInOrder()) {
      failures.defer(gate, open::fail);
    }
  }

  private static Operator reporting(OpenGroups groups) {
    return StreamingOperator.mapping(
        page -> {
          groups.answer(page);
          return page;
        });
  }
}
