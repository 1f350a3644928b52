package dev.lanternfish.calls.flight;

import dev.lanternfish.calls.answers.CacheNamespace;
import dev.lanternfish.calls.answers.Stored;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * For one input, the newest answer that is known on each namespace, which the next would replace.
 */
final class Replaced {
  private Map<Long, Stored> byNamespace = Map.of();

  @Nullable Stored on(CacheNamespace namespace) {
    return byNamespace.get(namespace.id());
  }

  void note(CacheNamespace namespace, Stored stored) {
    if (byNamespace.isEmpty()) {
      byNamespace = Map.of(namespace.id(), stored);
      return;
    }
    byNamespace = new HashMap<>(byNamespace);
    byNamespace.merge(
        namespace.id(),
        stored,
        (one, other) -> one.storedAtMillis() > other.storedAtMillis() ? one : other);
  }

  long bytes() {
    return byNamespace.isEmpty()
        ? 0
        : byNamespace.values().stream().mapToLong(stored -> stored.value().length).sum();
  }
}
