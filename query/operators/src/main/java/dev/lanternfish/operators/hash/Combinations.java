package dev.lanternfish.operators.hash;

import dev.lanternfish.expr.vector.Blocks;
import dev.lanternfish.expr.vector.Selection;
import io.trino.spi.Page;
import org.jspecify.annotations.Nullable;

/**
 * The distinct combinations of dictionary entries in a page of keys. Where they are few, only they
 * need looking up.
 *
 * @param firstRows the first row of each combination, in order
 * @param codes each row's combination as a number, in an array that may be a block's own
 * @param possible how many such numbers there are
 */
record Combinations(Selection firstRows, int[] codes, int possible) {
  private static final int LEAST_ROWS_EACH = 4;

  /** Null unless the dictionaries are so small that combinations must repeat. */
  static @Nullable Combinations of(Page keys) {
    int rows = keys.getPositionCount();
    long possible = 1;
    for (int column = 0; column < keys.getChannelCount() && possible <= rows; column++) {
      possible *= keys.getBlock(column).getUnderlyingValueBlock().getPositionCount();
    }
    if (rows == 0 || keys.getChannelCount() == 0 || possible > rows / LEAST_ROWS_EACH) {
      return null;
    }
    int[] codes = Blocks.valuePositions(keys.getBlock(0));
    for (int column = 1; column < keys.getChannelCount(); column++) {
      int radix = keys.getBlock(column).getUnderlyingValueBlock().getPositionCount();
      int[] ids = Blocks.valuePositions(keys.getBlock(column));
      int[] longer = column == 1 ? new int[rows] : codes;
      for (int row = 0; row < rows; row++) {
        longer[row] = codes[row] * radix + ids[row];
      }
      codes = longer;
    }
    boolean[] seen = new boolean[(int) possible];
    int[] firstRows = new int[seen.length];
    int count = 0;
    for (int row = 0; row < rows; row++) {
      if (!seen[codes[row]]) {
        seen[codes[row]] = true;
        firstRows[count++] = row;
        if (count == seen.length) {
          break;
        }
      }
    }
    return new Combinations(new Selection(firstRows, count), codes, seen.length);
  }

  /** Each of so many rows' group, from each combination's. */
  int[] spread(int[] groups, int rows) {
    int[] byCode = new int[possible];
    for (int i = 0; i < firstRows.size(); i++) {
      byCode[codes[firstRows.rows()[i]]] = groups[i];
    }
    int[] byRow = new int[rows];
    for (int row = 0; row < rows; row++) {
      byRow[row] = byCode[codes[row]];
    }
    return byRow;
  }
}
