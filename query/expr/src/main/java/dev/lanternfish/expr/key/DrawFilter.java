package dev.lanternfish.expr.key;

import io.airlift.slice.Slice;
import io.airlift.slice.Slices;

/**
 * A Bloom filter of rows' draws, which passes about six in a million others. Unlike Guava's, it is
 * tested in its stored form, so a plan can carry it as a bytea.
 */
public final class DrawFilter {
  private static final int BYTES_A_DRAW = 4;
  private static final int PROBES = 8;

  private DrawFilter() {}

  public static Slice of(double[] draws) {
    Slice bits = Slices.allocate(draws.length * BYTES_A_DRAW);
    for (double draw : draws) {
      for (int probe = 0; probe < PROBES; probe++) {
        long hash = hash(draw, probe);
        bits.setByte(index(bits, hash), bits.getByte(index(bits, hash)) | bit(hash));
      }
    }
    return bits;
  }

  public static boolean mayHold(Slice bits, double draw) {
    for (int probe = 0; probe < PROBES; probe++) {
      long hash = hash(draw, probe);
      if (bits.length() == 0 || (bits.getByte(index(bits, hash)) & bit(hash)) == 0) {
        return false;
      }
    }
    return true;
  }

  private static long hash(double draw, int probe) {
    return Hashing.mix(Double.doubleToRawLongBits(draw) * PROBES + probe);
  }

  private static int index(Slice bits, long hash) {
    return (int) Math.unsignedMultiplyHigh(hash, bits.length());
  }

  private static int bit(long hash) {
    return 1 << (hash & 7);
  }
}
