package dev.lanternfish.expr.eval;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.vector.LongVector;
import dev.lanternfish.expr.vector.Selection;
import dev.lanternfish.expr.vector.Vector;
import java.util.Arrays;
import java.util.List;

/**
 * AND or OR. An operand is evaluated only for the rows that the ones before it left undecided.
 *
 * @param deciding the value that settles a row: 0 for AND, 1 for OR
 */
record LogicNode(int deciding, List<Node> operands) implements Node {
  @Override
  public Vector evaluate(Rows rows) {
    int size = rows.size();
    long[] result = new long[size];
    Arrays.fill(result, deciding);
    boolean[] sawNull = null;
    Selection open = Selection.all(size);
    for (int i = 0; i < operands.size() && open.size() > 0; i++) {
      Vector operand = operands.get(i).evaluate(rows.narrow(open));
      long[] values = operand.longs();
      boolean[] nulls = operand.nulls();
      int[] stillOpen = new int[open.size()];
      int count = 0;
      for (int j = 0; j < stillOpen.length; j++) {
        int row = open.rows()[j];
        stillOpen[count] = row;
        if (nulls != null && nulls[j]) {
          sawNull = sawNull == null ? new boolean[size] : sawNull;
          sawNull[row] = true;
          count++;
        } else {
          count += (int) values[j] ^ deciding;
        }
      }
      open = new Selection(stillOpen, count);
    }
    boolean[] nulls = sawNull == null ? null : new boolean[size];
    for (int j = 0; j < open.size(); j++) {
      int row = open.rows()[j];
      result[row] = 1 - deciding;
      if (nulls != null && sawNull != null) {
        nulls[row] = sawNull[row];
      }
    }
    return new LongVector(SqlType.BOOLEAN, size, result, nulls);
  }
}
