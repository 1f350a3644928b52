package dev.lanternfish.expr.value;

import dev.lanternfish.core.CancellationCheck;
import io.airlift.slice.Slice;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorSpecies;

/** Finds bytes within bytes, as many positions at a step as the processor compares at once. */
public final class ByteSearch {
  private static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_PREFERRED;

  private ByteSearch() {}

  /**
   * The first position from {@code start} on that holds the sought bytes, or -1. It compares in
   * full only where the first, the middle and the last byte fit: in prose, one byte alone fits too
   * often for its branch to be predicted.
   */
  public static int indexOf(Slice text, Slice sought, int start) {
    int length = sought.length();
    if (length == 0) {
      return start;
    }
    int middle = length / 2;
    byte first = sought.getByte(0);
    byte central = sought.getByte(middle);
    byte last = sought.getByte(length - 1);
    byte[] bytes = text.byteArray();
    int end = text.length() - length + 1;
    // A step may read past the text, but not past its array.
    int steppedEnd = Math.min(end, bytes.length - text.byteArrayOffset() - length - BYTES.length());
    int position = start;
    for (; position < steppedEnd; position += BYTES.length()) {
      int at = text.byteArrayOffset() + position;
      long hits =
          ByteVector.fromArray(BYTES, bytes, at)
              .eq(first)
              .and(ByteVector.fromArray(BYTES, bytes, at + middle).eq(central))
              .and(ByteVector.fromArray(BYTES, bytes, at + length - 1).eq(last))
              .toLong();
      for (; hits != 0; hits &= hits - 1) {
        int candidate = position + Long.numberOfTrailingZeros(hits);
        if (candidate < end && text.equals(candidate, length, sought, 0, length)) {
          return candidate;
        }
        CancellationCheck.spend(1);
      }
    }
    for (; position < end; position++) {
      if (text.getByte(position) == first && text.equals(position, length, sought, 0, length)) {
        return position;
      }
    }
    return -1;
  }
}
