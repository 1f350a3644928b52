package dev.lanternfish.calls.request;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Spreads one worker's requests with one instruction over values of {@code prompt_cache_key}.
 * OpenAI sends a key's requests to the machine that has cached their start, but only about 15 a
 * minute. Each key's first request misses, so as few keys as possible are used, and each is used in
 * full.
 */
final class CacheKeys {
  private static final int USES_A_MINUTE = 14;
  private static final long MINUTE = SECONDS.toNanos(60);

  /** Providers keep a start for five minutes after its last use. */
  private static final long KEPT_FOR = SECONDS.toNanos(240);

  final class Key {
    final String name = prefix + made++;
    private int uses;
    private long usedAt;
    private boolean isWarm;

    /** Others use a new key only once the provider has written its start. */
    void answered() {
      if (!isWarm) {
        isWarm = true;
        ready.addLast(this);
      }
    }
  }

  private final String prefix;
  private final Deque<Key> ready = new ArrayDeque<>();
  private final Deque<Key> resting = new ArrayDeque<>();
  private long made;

  /** The seed sets its keys apart from other workers'. */
  CacheKeys(long seed) {
    prefix = Long.toHexString(seed) + "-";
  }

  Key take(long now) {
    while (!resting.isEmpty() && now - resting.getFirst().usedAt > MINUTE) {
      resting.getFirst().uses = 0;
      ready.addLast(resting.removeFirst());
    }
    while (!ready.isEmpty() && now - ready.getFirst().usedAt > KEPT_FOR) {
      ready.removeFirst();
    }
    Key key = ready.isEmpty() ? new Key() : ready.getFirst();
    key.usedAt = now;
    if (++key.uses == USES_A_MINUTE) {
      resting.addLast(ready.removeFirst());
    }
    return key;
  }
}
