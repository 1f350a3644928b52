package dev.lanternfish.tables.postings;

import dev.lanternfish.store.Requests;
import java.util.List;
import java.util.stream.Stream;

/** Some bytes of an index, which may still have to be fetched. */
interface Part {
  byte[] get();

  default boolean isAtHand() {
    return true;
  }

  /** What fetching it takes of the heap, unless that is held already. */
  default long bytesToFetch() {
    return 0;
  }

  /** Fetches side by side those that a step is about to need, and to keep. */
  static void keep(Stream<Part> parts, SearchMemory.Room room) {
    List<Part> all = parts.distinct().toList();
    room.keep(all.stream().mapToLong(Part::bytesToFetch).sum());
    prefetch(all.stream());
  }

  /** Fetches side by side those that are about to be needed. */
  static void prefetch(Stream<Part> parts) {
    Requests.forEach(
        parts.filter(part -> !part.isAtHand()).toList(),
        part -> {
          var _ = part.get();
        });
  }
}
