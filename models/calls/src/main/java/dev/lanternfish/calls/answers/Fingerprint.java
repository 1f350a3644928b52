package dev.lanternfish.calls.answers;

import dev.lanternfish.calls.wire.CallKey;

/** What a segment's index says of an answer. Whoever reads the answer checks its whole key. */
record Fingerprint(long bits, long storedAtMillis) {
  static final int BYTES = 2 * Long.BYTES;

  static Fingerprint of(Entry entry) {
    return new Fingerprint(bitsOf(entry.key()), entry.storedAtMillis());
  }

  static long bitsOf(CallKey key) {
    return key.second();
  }
}
