package dev.lanternfish.bench.faults;

/**
 * The cluster under test.
 *
 * @param quota requests a second
 * @param http the protocol that it speaks to the gateway
 */
public record Limits(int workers, int quota, String http) {
  static final int SUB_BATCH = 16;

  /** The calls that a LIMIT may make beyond its rows. */
  int slack() {
    return workers * SUB_BATCH;
  }
}
