package dev.lanternfish.calls.answers;

import java.nio.ByteBuffer;

/**
 * Where an answer is: in a series of segments in the store, and perhaps in a file on this node.
 * Encoded, a newer answer sorts higher, and of two equal ones that with a local copy does.
 *
 * @param file the number of a local file, which may have been evicted since; 0 for none
 */
record Place(
    long storedAtMillis, int file, int offset, int length, long series, long expiresAtMillis) {
  private static final int BYTES = 3 * Long.BYTES + 3 * Integer.BYTES;

  static Place inStore(long storedAtMillis, long series, long expiresAtMillis) {
    return new Place(storedAtMillis, 0, 0, 0, series, expiresAtMillis);
  }

  byte[] encode() {
    return ByteBuffer.allocate(BYTES)
        .putLong(storedAtMillis)
        .putInt(file)
        .putInt(offset)
        .putInt(length)
        .putLong(series)
        .putLong(expiresAtMillis)
        .array();
  }

  static Place decode(byte[] bytes) {
    ByteBuffer in = ByteBuffer.wrap(bytes);
    return new Place(
        in.getLong(), in.getInt(), in.getInt(), in.getInt(), in.getLong(), in.getLong());
  }
}
