package dev.lanternfish.expr.vector;

import org.jspecify.annotations.Nullable;

/** Some rows of a batch, in ascending order. */
public record Selection(int[] rows, int size) {
  public static Selection all(int size) {
    return new Selection(Blocks.sequence(size), size);
  }

  /** The rows where a boolean vector is true. */
  public static Selection whereTrue(Vector condition) {
    return whereTrue(condition, null, condition.size());
  }

  /** The same where each row names its entry of the vector, unless the ids are null. */
  public static Selection whereTrue(Vector condition, int @Nullable [] ids, int size) {
    long[] values = condition.longs();
    boolean[] nulls = condition.nulls();
    int[] rows = new int[size];
    int count = 0;
    for (int row = 0; row < rows.length; row++) {
      rows[count] = row;
      int entry = ids == null ? row : ids[row];
      count += nulls != null && nulls[entry] ? 0 : (int) values[entry];
    }
    return new Selection(rows, count);
  }

  /** The rows whose flag has the wanted value. */
  public static Selection where(boolean[] flags, int size, boolean wanted) {
    int[] rows = new int[size];
    int count = 0;
    for (int row = 0; row < size; row++) {
      rows[count] = row;
      count += flags[row] == wanted ? 1 : 0;
    }
    return new Selection(rows, count);
  }

  /** The other rows of a batch of the given size. */
  public Selection complement(int batchSize) {
    boolean[] selected = new boolean[batchSize];
    for (int i = 0; i < size; i++) {
      selected[rows[i]] = true;
    }
    return where(selected, batchSize, false);
  }

  /** Narrows this selection by one that numbers its rows from 0. */
  public Selection narrow(Selection inner) {
    return new Selection(inner.of(rows), inner.size);
  }

  public Vector of(Vector vector) {
    return size == vector.size() ? vector : vector.select(rows, size);
  }

  /** The selected entries of an array that has one for each row. */
  public int[] of(int[] values) {
    int[] selected = new int[size];
    for (int i = 0; i < size; i++) {
      selected[i] = values[rows[i]];
    }
    return selected;
  }
}
