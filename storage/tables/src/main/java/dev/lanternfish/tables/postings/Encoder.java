package dev.lanternfish.tables.postings;

import java.util.Arrays;

/** Growing bytes, in which a number takes one byte for each seven bits. */
final class Encoder {
  private static final int LONGEST_NUMBER = 10;

  private byte[] bytes = new byte[LONGEST_NUMBER];
  private int size;

  void number(long value) {
    makeRoom(LONGEST_NUMBER);
    long rest = value;
    for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
      bytes[size++] = (byte) (rest | 0x80);
    }
    bytes[size++] = (byte) rest;
  }

  /** With their length before them. */
  void bytes(byte[] more) {
    number(more.length);
    makeRoom(more.length);
    System.arraycopy(more, 0, bytes, size, more.length);
    size += more.length;
  }

  private void makeRoom(int more) {
    if (size + more > bytes.length) {
      bytes = Arrays.copyOf(bytes, size + size / 2 + more);
    }
  }

  int size() {
    return size;
  }

  int capacity() {
    return bytes.length;
  }

  byte[] toBytes() {
    return Arrays.copyOf(bytes, size);
  }
}
