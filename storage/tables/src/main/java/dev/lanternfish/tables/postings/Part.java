package dev.lanternfish.tables.postings;

import dev.lanternfish.store.Requests;
import java.util.stream.Stream;

/** Some bytes of an index, which may still have to be fetched. */
interface Part {
  byte[] get();

  default boolean isAtHand() {
    return true;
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
