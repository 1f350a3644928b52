package dev.lanternfish.cluster.leader;

/**
 * Notices that a gateway really takes so few requests that one owner should send them all. Several
 * each pace their share alone, and so fall into the same second at any rate.
 */
final class TinyLimit {
  private static final double FOUND_BELOW_RATE = 20;
  private static final double LIFTED_AT_RATE = 200;

  /** Seconds with answers, since an outage must move no shards. */
  private static final int SECONDS_TO_FIND = 30;

  private long seconds;

  boolean isFound() {
    return seconds >= SECONDS_TO_FIND;
  }

  /** Takes a second's traffic, and the rate that the back-off allows. */
  void review(Traffic traffic, double rate) {
    if (rate >= LIFTED_AT_RATE) {
      seconds = 0;
    } else if (rate < FOUND_BELOW_RATE && traffic.allRefusals().accepted() > 0) {
      seconds++;
    }
  }
}
