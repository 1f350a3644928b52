package dev.lanternfish.calls.flight;

import dev.lanternfish.calls.answers.Shelf;
import dev.lanternfish.calls.answers.Stored;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** For one input, the newest answer that is known on each shelf, which the next would replace. */
final class Replaced {
  private Map<Long, Stored> byShelf = Map.of();

  @Nullable Stored on(Shelf shelf) {
    return byShelf.get(shelf.id());
  }

  void note(Shelf shelf, Stored stored) {
    byShelf = new HashMap<>(byShelf);
    byShelf.merge(
        shelf.id(),
        stored,
        (one, other) -> one.storedAtMillis() > other.storedAtMillis() ? one : other);
  }

  long bytes() {
    return byShelf.isEmpty()
        ? 0
        : byShelf.values().stream().mapToLong(stored -> stored.value().length).sum();
  }
}
