package dev.lanternfish.scheduler.statement;

import dev.lanternfish.plan.DistributedPlan;
import dev.lanternfish.plan.Fragment;
import dev.lanternfish.plan.LimitReach;
import dev.lanternfish.plan.ModelCall;
import dev.lanternfish.plan.PlanNode;
import dev.lanternfish.plan.RemoteSource;
import dev.lanternfish.plan.Sort;
import dev.lanternfish.plan.TableWrite;
import java.util.List;
import java.util.function.Predicate;

/**
 * Which fragments of a plan become stages.
 *
 * @param fragments those that run
 * @param lastFragments those whose rows are the result: the root, or what it merely passes on
 */
record StagedPlan(List<Fragment> fragments, List<Integer> lastFragments) {
  static StagedPlan of(DistributedPlan plan) {
    List<Fragment> all = plan.fragments();
    if (plan.root().root() instanceof RemoteSource source
        && source.mergeKeys().isEmpty()
        && source.fragments().stream().noneMatch(id -> plan.isShared(all.get(id)))) {
      return new StagedPlan(all.subList(0, all.size() - 1), source.fragments());
    }
    return new StagedPlan(all, List.of(plan.root().id()));
  }

  /** Whether a plan is a scan that writes files, which needs no staging and so no log. */
  static boolean isOneStage(DistributedPlan plan) {
    Fragment first = plan.fragments().getFirst();
    return plan.fragments().size() == 2
        && plan.root().root() instanceof RemoteSource
        && first.root() instanceof TableWrite
        && StageShape.of(plan, first) == StageShape.ANY_ROWS;
  }

  /**
   * Whether a LIMIT stops calls that pieces cannot share out. Staging them would ask about every
   * row.
   */
  static boolean stopsCallsEarly(DistributedPlan plan) {
    Predicate<Fragment> undivided =
        fragment -> !LimitedDealing.fits(fragment) && !sortsBeforeItsCalls(fragment);
    return new LimitReach(plan, undivided).ofLimits().anyMatch(ModelCall.class::isInstance)
        || plan.fragments().stream()
            .filter(undivided)
            .flatMap(fragment -> fragment.root().descendants())
            .anyMatch(PlanNode::isPaced);
  }

  /**
   * Whether it paces calls, and has read all its input before the first. Storing that input then
   * costs no calls, and a replay meets the same rows in the same order.
   */
  private static boolean sortsBeforeItsCalls(Fragment fragment) {
    if (fragment.root().descendants().noneMatch(PlanNode::isPaced)
        || !(fragment.root().firstCall().orElse(null) instanceof ModelCall first)) {
      return false;
    }
    PlanNode node = first;
    while (!node.inputs().isEmpty() && !(node instanceof Sort sort && sort.presorted() == 0)) {
      node = node.inputs().getFirst();
    }
    return node instanceof Sort
        || (node instanceof RemoteSource source && !source.mergeKeys().isEmpty());
  }
}
