package dev.lanternfish.operators.hash;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.vector.Selection;
import dev.lanternfish.operators.stage.Pages;
import io.trino.spi.Page;
import java.util.Arrays;
import java.util.List;

/**
 * Numbers distinct keys from 0, in the order they are first seen. NULL equals NULL. Once nothing
 * more is added, any number of threads may call {@link #find}.
 */
public final class GroupTable implements KeyIndex {

  private final List<KeyEncoder> encoders;
  private final WordTable table;

  public GroupTable(List<SqlType> keyTypes) {
    encoders = keyTypes.stream().map(KeyEncoder::new).toList();
    table = new WordTable(keyTypes.size());
  }

  /** Each row's group, which is new if its key is. */
  public int[] add(Page keys) {
    return lookUp(keys, true);
  }

  @Override
  public int[] find(Page keys) {
    return lookUp(keys, false);
  }

  @Override
  public int size() {
    return table.size();
  }

  /**
   * The first row of each group from {@code from} up to {@code to}, which one call of {@link #add}
   * made.
   */
  public static Selection firstRows(int[] groups, int from, int to) {
    int[] rows = new int[to - from];
    for (int row = 0, found = 0; found < rows.length; row++) {
      if (groups[row] == from + found) {
        rows[found++] = row;
      }
    }
    return new Selection(rows, rows.length);
  }

  public long bytes() {
    return table.bytes() + encoders.stream().mapToLong(KeyEncoder::bytes).sum();
  }

  private int[] lookUp(Page keys, boolean adding) {
    Combinations few = Combinations.of(keys);
    return few == null
        ? lookUpEach(keys, adding)
        : few.spread(
            lookUpEach(Pages.select(keys, few.firstRows()), adding), keys.getPositionCount());
  }

  private int[] lookUpEach(Page keys, boolean adding) {
    long[][] words = new long[encoders.size()][];
    Arrays.setAll(words, column -> encoders.get(column).encode(keys.getBlock(column), adding));
    return table.lookUp(words, keys.getPositionCount(), adding);
  }
}
