package dev.lanternfish.expr.value;

import com.google.common.base.Ascii;
import dev.lanternfish.core.CancellationCheck;
import io.airlift.slice.Slice;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorSpecies;

/** Finds bytes within bytes, as many positions at a step as the processor compares at once. */
public final class ByteSearch {
  private static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_PREFERRED;
  private static final byte CASE_BIT = 0x20;

  private ByteSearch() {}

  /**
   * The first position from {@code start} on that holds the sought bytes, or -1. It compares in
   * full only where the first, the middle and the last byte fit: in prose, one byte alone fits too
   * often for its branch to be predicted.
   */
  public static int indexOf(Slice text, Slice sought, int start) {
    return indexOf(text, sought, start, (byte) 0);
  }

  /** The same, but that an ASCII letter equals its other case. */
  public static int indexOfIgnoringCase(Slice text, Slice sought, int start) {
    return indexOf(text, sought, start, CASE_BIT);
  }

  private static int indexOf(Slice text, Slice sought, int start, byte ignoredBit) {
    int length = sought.length();
    if (length == 0) {
      return start;
    }
    int middle = length / 2;
    byte first = (byte) (sought.getByte(0) | ignoredBit);
    byte central = (byte) (sought.getByte(middle) | ignoredBit);
    byte last = (byte) (sought.getByte(length - 1) | ignoredBit);
    byte[] bytes = text.byteArray();
    int end = text.length() - length + 1;
    // A step may read past the text, but not past its array.
    int steppedEnd = Math.min(end, bytes.length - text.byteArrayOffset() - length - BYTES.length());
    int position = start;
    for (; position < steppedEnd; position += BYTES.length()) {
      int at = text.byteArrayOffset() + position;
      long hits =
          ByteVector.fromArray(BYTES, bytes, at)
              .or(ignoredBit)
              .eq(first)
              .and(ByteVector.fromArray(BYTES, bytes, at + middle).or(ignoredBit).eq(central))
              .and(ByteVector.fromArray(BYTES, bytes, at + length - 1).or(ignoredBit).eq(last))
              .toLong();
      for (; hits != 0; hits &= hits - 1) {
        int candidate = position + Long.numberOfTrailingZeros(hits);
        if (candidate < end && liesAt(text, candidate, sought, ignoredBit)) {
          return candidate;
        }
        CancellationCheck.spend(1);
      }
    }
    for (; position < end; position++) {
      if ((text.getByte(position) | ignoredBit) == first
          && liesAt(text, position, sought, ignoredBit)) {
        return position;
      }
    }
    return -1;
  }

  private static boolean liesAt(Slice text, int position, Slice sought, byte ignoredBit) {
    if (ignoredBit == 0) {
      return text.equals(position, sought.length(), sought, 0, sought.length());
    }
    for (int i = 0; i < sought.length(); i++) {
      if (Ascii.toLowerCase((char) text.getByte(position + i))
          != Ascii.toLowerCase((char) sought.getByte(i))) {
        return false;
      }
    }
    return true;
  }
}
