package dev.lanternfish.cluster.leader;

/** The share of requests that a gateway refuses at any rate, from about the last five seconds. */
final class Noise {
  private static final double MEMORY = 0.8;

  /** At a low rate the memory is longer, so that it spans this many requests. */
  private static final double LEAST_REQUESTS = 1000;

  private static final double NEGLIGIBLE_SHARE = 0.001;

  /** True noise goes without so many of its refusals in a row under once in a hundred times. */
  private static final double MISSED_REFUSALS = 5;

  private static final double SURPLUS_REFUSALS = 5;

  private double sent;
  private double refused;
  private double missed;
  private double surplus;

  double share() {
    return sent == 0 ? 0 : refused / sent;
  }

  /** Forgets refusals that have stopped, or they would hide those of the next try at the limit. */
  void doubt(Traffic traffic) {
    missed = traffic.refused() == 0 ? missed + expected(traffic) : 0;
    if (missed > MISSED_REFUSALS) {
      relearn(traffic.refusals());
    }
  }

  /** Forgets it if refusals keep passing twice the usual, which a second of few requests hides. */
  void doubtIfExceeded(Traffic traffic) {
    surplus = Math.max(0, surplus + traffic.refused() - 2 * expected(traffic));
    if (surplus > SURPLUS_REFUSALS) {
      relearn(Refusals.NONE);
    }
  }

  void learn(Traffic traffic) {
    double kept = Math.max(MEMORY, 1 - traffic.sent() / LEAST_REQUESTS);
    sent = sent * kept + traffic.sent();
    refused = refused * kept + traffic.refused();
  }

  /** Forgets all but this sample, which has shown the old share to be wrong. */
  void relearn(Refusals sample) {
    missed = 0;
    surplus = 0;
    sent = sample.sent();
    refused = sample.refused();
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
    return traffic.sent() * share();
  }
}
