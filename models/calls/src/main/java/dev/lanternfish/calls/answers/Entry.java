package dev.lanternfish.calls.answers;

import dev.lanternfish.calls.wire.CallKey;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** An answer with its key, as the record that every file holds. */
record Entry(byte[] bytes) {
  private static final int KEY = Records.HEADER_BYTES;
  private static final int STORED_AT = KEY + CallKey.BYTES;
  private static final int EXPIRES_AT = STORED_AT + Long.BYTES;
  private static final int WRITER = EXPIRES_AT + Long.BYTES;
  private static final int VALUE = WRITER + Long.BYTES;

  /** A bit of the expiry that no time reaches, for {@link Stored#replaces}. */
  private static final long REPLACES = 1L << 62;

  static Entry of(CallKey key, Stored stored) {
    ByteBuffer out = ByteBuffer.allocate(VALUE + stored.value().length).position(KEY);
    key.write(out)
        .putLong(stored.storedAtMillis())
        .putLong(
            Math.min(stored.expiresAtMillis(), REPLACES - 1) | (stored.replaces() ? REPLACES : 0))
        .putLong(stored.writer())
        .put(stored.value());
    Records.seal(out, 0, Records.Kind.ANSWER);
    return new Entry(out.array());
  }

  /** Adds the sound entries among the bytes to a list, and says whether nothing was damaged. */
  static boolean scan(byte[] bytes, List<Entry> into) {
    return Records.scan(
        bytes,
        Records.Kind.ANSWER,
        record -> {
          if (record.remaining() >= VALUE) {
            byte[] copy = new byte[record.remaining()];
            record.get(copy);
            into.add(new Entry(copy));
          }
        });
  }

  static List<Entry> salvage(byte[] bytes) {
    List<Entry> entries = new ArrayList<>();
    scan(bytes, entries);
    return entries;
  }

  static long size(List<Entry> entries) {
    return entries.stream().mapToLong(entry -> entry.bytes.length).sum();
  }

  CallKey key() {
    return CallKey.read(ByteBuffer.wrap(bytes, KEY, CallKey.BYTES));
  }

  long storedAtMillis() {
    return longAt(STORED_AT);
  }

  long expiresAtMillis() {
    return longAt(EXPIRES_AT) & ~REPLACES;
  }

  boolean replaces() {
    return (longAt(EXPIRES_AT) & REPLACES) != 0;
  }

  Stored stored() {
    return new Stored(
        storedAtMillis(),
        expiresAtMillis(),
        longAt(WRITER),
        Arrays.copyOfRange(bytes, VALUE, bytes.length),
        replaces());
  }

  private long longAt(int offset) {
    return ByteBuffer.wrap(bytes).getLong(offset);
  }
}
