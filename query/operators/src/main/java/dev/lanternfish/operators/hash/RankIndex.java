package dev.lanternfish.operators.hash;

import com.google.common.math.LongMath;
import dev.lanternfish.core.type.Layout;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.vector.Vector;
import io.trino.spi.Page;
import java.util.List;
import java.util.Optional;

/**
 * An index of integers that lie close together: a bitmap of their range, in which a key's group is
 * the number of bits set before its own. It is a fraction of a hash table's size, and neighbouring
 * keys share a cache line.
 */
public final class RankIndex implements KeyIndex {
  /** At this spread it takes 32 bytes a key, as a hash table does. */
  private static final long MAX_RANGE_PER_KEY = 128;

  private static final long SMALL_RANGE = 1 << 21;
  private static final long MAX_RANGE = 1L << 31;

  private final long least;
  private final long range;

  /** Pairs: 64 bits of the map, then the number of bits set before them. */
  private final long[] words;

  private final int size;

  private RankIndex(long[] keys, int count, long least, long range) {
    this.least = least;
    this.range = range;
    words = new long[2 * (int) Math.ceilDiv(range, Long.SIZE)];
    for (int row = 0; row < count; row++) {
      long offset = keys[row] - least;
      words[2 * (int) (offset >>> 6)] |= 1L << offset;
    }
    int before = 0;
    for (int word = 0; word < words.length; word += 2) {
      words[word + 1] = before;
      before += Long.bitCount(words[word]);
    }
    size = before;
  }

  /** An index of these keys, if they are one column of integers, dates or times that suits. */
  public static Optional<KeyIndex> of(Page keys, List<SqlType> types) {
    int count = keys.getPositionCount();
    if (types.size() != 1
        || types.getFirst().layout() != Layout.LONG
        || count == 0
        || keys.getBlock(0).hasNull()) {
      return Optional.empty();
    }
    long[] values = Vector.of(SqlType.BIGINT, keys.getBlock(0)).longs();
    long least = Long.MAX_VALUE;
    long most = Long.MIN_VALUE;
    for (int row = 0; row < count; row++) {
      least = Math.min(least, values[row]);
      most = Math.max(most, values[row]);
    }
    long span = LongMath.saturatedSubtract(most, least);
    return span < Math.clamp(count * MAX_RANGE_PER_KEY, SMALL_RANGE, MAX_RANGE)
        ? Optional.of(new RankIndex(values, count, least, span + 1))
        : Optional.empty();
  }

  @Override
  public int[] find(Page keys) {
    Vector column = Vector.of(SqlType.BIGINT, keys.getBlock(0));
    long[] values = column.longs();
    int[] groups = new int[column.size()];
    for (int row = 0; row < groups.length; row++) {
      long offset = values[row] - least;
      int group = ABSENT;
      if (Long.compareUnsigned(offset, range) < 0) {
        int word = 2 * (int) (offset >>> 6);
        long upToKey = words[word] << ~offset;
        // All ones, which is ABSENT, unless the key's own bit is set.
        group = (int) (words[word + 1] + Long.bitCount(upToKey) - 1) | (int) ~(upToKey >> 63);
      }
      groups[row] = group;
    }
    boolean[] nulls = column.nulls();
    for (int row = 0; nulls != null && row < groups.length; row++) {
      groups[row] = nulls[row] ? ABSENT : groups[row];
    }
    return groups;
  }

  @Override
  public int size() {
    return size;
  }
}
