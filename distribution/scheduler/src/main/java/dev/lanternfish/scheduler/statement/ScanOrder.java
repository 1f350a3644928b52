package dev.lanternfish.scheduler.statement;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.lanternfish.plan.Concatenation;
import dev.lanternfish.plan.DistributedPlan;
import dev.lanternfish.plan.Fragment;
import dev.lanternfish.plan.PlanNode;
import dev.lanternfish.plan.Recursion;
import dev.lanternfish.plan.RemoteSource;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.scheduler.protocol.Assignment;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * An order in which a plan's scans could run one at a time: a join's right side before its left,
 * and a union's arms one after another. No scan's rows then wait for those of a later one.
 *
 * <p>The inputs of a shared fragment or of a recursion are left out, since their readers may pause
 * until any other scan has ended.
 */
final class ScanOrder {
  private final DistributedPlan plan;
  private final Multiset<Integer> readers = HashMultiset.create();
  private final List<Assignment.Turn> turns = new ArrayList<>();

  private ScanOrder(DistributedPlan plan) {
    this.plan = plan;
    plan.fragments().stream()
        .flatMap(fragment -> fragment.remoteSources().stream())
        .forEach(source -> readers.addAll(source.fragments()));
  }

  static List<Assignment.Turn> of(DistributedPlan plan) {
    ScanOrder order = new ScanOrder(plan);
    order.visit(plan.root(), false);
    return List.copyOf(order.turns);
  }

  /**
   * @param merged whether its rows go to a merge with a later fragment's, which takes none of them
   *     until that has begun
   */
  private void visit(Fragment fragment, boolean merged) {
    List<PlanNode> leaves = leaves(fragment.root()).toList();
    for (PlanNode leaf : leaves) {
      if (leaf instanceof Scan scan && !(scan.source() instanceof ScanSource.Coordinator)) {
        boolean untilSent = !merged && leaf == leaves.getLast() && !fragment.has(Recursion.class);
        turns.add(new Assignment.Turn(fragment.id(), untilSent));
      } else if (leaf instanceof RemoteSource source) {
        boolean merges = !source.mergeKeys().isEmpty() && source.fragments().size() > 1;
        source.fragments().stream()
            .filter(id -> readers.count(id) == 1)
            .forEach(id -> visit(plan.fragments().get(id), merged || merges));
      }
    }
    if (!merged && fragment.scan().isEmpty() && fragment != plan.root()) {
      // It has nothing to wait for, but later scans wait while it holds its inputs' rows.
      turns.add(new Assignment.Turn(fragment.id(), true));
    }
  }

  private static Stream<PlanNode> leaves(PlanNode node) {
    return node.inputs().isEmpty() || node instanceof Recursion
        ? Stream.of(node)
        : (node instanceof Concatenation ? node.inputs() : node.inputs().reversed())
            .stream().flatMap(ScanOrder::leaves);
  }
}
