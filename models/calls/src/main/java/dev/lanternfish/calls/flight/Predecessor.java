package dev.lanternfish.calls.flight;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import dev.lanternfish.calls.answers.Stored;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.cluster.ShardAssignment;
import java.util.Arrays;

/**
 * An answer that has been replaced, as it is kept for the statements that its owner does not know.
 *
 * @param replacedAtMillis by the owner's clock. The successor's stamp may be later, since it must
 *     outrank this answer's
 */
record Predecessor(Stored answer, long replacedAtMillis) {
  /** How far the clocks of a coordinator and a worker are trusted to agree. */
  private static final long SKEW_MILLIS = 10_000;

  static CallKey keyOf(CallKey key, Stored successor) {
    return key.derive(
        ShardAssignment.hash("before " + successor.writer() + " " + successor.storedAtMillis()));
  }

  static Predecessor of(Stored kept) {
    byte[] bytes = kept.value();
    return new Predecessor(
        withValue(kept, Arrays.copyOfRange(bytes, Long.BYTES, bytes.length)),
        Longs.fromByteArray(bytes));
  }

  Stored toStored() {
    return withValue(answer, Bytes.concat(Longs.toByteArray(replacedAtMillis), answer.value()));
  }

  /** False also for a time in the future, which tells only of a clock that was wrong. */
  boolean outlasted(long millis, long nowMillis) {
    return replacedAtMillis > millis + SKEW_MILLIS && replacedAtMillis < nowMillis + SKEW_MILLIS;
  }

  private static Stored withValue(Stored stored, byte[] value) {
    return new Stored(stored.storedAtMillis(), stored.expiresAtMillis(), stored.writer(), value);
  }
}
