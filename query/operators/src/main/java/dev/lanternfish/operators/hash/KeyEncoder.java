package dev.lanternfish.operators.hash;

import com.google.common.primitives.Longs;
import dev.lanternfish.core.type.Kind;
import dev.lanternfish.core.type.Layout;
import dev.lanternfish.core.type.Numerics;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.key.Canonical;
import dev.lanternfish.expr.vector.Blocks;
import dev.lanternfish.expr.vector.ByteRanges;
import dev.lanternfish.expr.vector.DecimalVector;
import dev.lanternfish.expr.vector.LongVector;
import dev.lanternfish.expr.vector.Vector;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.trino.spi.block.Block;
import io.trino.spi.block.ValueBlock;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Turns each value of a key column into one long, equal exactly for equal values. Integers stand
 * for themselves, short strings and small numerics are packed, and the rest are numbered, in a
 * range that is kept free for that.
 */
final class KeyEncoder {
  private static final int RESERVED = 0x8000_0001;
  private static final long NUMBERED = (long) RESERVED << 32;
  private static final long NULL = NUMBERED | 0x7FFF_FFFFL;
  private static final int PACKED_BITS = 56;
  private static final long PACKED_MASK = (1L << PACKED_BITS) - 1;

  private final SqlType type;
  private final BytesTable numbered = new BytesTable();

  KeyEncoder(SqlType type) {
    this.type = type;
  }

  long bytes() {
    return numbered.bytes();
  }

  /** If not {@code adding}, a value that was never added gets a long that no added one has. */
  long[] encode(Block block, boolean adding) {
    int size = block.getPositionCount();
    ValueBlock dictionary = block.getUnderlyingValueBlock();
    if (type.layout() != Layout.LONG
        && dictionary != block
        && dictionary.getPositionCount() <= size / 2) {
      long[] entries = encode(dictionary, adding);
      return new LongVector(SqlType.BIGINT, entries.length, entries, null)
          .select(Blocks.valuePositions(block), size)
          .longs();
    }
    Vector values = Canonical.of(Vector.of(type, block));
    boolean[] nulls = values.nulls();
    long[] packedDecimals = values instanceof DecimalVector decimals ? packAll(decimals) : null;
    if (packedDecimals != null) {
      return packedDecimals;
    }
    if (values.type().layout() != Layout.BYTES) {
      return encodeLongs(values.longs(), nulls, size, adding);
    }
    ByteRanges bytes = values.bytes();
    Slice data = Slices.wrappedBuffer(bytes.data());
    boolean numeric = type.kind() == Kind.NUMERIC;
    long[] words = new long[size];
    for (int row = 0; row < size; row++) {
      if (nulls != null && nulls[row]) {
        words[row] = NULL;
      } else {
        long packed =
            numeric
                ? packNumeric(data, bytes.starts()[row], bytes.length(row))
                : packBytes(data, bytes.starts()[row], bytes.length(row));
        words[row] =
            packed >= 0
                ? packed
                : number(bytes.data(), bytes.starts()[row], bytes.ends()[row], adding);
      }
    }
    return words;
  }

  private long[] encodeLongs(long[] values, boolean @Nullable [] nulls, int size, boolean adding) {
    long[] words = values;
    for (int row = 0; row < size; row++) {
      boolean isNull = nulls != null && nulls[row];
      if (isNull || (int) (values[row] >> 32) == RESERVED) {
        words = words == values ? Arrays.copyOf(values, size) : words;
        words[row] = isNull ? NULL : number(Longs.toByteArray(values[row]), 0, Long.BYTES, adding);
      }
    }
    return words;
  }

  private long number(byte[] data, int start, int end, boolean adding) {
    return NUMBERED | Integer.toUnsignedLong(numbered.lookUp(data, start, end, adding));
  }

  /** Negative if the value does not fit. */
  private static long packBytes(Slice data, int start, int length) {
    if (length >= Long.BYTES) {
      return -1;
    }
    long packed = (long) length << PACKED_BITS;
    for (int i = 0; i < length; i++) {
      packed |= (data.getByteUnchecked(start + i) & 0xFFL) << (i * Byte.SIZE);
    }
    return packed;
  }

  /** Negative if the value does not fit. */
  private static long packNumeric(Slice data, int start, int length) {
    if (length != Numerics.COMPACT_BYTES) {
      return -1;
    }
    return pack(data.getLong(start + Short.BYTES), data.getShort(start));
  }

  /** Null if a value is NULL or does not fit. */
  private static long @Nullable [] packAll(DecimalVector decimals) {
    long[] words = new long[decimals.size()];
    long all = 0;
    for (int row = 0; row < words.length; row++) {
      words[row] = pack(decimals.unscaled()[row], decimals.scales()[row]);
      all |= words[row];
    }
    return all < 0 || decimals.nulls() != null ? null : words;
  }

  private static long pack(long unscaled, long scale) {
    return scale > Byte.MAX_VALUE || unscaled << Byte.SIZE >> Byte.SIZE != unscaled
        ? -1
        : scale << PACKED_BITS | (unscaled & PACKED_MASK);
  }
}
