package dev.lanternfish.tables.postings;

import java.util.Arrays;

/** Reads what an {@link Encoder} wrote. */
final class Decoder {
  private final byte[] bytes;
  private int at;

  Decoder(byte[] bytes) {
    this.bytes = bytes;
  }

  long number() {
    long value = bytes[at++];
    if (value >= 0) {
      return value;
    }
    value &= 0x7F;
    for (int shift = 7; ; shift += 7) {
      byte next = bytes[at++];
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  int integer() {
    return (int) number();
  }

  byte[] bytes() {
    int length = integer();
    at += length;
    return Arrays.copyOfRange(bytes, at - length, at);
  }

  void skipBytes() {
    int length = integer();
    at += length;
  }

  void seek(int position) {
    at = position;
  }

  boolean hasMore() {
    return at < bytes.length;
  }
}
