package dev.lanternfish.planner.explain;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import dev.lanternfish.plan.DistributedPlan;
import dev.lanternfish.plan.Fragment;
import dev.lanternfish.plan.PlanNode;
import dev.lanternfish.plan.RemoteSource;
import dev.lanternfish.planner.physical.Annotations;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Supplier;

/** Prints a plan as one tree, with each fragment under the node that reads it. */
public final class PlanText {
  private final DistributedPlan plan;
  private final Annotations annotations;
  private final NodeText nodes;

  /** False if the figures would count rows that a view hides from the user. */
  private final boolean showsRows;

  /** How many sources read each fragment. */
  private final Supplier<Multiset<Integer>> readers = Suppliers.memoize(this::countReaders);

  public PlanText(DistributedPlan plan, Annotations annotations, ZoneId zone, boolean showsRows) {
    this(plan, annotations, new NodeText(annotations, zone), showsRows);
  }

  private PlanText(
      DistributedPlan plan, Annotations annotations, NodeText nodes, boolean showsRows) {
    this.showsRows = showsRows;
    this.plan = plan;
    this.annotations = annotations;
    this.nodes = nodes;
  }

  public PlanText withoutRows() {
    return new PlanText(plan, annotations, nodes, false);
  }

  public boolean showsRows() {
    return showsRows;
  }

  /**
   * The lines of the tree.
   *
   * @param rowsByNode the rows that each node has put out, by fragment and then by position among
   *     its root's descendants; may be empty
   */
  public List<String> lines(List<List<Long>> rowsByNode) {
    IdentityHashMap<PlanNode, Long> actual = new IdentityHashMap<>();
    for (int fragment = 0; showsRows && fragment < rowsByNode.size(); fragment++) {
      List<PlanNode> inOrder = plan.fragments().get(fragment).root().descendants().toList();
      for (int i = 0; i < rowsByNode.get(fragment).size(); i++) {
        actual.put(inOrder.get(i), rowsByNode.get(fragment).get(i));
      }
    }
    List<String> lines = new ArrayList<>();
    print(plan.root().root(), "", actual, new ArrayList<>(), lines);
    if (!showsRows) {
      lines.add(
          "No row counts are shown, and this is the plan for tables of a nominal size, since a policy or a view hides rows from you.");
    }
    return lines;
  }

  private void print(
      PlanNode node,
      String indent,
      IdentityHashMap<PlanNode, Long> actual,
      List<Integer> shared,
      List<String> lines) {
    List<String> text = nodes.lines(node);
    StringJoiner rows = new StringJoiner(", ", "  (", ")").setEmptyValue("");
    annotations
        .estimatedRows(node)
        .ifPresent(estimate -> rows.add("rows ~" + NodeText.count(estimate)));
    if (actual.containsKey(node)) {
      rows.add("actual rows " + actual.get(node));
    }
    String deeper = indent + "  ";
    if (node instanceof RemoteSource source) {
      for (int id : source.fragments()) {
        Fragment fragment = plan.fragments().get(id);
        String heading = indent + text.getFirst() + " " + exchange(fragment);
        if (shared.contains(id)) {
          lines.add(heading + ", shared rows " + (shared.indexOf(id) + 1) + " again");
          continue;
        }
        if (readers.get().count(id) > 1) {
          shared.add(id);
          heading += ", shared rows " + shared.size();
        }
        lines.add(heading);
        print(fragment.root(), deeper, actual, shared, lines);
      }
      return;
    }
    lines.add(indent + text.getFirst() + (showsRows ? rows : ""));
    text.stream().skip(1).forEach(detail -> lines.add(deeper + "| " + detail));
    node.inputs().forEach(input -> print(input, deeper, actual, shared, lines));
  }

  private Multiset<Integer> countReaders() {
    return plan.fragments().stream()
        .flatMap(reader -> reader.remoteSources().stream())
        .flatMap(source -> source.fragments().stream())
        .collect(ImmutableMultiset.toImmutableMultiset());
  }

  private String exchange(Fragment sender) {
    String from =
        switch (sender.placement()) {
          case COORDINATOR -> "from the coordinator";
          case SINGLE -> "from one worker";
          case WORKERS -> "from the workers";
        };
    return from
        + switch (sender.output().kind()) {
          case GATHER -> "";
          case BROADCAST -> ", broadcast";
          case SPREAD -> ", spread";
          case HASH ->
              ", hashed by " + nodes.over(sender.root()).columns(sender.output().columns());
        };
  }
}
