package dev.lanternfish.expr.eval;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.vector.Patchwork;
import dev.lanternfish.expr.vector.Selection;
import dev.lanternfish.expr.vector.Vector;
import java.util.List;

/** COALESCE. An operand is evaluated only for the rows that are still NULL. */
record CoalesceNode(SqlType type, List<Node> operands) implements Node {
  @Override
  public Vector evaluate(Rows rows) {
    Patchwork result = new Patchwork(type, rows.size());
    Selection open = Selection.all(rows.size());
    for (int i = 0; i < operands.size() && open.size() > 0; i++) {
      Vector values = operands.get(i).evaluate(rows.narrow(open));
      boolean[] nulls = values.nulls();
      if (nulls == null) {
        result.add(open, values);
        break;
      }
      Selection present = Selection.where(nulls, open.size(), false);
      if (present.size() > 0) {
        result.add(open.narrow(present), present.of(values));
        open = open.narrow(present.complement(open.size()));
      }
    }
    return result.build();
  }
}
