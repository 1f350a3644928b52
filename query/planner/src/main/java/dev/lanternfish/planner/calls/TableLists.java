package dev.lanternfish.planner.calls;

import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Rels;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * An aggregate whose rows are those of one table, so that its lists can follow the stored order.
 */
record TableLists(Rel.Aggregate aggregate, Rel.Scan scan) {
  static Optional<TableLists> of(Rel node) {
    return node instanceof Rel.Aggregate aggregate
            && chain(aggregate.input()).getLast() instanceof Rel.Scan scan
            && scan.source() instanceof ScanSource.Table
        ? Optional.of(new TableLists(aggregate, scan))
        : Optional.empty();
  }

  /** The nodes that only pass rows on, and last the one below them. */
  private static List<Rel> chain(Rel top) {
    List<Rel> nodes = new ArrayList<>(List.of(top));
    while (nodes.getLast() instanceof Rel.Unary node
        && (node instanceof Rel.Compute
            || node instanceof Rel.Filter
            || node instanceof Rel.Sort)) {
      nodes.add(node.input());
    }
    return nodes;
  }

  /** The aggregate over rows that also have their file and their position in it. */
  Rel.Aggregate withPlaces(Variable file, Variable position) {
    List<Variable> variables = new ArrayList<>(scan.variables());
    variables.addAll(List.of(file, position));
    List<Integer> positions = new ArrayList<>(scan.positions());
    positions.addAll(List.of(Scan.FILE_PATH, Scan.ROW_POSITION));
    Rel rows = new Rel.Scan(scan.source(), variables, positions);
    for (Rel node : chain(aggregate.input()).reversed()) {
      rows = node instanceof Rel.Unary ? Rels.withInput(node, rows) : rows;
    }
    return new Rel.Aggregate(rows, aggregate.keys(), aggregate.calls());
  }
}
