package dev.lanternfish.planner;

import static com.google.common.base.Verify.verify;

import dev.lanternfish.plan.Concatenation;
import dev.lanternfish.plan.Cutoff;
import dev.lanternfish.plan.Fragment;
import dev.lanternfish.plan.GroupingSets;
import dev.lanternfish.plan.KeepCandidates;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.ModelCall;
import dev.lanternfish.plan.PlanNode;
import dev.lanternfish.plan.Recursion;
import dev.lanternfish.plan.Sort;
import dev.lanternfish.plan.TableWrite;
import dev.lanternfish.plan.TopK;
import java.util.List;

/** Verifies that a physical plan's paced nodes can hear from their LIMIT, or they would hang. */
final class PacingChecker {
  private PacingChecker() {}

  /** Paced nodes must run in one task, in the stream of the LIMIT that paces them. */
  static void check(Fragment fragment) {
    checkPacing(fragment.root(), false, fragment);
  }

  /** The same for the last fragment, which a client's row limit may pace too. */
  static void checkRoot(Fragment fragment, boolean readInPart) {
    checkPacing(fragment.root(), readInPart, fragment);
  }

  private static void checkPacing(PlanNode node, boolean limitAbove, Fragment fragment) {
    if (node.isPaced() || (node instanceof ModelCall call && call.limit() != Limit.ALL)) {
      verify(limitAbove, "no LIMIT can reach a node that waits to be paced");
      verify(
          fragment.placement() != Fragment.Placement.WORKERS, "a paced node is in several tasks");
    }
    boolean streams =
        switch (node) {
          case Limit _, Cutoff _, KeepCandidates _ -> true;
          case Sort sort -> limitAbove && sort.presorted() > 0;
          case TopK _, Concatenation _, GroupingSets _, Recursion _, TableWrite _ -> false;
          default -> limitAbove;
        };
    List<PlanNode> inputs = node.inputs();
    for (int i = 0; i < inputs.size(); i++) {
      checkPacing(inputs.get(i), streams && i == 0, fragment);
    }
  }
}
