package dev.lanternfish.calls.answers;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.cluster.ShardAssignment;
import dev.lanternfish.core.model.AnswerLifetime;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** An answer with its key, as the record that every file holds. */
record Entry(byte[] bytes) {
  private static final int KEY = Records.HEADER_BYTES;
  private static final int STORED_AT = KEY + CallKey.BYTES;
  private static final int EXPIRES_AT = STORED_AT + Long.BYTES;
  private static final int WRITER = EXPIRES_AT + Long.BYTES;
  private static final int VALUE = WRITER + Long.BYTES;

  /** A bit of the expiry that no time reaches, for {@link Stored#replaces}. */
  private static final long REPLACES = 1L << 62;

  /** The bits of the date, which reach the year 4199. Above them is {@link Stored#packCheck}. */
  private static final int DATE_BITS = 46;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  /** By position, then by key, and then the newest first. */
  static final Comparator<Entry> RUN_ORDER =
      (one, other) -> {
        int order = Long.compare(one.position(), other.position());
        order = order == 0 ? one.compareKey(other) : order;
        return order == 0 ? Long.compare(other.storedAtMillis(), one.storedAtMillis()) : order;
      };

  static Entry of(CallKey key, Stored stored) {
    ByteBuffer out = ByteBuffer.allocate(VALUE + stored.value().length).position(KEY);
    key.write(out)
        .putLong(stored.storedAtMillis() | ((long) stored.packCheck() << DATE_BITS))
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
            into.add(copyOf(record));
          }
        });
  }

  static List<Entry> salvage(byte[] bytes) {
    List<Entry> entries = new ArrayList<>();
    scan(bytes, entries);
    return entries;
  }

  /** Hands over the wanted entries and removes their keys. Says whether nothing was damaged. */
  @CanIgnoreReturnValue
  static boolean pick(byte[] bytes, Set<CallKey> wanted, Consumer<Entry> found) {
    return Records.scan(
        bytes,
        Records.Kind.ANSWER,
        record -> {
          if (record.remaining() >= VALUE && wanted.remove(CallKey.read(record.position(KEY)))) {
            found.accept(copyOf(record));
          }
        });
  }

  private static Entry copyOf(ByteBuffer record) {
    byte[] copy = new byte[record.limit()];
    record.get(0, copy);
    return new Entry(copy);
  }

  static byte[] concat(List<Entry> entries) {
    ByteBuffer out = ByteBuffer.allocate(Math.toIntExact(size(entries)));
    entries.forEach(entry -> out.put(entry.bytes));
    return out.array();
  }

  static long size(List<Entry> entries) {
    return entries.stream().mapToLong(entry -> entry.bytes.length).sum();
  }

  static BitSet shardsOf(List<Entry> entries) {
    BitSet shards = new BitSet();
    entries.forEach(entry -> shards.set(entry.shard()));
    return shards;
  }

  int shard() {
    return ShardAssignment.shardOf(longAt(KEY));
  }

  CallKey key() {
    return new CallKey(
        longAt(KEY),
        longAt(KEY + Long.BYTES),
        longAt(KEY + 2 * Long.BYTES),
        longAt(KEY + 3 * Long.BYTES));
  }

  long position() {
    return RunDirectory.position(longAt(KEY), longAt(KEY + Long.BYTES));
  }

  int compareKey(Entry other) {
    return Arrays.compare(bytes, KEY, STORED_AT, other.bytes, KEY, STORED_AT);
  }

  long storedAtMillis() {
    return longAt(STORED_AT) & ((1L << DATE_BITS) - 1);
  }

  long expiresAtMillis() {
    return longAt(EXPIRES_AT) & ~REPLACES;
  }

  Entry keptFor(AnswerLifetime lifetime) {
    long expiry = lifetime.longestExpiry(storedAtMillis(), expiresAtMillis());
    if (expiry == expiresAtMillis()) {
      return this;
    }
    Stored old = stored();
    return of(
        key(),
        new Stored(
            old.storedAtMillis(),
            expiry,
            old.writer(),
            old.value(),
            old.replaces(),
            old.packCheck()));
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
        replaces(),
        (int) (longAt(STORED_AT) >>> DATE_BITS));
  }

  private long longAt(int offset) {
    return (long) LONGS.get(bytes, offset);
  }
}
