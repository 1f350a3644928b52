package dev.lanternfish.expr.eval;

import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.expr.vector.Blocks;
import dev.lanternfish.expr.vector.ObjectVector;
import dev.lanternfish.expr.vector.Selection;
import dev.lanternfish.expr.vector.Vector;
import io.trino.spi.block.Block;
import io.trino.spi.block.ValueBlock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Computes an expression of one column once for each entry of the column's dictionary, when that is
 * less work.
 */
final class DictionaryNode implements Node {
  private final int column;
  private final Node byRow;
  private final Supplier<Node> byEntry;
  private @Nullable ValueBlock dictionary;
  private long rowsSeen;
  private @Nullable Vector entries;
  private boolean failed;

  DictionaryNode(int column, Node byRow, Supplier<Node> byEntry) {
    this.column = column;
    this.byRow = byRow;
    this.byEntry = byEntry;
  }

  @Override
  public Vector evaluate(Rows rows) {
    Block block = rows.column(column);
    Vector known = entriesFor(block);
    return known == null
        ? byRow.evaluate(rows)
        : known.select(Blocks.valuePositions(block), rows.size());
  }

  @Override
  public Selection filter(Rows rows) {
    Block block = rows.column(column);
    Vector known = entriesFor(block);
    return known == null
        ? byRow.filter(rows)
        : Selection.whereTrue(known, Blocks.valuePositions(block), rows.size());
  }

  /** The result for each entry of the block's dictionary, or null if the rows must be computed. */
  private @Nullable Vector entriesFor(Block block) {
    if (block instanceof ValueBlock) {
      return null;
    }
    ValueBlock values = block.getUnderlyingValueBlock();
    if (values != dictionary) {
      dictionary = values;
      rowsSeen = 0;
      entries = null;
      failed = false;
    }
    rowsSeen += block.getPositionCount();
    if (entries == null && !failed && rowsSeen >= 2L * values.getPositionCount()) {
      try {
        Vector computed = byEntry.get().evaluate(new Rows(_ -> values, values.getPositionCount()));
        entries =
            computed instanceof ObjectVector
                ? Vector.of(computed.type(), computed.toBlock())
                : computed;
      } catch (SqlException e) {
        // The entry that failed may be one that no wanted row uses.
        failed = true;
      } catch (CancellationCheck.OverBudget e) {
        // Fewer rows would not make the entries fewer.
        failed = true;
        throw e;
      }
    }
    return entries;
  }
}
