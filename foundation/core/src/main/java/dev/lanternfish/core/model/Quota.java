package dev.lanternfish.core.model;

/** A gateway's limits for the whole cluster. {@link #NONE} stands for no limit. */
public record Quota(
    long requestsPerSecond, long requestsPerMinute, long tokensPerMinute, long maxInFlight) {
  public static final long NONE = 0;
}
