package dev.lanternfish.plan;

import java.util.Optional;

/**
 * A node that opens or closes <em>trials</em>. A trial is one row on its way to a test that needs
 * answers. The nodes between an opener and its closer give one row for each that they take, in any
 * order, and all run in one driver. A {@link ModelCall} among them finds the trial's id in the last
 * column of its input.
 */
public sealed interface TrialNode extends PlanNode.Unary
    permits TryCandidates, KeepCandidates, TryPartners, SumUpPartners {
  /** The node that opened the innermost trial that these rows are in, if they are in one. */
  static Optional<TrialNode> openerOf(PlanNode rows) {
    int closed = 0;
    for (PlanNode node = rows; !node.inputs().isEmpty(); node = node.inputs().getFirst()) {
      if (node instanceof KeepCandidates || node instanceof SumUpPartners) {
        closed++;
      } else if (node instanceof TrialNode opener && closed-- == 0) {
        return Optional.of(opener);
      }
    }
    return Optional.empty();
  }
}
