package dev.lanternfish.calls.route;

import dev.lanternfish.calls.wire.Frame;

/** How many of a site's calls have had stored answers so far, as their owners tell. */
final class HitRate {
  private static final int MISSES_PER_HIT = 4;

  private long hits;
  private long departures;
  private long paid;

  void departed(int calls) {
    departures += calls;
  }

  void answered(Frame.Source source) {
    hits += source == Frame.Source.CACHED ? 1 : 0;
    paid += source == Frame.Source.PAID ? 1 : 0;
  }

  /** A quick answer can come before its departure is told. */
  long misses() {
    return Math.max(departures, paid);
  }

  /** Also while nothing is known. */
  boolean isLow() {
    return MISSES_PER_HIT * hits <= misses();
  }
}
