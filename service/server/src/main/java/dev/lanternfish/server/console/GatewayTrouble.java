package dev.lanternfish.server.console;

import org.jspecify.annotations.Nullable;

/**
 * Since when a gateway has failed and not answered. A pool sends a dead one only a probe now and
 * then, so silence changes nothing, and only an answer ends the trouble.
 */
final class GatewayTrouble {
  /** One failure may be a blip, which the next try outlives. */
  private static final int LEAST_SAMPLES = 2;

  private long sinceEpochMillis;
  private int failedSamples;

  void add(long epochMillis, double answers, double failures) {
    if (answers > 0) {
      failedSamples = 0;
    } else if (failures > 0 && failedSamples++ == 0) {
      sinceEpochMillis = epochMillis;
    }
  }

  @Nullable Long sinceEpochMillis() {
    return failedSamples >= LEAST_SAMPLES ? sinceEpochMillis : null;
  }
}
