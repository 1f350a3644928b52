package dev.lanternfish.gateway.http;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Bounds the heap that a client's large replies take while they come in. Servers interleave all the
 * replies that are ready, so beyond its first bytes each waits its turn, held back by flow control.
 */
final class ReplyBudget {
  /** A reply up to this size needs no turn. */
  static final int FREE_BYTES = 16 << 10;

  static final int BYTES = 16 << 20;

  private record Turn(long bytes, Runnable proceed) {}

  private final SequencedMap<ReplyBody, Turn> waiting = new LinkedHashMap<>();
  private long taken;

  void request(ReplyBody body, long bytes, Runnable proceed) {
    waiting.put(body, new Turn(Math.min(bytes, BYTES), proceed));
    admit();
  }

  /** {@code held} is what the body was admitted with, or 0. */
  void leave(ReplyBody body, long held) {
    waiting.remove(body);
    taken -= held;
    admit();
  }

  private void admit() {
    while (!waiting.isEmpty() && taken + waiting.firstEntry().getValue().bytes() <= BYTES) {
      var next = waiting.pollFirstEntry();
      taken += next.getValue().bytes();
      next.getKey().admitted(next.getValue().bytes());
      next.getValue().proceed().run();
    }
  }
}
