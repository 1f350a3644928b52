package dev.lanternfish.tables.io;

import io.airlift.slice.Slice;

/** Consecutive bytes of a file. */
public record ByteRange(long position, int length) {
  public static ByteRange between(long from, long to) {
    return new ByteRange(from, Math.toIntExact(to - from));
  }

  public long end() {
    return position + length;
  }

  public boolean contains(ByteRange other) {
    return position <= other.position && other.end() <= end();
  }

  /** Cuts this range from the bytes of one that contains it. */
  public Slice cutFrom(ByteRange whole, Slice bytes) {
    return bytes.slice((int) (position - whole.position), length);
  }
}
