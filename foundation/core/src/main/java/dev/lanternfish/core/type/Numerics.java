package dev.lanternfish.core.type;

import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import java.math.BigDecimal;
import java.math.BigInteger;

/**
 * The bytes of a numeric, which carries its own scale as in PostgreSQL: a short scale, then the
 * unscaled value. That is a little-endian long where it fits, so kernels need no BigDecimal, and
 * else nine or more big-endian bytes.
 */
public final class Numerics {
  public static final int COMPACT_BYTES = Short.BYTES + Long.BYTES;

  private Numerics() {}

  public static Slice encode(BigDecimal value) {
    BigDecimal plain = value.scale() < 0 ? value.setScale(0) : value;
    BigInteger unscaled = plain.unscaledValue();
    Slice bytes;
    if (unscaled.bitLength() < Long.SIZE) {
      bytes = Slices.allocate(COMPACT_BYTES);
      bytes.setLong(Short.BYTES, unscaled.longValue());
    } else {
      byte[] digits = unscaled.toByteArray();
      bytes = Slices.allocate(Short.BYTES + digits.length);
      bytes.setBytes(Short.BYTES, digits);
    }
    bytes.setShort(0, plain.scale());
    return bytes;
  }

  public static BigDecimal decode(Slice bytes) {
    int scale = bytes.getShort(0);
    return bytes.length() == COMPACT_BYTES
        ? BigDecimal.valueOf(bytes.getLong(Short.BYTES), scale)
        : new BigDecimal(
            new BigInteger(bytes.getBytes(Short.BYTES, bytes.length() - Short.BYTES)), scale);
  }
}
