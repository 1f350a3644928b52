package dev.lanternfish.expr.value;

import dev.lanternfish.core.CancellationCheck;
import io.airlift.slice.Slice;

/** Finds bytes within bytes, eight positions at a step. */
public final class ByteSearch {
  private static final long ONES = 0x0101_0101_0101_0101L;

  private ByteSearch() {}

  /**
   * The first position from {@code start} on that holds the sought bytes, or -1. It compares in
   * full only where both the first and the last byte fit: in prose, one byte alone fits too often
   * for its branch to be predicted.
   */
  public static int indexOf(Slice text, Slice sought, int start) {
    int length = sought.length();
    if (length == 0) {
      return start;
    }
    long firsts = sought.getUnsignedByte(0) * ONES;
    long lasts = sought.getUnsignedByte(length - 1) * ONES;
    int end = text.length() - length + 1;
    int position = start;
    for (; position + Long.BYTES <= end; position += Long.BYTES) {
      long differences =
          (text.getLongUnchecked(position) ^ firsts)
              | (text.getLongUnchecked(position + length - 1) ^ lasts);
      for (long zeros = (differences - ONES) & ~differences & (ONES << 7);
          zeros != 0;
          zeros &= zeros - 1) {
        int candidate = position + Long.numberOfTrailingZeros(zeros) / Byte.SIZE;
        if (text.equals(candidate, length, sought, 0, length)) {
          return candidate;
        }
        CancellationCheck.spend(1);
      }
    }
    for (; position < end; position++) {
      if (text.getByte(position) == (byte) firsts
          && text.equals(position, length, sought, 0, length)) {
        return position;
      }
    }
    return -1;
  }
}
