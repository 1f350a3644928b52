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
 * @param ofRow each row's combination
 */
record Combinations(Selection firstRows, int[] ofRow) {
  private static final int LEAST_ROWS_EACH = 4;

  /** Null unless the dictionaries are so small that combinations must repeat. */
  static @Nullable Combinations of(Page keys) {
    int rows = keys.getPositionCount();
    long possible = 1;
    for (int column = 0; column < keys.getChannelCount() && possible <= rows; column++) {
      possible *= keys.getBlock(column).getUnderlyingValueBlock().getPositionCount();
    }
    if (rows == 0 || possible > rows / LEAST_ROWS_EACH) {
      return null;
    }
    int[] codes = new int[rows];
    for (int column = 0; column < keys.getChannelCount(); column++) {
      int radix = keys.getBlock(column).getUnderlyingValueBlock().getPositionCount();
      int[] ids = Blocks.valuePositions(keys.getBlock(column));
      for (int row = 0; row < rows; row++) {
        codes[row] = codes[row] * radix + ids[row];
      }
    }
    int[] numberPlusOne = new int[(int) possible];
    int[] firstRows = new int[(int) possible];
    int count = 0;
    for (int row = 0; row < rows; row++) {
      if (numberPlusOne[codes[row]] == 0) {
        firstRows[count] = row;
        numberPlusOne[codes[row]] = ++count;
      }
      codes[row] = numberPlusOne[codes[row]] - 1;
    }
    return new Combinations(new Selection(firstRows, count), codes);
  }

  /** Each row's group, from each combination's. It uses up this object. */
  int[] spread(int[] groups) {
    for (int row = 0; row < ofRow.length; row++) {
      ofRow[row] = groups[ofRow[row]];
    }
    return ofRow;
  }
}
