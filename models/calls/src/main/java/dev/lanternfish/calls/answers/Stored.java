package dev.lanternfish.calls.answers;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * A kept answer.
 *
 * @param expiresAtMillis when it may be deleted; a reader applies its own model's cache_ttl
 * @param writer a hash of the id of the statement that paid for it
 */
public record Stored(long storedAtMillis, long expiresAtMillis, long writer, byte[] value) {
  private static final int HEADER_BYTES = 3 * Long.BYTES;

  byte[] encode() {
    return ByteBuffer.allocate(HEADER_BYTES + value.length)
        .putLong(storedAtMillis)
        .putLong(expiresAtMillis)
        .putLong(writer)
        .put(value)
        .array();
  }

  static Stored decode(byte[] bytes) {
    ByteBuffer in = ByteBuffer.wrap(bytes);
    return new Stored(
        in.getLong(),
        in.getLong(),
        in.getLong(),
        Arrays.copyOfRange(bytes, HEADER_BYTES, bytes.length));
  }
}
