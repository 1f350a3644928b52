package dev.lanternfish.store.catalog;

import dev.lanternfish.store.Sleeper;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;

/**
 * Holds an entry back for the writers of the last one. Those that write without a pause need two
 * round trips to come again, and would otherwise miss this entry and wait out its four. Only one
 * thread at a time may use it. See journal/commits-through-the-leader.md.
 */
final class Linger {
  /** Fewer additions are no crowd. */
  private static final int LEAST_CROWD = 4;

  /** After the last entry's end. Whoever comes sooner was not in it. */
  private static final double LEAST_ROUND_TRIPS = 1.5;

  /** By then, the next entry would have begun. */
  private static final int MOST_ROUND_TRIPS = 4;

  private static final int LOOKS_IN_A_ROUND_TRIP = 4;
  private static final double MOST_OF_A_CROWD = 0.8;

  /** After each wait in vain, twice as many chances are passed over, up to so many. */
  private static final int MOST_PASSED_OVER = 32;

  private final RoundTrips roundTrips;
  private final Sleeper clock;
  private int crowd;
  private long endedAt;
  private int backoff;
  private int toPassOver;

  Linger(RoundTrips roundTrips) {
    this.roundTrips = roundTrips;
    clock = roundTrips.clock();
  }

  /**
   * How long reads wait after an entry with so many additions. Its writers' next statements then
   * share the first read, where most would otherwise wait for that and then for their own.
   */
  Duration beforeNextRead(int additions) {
    return additions < LEAST_CROWD || toPassOver > 0
        ? Duration.ZERO
        : roundTrips.median().dividedBy(LOOKS_IN_A_ROUND_TRIP);
  }

  /** Takes the number of additions in an entry that has just been confirmed. */
  void noteEntry(int additions) {
    crowd = additions;
    endedAt = clock.nanoTime();
  }

  /**
   * Waits for the last entry's writers, if they are no fewer than the commits that it holds up.
   *
   * @param commits counts those that the entry has so far
   * @param takeMore adds those that have come to the entry, and says whether to go on
   */
  void await(IntSupplier commits, BooleanSupplier takeMore) {
    long trip = roundTrips.median().toNanos();
    int others = age() < LEAST_ROUND_TRIPS * trip ? commits.getAsInt() : 0;
    if (crowd < LEAST_CROWD
        || others > crowd
        || age() >= MOST_ROUND_TRIPS * trip
        || isBack(commits.getAsInt() - others)) {
      return;
    }
    if (toPassOver > 0) {
      toPassOver--;
      return;
    }
    do {
      clock.sleep(Duration.ofNanos(trip / LOOKS_IN_A_ROUND_TRIP + 1));
      boolean tooSoon = age() < LEAST_ROUND_TRIPS * trip;
      if (!takeMore.getAsBoolean()) {
        return;
      }
      others = tooSoon ? commits.getAsInt() : others;
    } while (!isBack(commits.getAsInt() - others) && others <= crowd && age() < MOST_ROUND_TRIPS * trip);

    boolean inVain = !isBack(commits.getAsInt() - others);
    toPassOver = inVain ? backoff : 0;
    backoff = inVain ? Math.clamp(2L * backoff, 4, MOST_PASSED_OVER) : 0;
  }

  private boolean isBack(int writers) {
    return writers >= MOST_OF_A_CROWD * crowd;
  }

  private long age() {
    return clock.nanoTime() - endedAt;
  }
}
