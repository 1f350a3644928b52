package dev.lanternfish.planner.calls;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.logical.Assignment;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.plan.logical.Term;
import dev.lanternfish.plan.logical.Variable;
import dev.lanternfish.planner.algebra.Rels;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * An aggregate whose rows are those of one table. Two such can be put in one order by the table's
 * columns.
 */
record TableLists(Rel.Aggregate aggregate, Rel.Scan scan) {
  /** A column of the table, which may be a hidden one. */
  record Key(int position, SqlType type) {}

  static final List<Key> STORED_ORDER =
      List.of(new Key(Scan.FILE_PATH, SqlType.TEXT), new Key(Scan.ROW_POSITION, SqlType.BIGINT));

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

  /** Empty if the value is computed. */
  Optional<Key> columnOf(Term value) {
    Term traced = value;
    for (Rel node : chain(aggregate.input())) {
      for (Assignment alias :
          node instanceof Rel.Compute compute ? compute.assignments() : List.<Assignment>of()) {
        traced = alias.variable().equals(traced) ? alias.value() : traced;
      }
    }
    int index = traced instanceof Variable column ? scan.variables().indexOf(column) : -1;
    return index < 0
        ? Optional.empty()
        : Optional.of(new Key(scan.positions().get(index), traced.type()));
  }

  /** The same with these columns in its scan. */
  TableLists reading(List<Key> keys) {
    List<Variable> variables = new ArrayList<>(scan.variables());
    List<Integer> positions = new ArrayList<>(scan.positions());
    for (Key key : keys) {
      if (!positions.contains(key.position())) {
        variables.add(new Variable("place", key.type()));
        positions.add(key.position());
      }
    }
    var wider = new Rel.Scan(scan.source(), variables, positions);
    Rel rows = wider;
    for (Rel node : chain(aggregate.input()).reversed()) {
      rows = node instanceof Rel.Unary ? Rels.withInput(node, rows) : rows;
    }
    return new TableLists(new Rel.Aggregate(rows, aggregate.keys(), aggregate.calls()), wider);
  }

  Variable variableOf(Key key) {
    return scan.variables().get(scan.positions().indexOf(key.position()));
  }
}
