package dev.lanternfish.proxy;

/** How many of the errors that its test allows a proxy leaves unused. */
public enum Headroom {
  NONE,
  /**
   * For a materialized view's, which is tested again whenever its rows change. With none, it would
   * fail on every other new sample of like rows; with this, on about one in a hundred.
   */
  FOR_LATER_TESTS;

  /**
   * The root of a count has a deviation of 1/2, so this is 2.33 of those of a difference of two.
   */
  private static final double ROOT_GAP = 1.65;

  int usable(int allowedErrors) {
    return this == NONE
        ? allowedErrors
        : (int) Math.pow(Math.max(0, Math.sqrt(allowedErrors) - ROOT_GAP), 2);
  }
}
