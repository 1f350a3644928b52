package dev.lanternfish.calls.answers;

import org.jspecify.annotations.Nullable;

/**
 * A kept answer.
 *
 * @param expiresAtMillis the earliest that it may be deleted; a reader applies its own model's
 *     cache_ttl
 * @param writer a hash of the id of the statement that paid for it
 * @param replaces whether it may take the place of another answer
 * @param packCheck the id of the check that vouched for its pack, or 0 if it was asked about alone
 */
public record Stored(
    long storedAtMillis,
    long expiresAtMillis,
    long writer,
    byte[] value,
    boolean replaces,
    int packCheck) {
  public static final int LARGEST_PACK_CHECK = (1 << 17) - 1;

  /** Stands for whatever a store that did not answer may have. */
  public static final Stored UNKNOWN = lost(0);

  public Stored(long storedAtMillis, long expiresAtMillis, long writer, byte[] value) {
    this(storedAtMillis, expiresAtMillis, writer, value, false);
  }

  public Stored(
      long storedAtMillis, long expiresAtMillis, long writer, byte[] value, boolean replaces) {
    this(storedAtMillis, expiresAtMillis, writer, value, replaces, 0);
  }

  /** Stands for an answer that damage has cost, and that was no newer than the time. */
  static Stored lost(long newestMillis) {
    return new Stored(newestMillis, Long.MIN_VALUE, 0, new byte[0]);
  }

  boolean isLost() {
    return expiresAtMillis == Long.MIN_VALUE;
  }

  Stored orNewer(@Nullable Stored other) {
    return other != null && other.storedAtMillis > storedAtMillis ? other : this;
  }

  /** Any answer is newer than none. */
  static long timeOf(@Nullable Stored stored) {
    return stored == null ? Long.MIN_VALUE : stored.storedAtMillis;
  }
}
