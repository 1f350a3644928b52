package dev.lanternfish.cluster.leader;

import java.util.Optional;

/**
 * The traffic since refusals began to cut the rate. A limit stops refusing once the rate is under
 * what it has accepted, and a gateway that is shut accepts nothing. Anything else may be noise.
 */
final class RefusalSpell {
  private static final double UNDER_ACCEPTED = 0.9;
  private static final double LEAST_SHARE = 0.2;
  private static final int LEAST_REFUSED = 8;

  /** One may be a request whose refusal is still on its way. */
  private static final int LEAST_ACCEPTED = 2;

  private static final int LEAST_LIGHTLY_REFUSED = 3;
  private static final double MOST_LIGHT_SHARE = 0.3;
  private static final int MOST_DOUBLINGS = 6;

  private final int leastRefused;
  private Refusals all = Refusals.NONE;
  private Refusals atSafeRates = Refusals.NONE;
  private Refusals underCeiling = Refusals.NONE;
  private long mostAccepted = 1;

  /** Each trial that has found no noise doubles the evidence that the next one needs. */
  RefusalSpell(int failedTrials) {
    leastRefused = LEAST_REFUSED << Math.min(failedTrials, MOST_DOUBLINGS);
  }

  /**
   * Takes a second under the rate last accepted, and returns all such once they show light noise.
   * At a low rate, no single second can.
   */
  Optional<Refusals> lightNoise(Traffic traffic) {
    underCeiling = underCeiling.plus(traffic.refusals());
    return Optional.of(underCeiling)
        .filter(seen -> seen.refused() >= LEAST_LIGHTLY_REFUSED && seen.share() < MOST_LIGHT_SHARE);
  }

  Refusals atSafeRates() {
    return atSafeRates;
  }

  /**
   * Takes a second's requests.
   *
   * @param rate what they were allowed
   */
  boolean suggestsNoise(Traffic traffic, double rate) {
    Refusals second = traffic.allRefusals();
    boolean refusedAfterAnswers = all.accepted() >= LEAST_ACCEPTED && second.refused() > 0;
    if (rate <= UNDER_ACCEPTED * mostAccepted || traffic.shutOut() > 0) {
      atSafeRates = atSafeRates.plus(second);
    }
    all = all.plus(second);
    mostAccepted = Math.max(mostAccepted, second.accepted());
    return refusedAfterAnswers
        && atSafeRates.refused() >= leastRefused
        && atSafeRates.share() >= LEAST_SHARE;
  }
}
