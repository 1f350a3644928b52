package dev.lanternfish.cluster.keeper;

/** The share of requests that a gateway refuses at any rate, from about the last five seconds. */
final class Noise {
  private static final double MEMORY = 0.8;

  /** At a low rate the memory is longer, so that it spans this many requests. */
  private static final double LEAST_REQUESTS = 1000;

  private static final double NEGLIGIBLE_SHARE = 0.001;

  private double sent;
  private double refused;

  void learn(Traffic traffic) {
    double kept = Math.max(MEMORY, 1 - traffic.sent() / LEAST_REQUESTS);
    sent = sent * kept + traffic.sent();
    refused = refused * kept + traffic.refused();
  }

  /** Forgets all but this traffic, which has shown the old share to be too low. */
  void relearn(Traffic traffic) {
    sent = traffic.sent();
    refused = traffic.refused();
  }

  boolean isUsual(Traffic traffic) {
    return traffic.refused() <= expected(traffic);
  }

  /** Whether the refusals are within a fifth, and three standard deviations, of the usual. */
  boolean couldExplain(Traffic traffic) {
    double expected = expected(traffic);
    return traffic.refused()
        <= 1.2 * expected + 3 * Math.sqrt(expected) + NEGLIGIBLE_SHARE * traffic.sent();
  }

  private double expected(Traffic traffic) {
    return sent == 0 ? 0 : traffic.sent() * refused / sent;
  }
}
