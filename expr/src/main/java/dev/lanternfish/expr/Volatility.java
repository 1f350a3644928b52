package dev.lanternfish.expr;

/** When two calls with equal arguments give equal results. */
public enum Volatility {
  ALWAYS_THE_SAME,
  /** It reads the statement's time, time zone or user. */
  SAME_IN_A_STATEMENT,
  VOLATILE
}
