package dev.lanternfish.calls.answers;

import dev.lanternfish.calls.wire.CallKey;

/** An answer with the place where it is kept. */
record Entry(Shelf shelf, CallKey key, Stored stored) {
  private static final int OVERHEAD_BYTES = 160;

  /** Roughly what it takes on the heap. */
  long bytes() {
    return (long) OVERHEAD_BYTES + stored.value().length;
  }
}
