package dev.lanternfish.expr.vector;

import dev.lanternfish.core.type.SqlType;
import io.trino.spi.block.Bitmap;
import io.trino.spi.block.Block;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * An immutable column of values. The arrays that it hands out may be shared and longer than {@link
 * #size}, and hold nothing meaningful for a NULL.
 */
public abstract sealed class Vector
    permits BlockVector, ConstantVector, DecimalVector, LongVector, ObjectVector {
  private final SqlType type;
  private final int size;

  Vector(SqlType type, int size) {
    this.type = type;
    this.size = size;
  }

  public static Vector of(SqlType type, Block block) {
    return new BlockVector(type, block);
  }

  public final SqlType type() {
    return type;
  }

  public final int size() {
    return size;
  }

  /** Which rows are NULL, or null if none is. */
  public abstract boolean @Nullable [] nulls();

  /** One value in its {@link Values} form. */
  public abstract @Nullable Object get(int row);

  /** The given rows, in that order. The array is kept. */
  public abstract Vector select(int[] rows, int count);

  public abstract Block toBlock();

  /** Integers, dates and times as they are, booleans as 0 and 1, floats as the bits of doubles. */
  public long[] longs() {
    return of(type, toBlock()).longs();
  }

  /** The values of a type whose layout is bytes. */
  public ByteRanges bytes() {
    return of(type, toBlock()).bytes();
  }

  /** The values of a numeric, or null if one of them does not fit a long. */
  public @Nullable DecimalVector decimals() {
    return of(type, toBlock()).decimals();
  }

  static long[] gather(long[] values, int[] rows, int count) {
    long[] gathered = new long[count];
    for (int i = 0; i < count; i++) {
      gathered[i] = values[rows[i]];
    }
    return gathered;
  }

  static boolean @Nullable [] gather(boolean @Nullable [] nulls, int[] rows, int count) {
    if (nulls == null) {
      return null;
    }
    boolean[] gathered = new boolean[count];
    boolean any = false;
    for (int i = 0; i < count; i++) {
      gathered[i] = nulls[rows[i]];
      any |= gathered[i];
    }
    return any ? gathered : null;
  }

  /** The rows that are not NULL, as the bitmap that a block takes. */
  final Optional<long[]> validity() {
    boolean[] nulls = nulls();
    if (nulls == null) {
      return Optional.empty();
    }
    long[] words = new long[Bitmap.wordsForBits(size)];
    for (int row = 0; row < size; row++) {
      words[row >>> 6] |= (nulls[row] ? 0L : 1L) << row;
    }
    return Optional.of(words);
  }
}
