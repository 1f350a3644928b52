package dev.lanternfish.runner;

import java.io.IOException;

/**
 * A test class or a check, which can run beside any other.
 *
 * @param version a checksum of the test's source
 * @param cost what it used when it was last measured
 * @param timeCritical whether it tests a rate or a deadline, which a starved node would miss
 */
record Part(String name, String version, Cost cost, boolean timeCritical, Work work) {
  /** How many of the machine's cores are set aside for it. See journal/ci-time.md. */
  double cores() {
    return timeCritical ? Math.clamp(1.5 * cost.cores(), 2, 4) : cost.cores();
  }

  boolean isNewOrChanged() {
    return !version.equals(cost.version());
  }

  interface Work {
    Counts run(Session session) throws IOException, InterruptedException;
  }
}
