package dev.lanternfish.calls.answers;

import dev.lanternfish.calls.wire.CallKey;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Answers with random keys and values. */
final class Samples {
  static final CacheNamespace NAMESPACE = new CacheNamespace(7, "main", "small");
  static final long NOW = System.currentTimeMillis();
  static final long DAY = 86_400_000;

  private final Random random = new Random(1);

  List<Entry> entries(int count, int bytes) {
    return entries(count, bytes, NOW + DAY);
  }

  List<Entry> entries(int count, int bytes, long expiresAt) {
    return Stream.generate(
            () -> {
              byte[] value = new byte[bytes];
              random.nextBytes(value);
              var key = new CallKey(random.nextLong(), random.nextLong(), 0, 0);
              return Entry.of(key, new Stored(NOW, expiresAt, 1, value));
            })
        .limit(count)
        .toList();
  }
}
