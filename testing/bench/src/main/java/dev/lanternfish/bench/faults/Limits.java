package dev.lanternfish.bench.faults;

/**
 * The cluster under test.
 *
 * @param quota requests a second
 * @param http the protocol that it speaks to the gateway
 * @param defaults whether results are cached and users' answers kept apart, as they are by default.
 *     Otherwise every query runs, and all users share their calls
 */
public record Limits(int workers, int quota, String http, boolean defaults) {
  static final int SUB_BATCH = 16;

  public Limits(int workers, int quota, String http) {
    this(workers, quota, http, false);
  }

  /** The calls that a LIMIT may make beyond its rows. */
  int slack() {
    return workers * SUB_BATCH;
  }
}
