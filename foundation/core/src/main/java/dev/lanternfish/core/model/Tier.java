package dev.lanternfish.core.model;

/** How urgently a provider serves a request, which decides its price. */
public enum Tier {
  STANDARD,
  /** A live request that may be slow, or be turned away unbilled. */
  FLEX,
  /** A line of a batch. */
  BATCH
}
