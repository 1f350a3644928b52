package dev.lanternfish.tables.parquet;

import io.airlift.slice.Slice;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Picks ascending codes out of one page after another. A page is a series of runs, each of which
 * repeats one code or packs many into equal numbers of bits.
 */
final class DictionaryCodes {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final int CODES_PER_GROUP = 8;

  /** With room after it, so that eight bytes can be read at any code. */
  private byte[] page = {};

  private int[] codes = {};
  private int length;
  private int bits;
  private boolean packed;
  private int runStart;
  private int runEnd;
  private int runOffset;
  private int nextOffset;

  void setPage(Slice encoded) {
    length = encoded.length();
    if (page.length < length + Long.BYTES) {
      page = new byte[length + length / 4 + Long.BYTES];
    }
    encoded.getBytes(0, page, 0, length);
    bits = page[0];
    nextOffset = 1;
    runEnd = 0;
  }

  /** The code of each wanted row, at that row's index. The array is used again. */
  int[] read(FlatDecoder.Wanted wanted) {
    if (codes.length < wanted.to()) {
      codes = new int[2 * wanted.to()];
    }
    int[] rows = wanted.rows();
    for (int from = wanted.from(); from < wanted.to(); ) {
      while (wanted.at(from) >= runEnd) {
        nextRun();
      }
      int to = Math.min(wanted.to(), from + runEnd - wanted.at(from));
      if (wanted.at(to - 1) >= runEnd) {
        int found = Arrays.binarySearch(rows, from, to, runEnd - wanted.shift());
        to = found >= 0 ? found : -found - 1;
      }
      if (packed && bits <= Byte.SIZE && rows[to - 1] - rows[from] == to - 1 - from) {
        unpackNeighbours(rows, from, to, wanted.shift() - runStart);
      } else if (packed) {
        unpack(rows, from, to, wanted.shift() - runStart);
      } else {
        Arrays.fill(codes, from, to, (int) ((long) LONGS.get(page, runOffset) & mask()));
      }
      from = to;
    }
    return codes;
  }

  /** A group of codes that are a byte or less fits in a long, so it takes one read. */
  private void unpackNeighbours(int[] rows, int from, int to, int shift) {
    int first = rows[from] + shift;
    int next = Math.min(to, from + Math.floorMod(-first, CODES_PER_GROUP));
    unpack(rows, from, next, shift);
    byte[] bytes = page;
    int[] target = codes;
    int width = bits;
    int mask = (int) mask();
    int offset = runOffset + Math.ceilDiv(first, CODES_PER_GROUP) * width;
    for (; next <= to - CODES_PER_GROUP; next += CODES_PER_GROUP, offset += width) {
      long group = (long) LONGS.get(bytes, offset);
      for (int i = 0; i < CODES_PER_GROUP; i++, group >>>= width) {
        target[next + i] = (int) group & mask;
      }
    }
    unpack(rows, next, to, shift);
  }

  private void unpack(int[] rows, int from, int to, int shift) {
    byte[] bytes = page;
    int[] target = codes;
    int width = bits;
    int offset = runOffset;
    long mask = mask();
    for (int i = from; i < to; i++) {
      int bit = (rows[i] + shift) * width;
      target[i] = (int) ((long) LONGS.get(bytes, offset + (bit >>> 3)) >>> (bit & 7) & mask);
    }
  }

  private long mask() {
    return (1L << bits) - 1;
  }

  private void nextRun() {
    int header = 0;
    for (int shift = 0; ; shift += 7) {
      if (nextOffset >= length) {
        throw new IllegalArgumentException("a page ends before its last code");
      }
      byte next = page[nextOffset++];
      header |= (next & 0x7F) << shift;
      if (next >= 0) {
        break;
      }
    }
    int count = header >>> 1;
    packed = (header & 1) == 1;
    runStart = runEnd;
    runEnd += packed ? count * CODES_PER_GROUP : count;
    runOffset = nextOffset;
    nextOffset += packed ? count * bits : Math.ceilDiv(bits, Byte.SIZE);
  }
}
