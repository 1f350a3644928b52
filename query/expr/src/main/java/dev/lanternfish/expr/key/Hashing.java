package dev.lanternfish.expr.key;

import dev.lanternfish.core.type.Layout;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.vector.ByteRanges;
import dev.lanternfish.expr.vector.Vector;
import io.airlift.slice.XxHash64;
import io.trino.spi.Page;
import java.util.List;

/** Hashes that are equal for equal values, on every node. */
public final class Hashing {
  private static final long NULL_HASH = 0x6A09E667F3BCC909L;

  private Hashing() {}

  /** One hash for each row, over all the page's columns. All its bits are well mixed. */
  public static long[] hashRows(List<SqlType> types, Page keys) {
    long[] hashes = new long[keys.getPositionCount()];
    for (int column = 0; column < types.size(); column++) {
      Vector vector = Canonical.of(Vector.of(types.get(column), keys.getBlock(column)));
      boolean[] nulls = vector.nulls();
      long[] values =
          vector.type().layout() == Layout.BYTES
              ? hashBytes(vector.bytes(), hashes.length)
              : vector.longs();
      for (int row = 0; row < hashes.length; row++) {
        hashes[row] =
            mix(hashes[row] * 31 + (nulls != null && nulls[row] ? NULL_HASH : values[row]));
      }
    }
    return hashes;
  }

  public static long mix(long value) {
    long mixed = (value ^ (value >>> 32)) * 0x9E3779B97F4A7C15L;
    mixed = (mixed ^ (mixed >>> 29)) * 0xBF58476D1CE4E5B9L;
    return mixed ^ (mixed >>> 32);
  }

  private static long[] hashBytes(ByteRanges bytes, int size) {
    long[] hashes = new long[size];
    for (int row = 0; row < size; row++) {
      hashes[row] = XxHash64.hash(bytes.data(), bytes.starts()[row], bytes.length(row));
    }
    return hashes;
  }
}
