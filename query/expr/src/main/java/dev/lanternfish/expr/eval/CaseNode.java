package dev.lanternfish.expr.eval;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.vector.Patchwork;
import dev.lanternfish.expr.vector.Selection;
import dev.lanternfish.expr.vector.Vector;
import java.util.List;

/**
 * CASE, over pairs of condition and result and then the ELSE result. Each is evaluated only for its
 * rows.
 */
record CaseNode(SqlType type, List<Node> operands) implements Node {
  @Override
  public Vector evaluate(Rows rows) {
    Patchwork result = new Patchwork(type, rows.size());
    Selection open = Selection.all(rows.size());
    for (int i = 0; i + 1 < operands.size() && open.size() > 0; i += 2) {
      Rows undecided = rows.narrow(open);
      Selection matched = operands.get(i).filter(undecided);
      if (matched.size() > 0) {
        result.add(open.narrow(matched), operands.get(i + 1).evaluate(undecided.narrow(matched)));
        open = open.narrow(matched.complement(open.size()));
      }
    }
    if (open.size() > 0) {
      result.add(open, operands.getLast().evaluate(rows.narrow(open)));
    }
    return result.build();
  }
}
