package dev.lanternfish.plan;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Which nodes of a finished plan may be stopped before their last row, because a LIMIT or the
 * client has enough. The planner's {@code Demand} arranges a plan so that this reaches far;
 * whatever runs or prepares the plan asks here.
 *
 * @param within the fragments to look at. The others are taken to run whole.
 */
public record LimitReach(DistributedPlan plan, Predicate<Fragment> within) {
  public LimitReach(DistributedPlan plan) {
    this(plan, _ -> true);
  }

  /** The nodes that some LIMIT can stop. */
  public Stream<PlanNode> ofLimits() {
    return plan.fragments().stream()
        .filter(within)
        .flatMap(fragment -> fragment.root().descendants())
        .filter(node -> node instanceof Limit limit && limit.count() != Limit.ALL)
        .flatMap(this::from);
  }

  /** Those that the client can stop, by reading no further. */
  public Stream<PlanNode> ofClient() {
    return from(plan.root().root());
  }

  /** A node, and all whose rows stream to it. */
  public Stream<PlanNode> from(PlanNode top) {
    List<PlanNode> reached = new ArrayList<>(List.of(top));
    Set<Integer> entered = new HashSet<>();
    for (int i = 0; i < reached.size(); i++) {
      if (reached.get(i) instanceof RemoteSource source) {
        source.fragments().stream()
            .filter(entered::add)
            .map(plan.fragments()::get)
            .filter(within)
            .forEach(fragment -> reached.add(fragment.root()));
      } else if (!readsAllFirst(reached.get(i))) {
        reached.addAll(reached.get(i).inputs());
      }
    }
    return reached.stream();
  }

  private static boolean readsAllFirst(PlanNode node) {
    return switch (node) {
      case Sort sort -> sort.presorted() == 0;
      case TopK _ -> true;
      // Paced rows come a group at a time.
      case Aggregate _, Window _ -> !node.isPaced();
      default -> false;
    };
  }
}
