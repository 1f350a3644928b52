package dev.lanternfish.core.model;

import static java.util.Objects.requireNonNullElse;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's limits for the whole cluster. {@link #NONE} stands for no limit.
 *
 * @param minRoundTrip a time that the administrator vouches no round trip to the gateway beats
 * @param endpoint what the limits are for, where they travel apart from their gateway
 */
public record Quota(
    long requestsPerSecond,
    long requestsPerMinute,
    long tokensPerMinute,
    long outputTokensPerMinute,
    long maxInFlight,
    TokenCounting tokenCounting,
    Duration minRoundTrip,
    @Nullable Gateway endpoint) {
  public static final long NONE = 0;

  /** How the gateway counts a request against {@code tokensPerMinute}. */
  public enum TokenCounting {
    /** The prompt plus the output cap, on arrival. No other rule counts more. */
    PROMPT_PLUS_CAP,
    /** The larger of the two, on arrival. */
    LARGER,
    /** The prompt alone. */
    PROMPT,
    /** The prompt, less what was read from the provider's cache. */
    UNCACHED_PROMPT,
    /** The prompt and the answer as they were billed. */
    USAGE
  }

  /** A stored definition lacks the options that are newer than it. */
  public Quota {
    tokenCounting = requireNonNullElse(tokenCounting, TokenCounting.PROMPT_PLUS_CAP);
    minRoundTrip = requireNonNullElse(minRoundTrip, Duration.ZERO);
  }

  public Quota(
      long requestsPerSecond, long requestsPerMinute, long tokensPerMinute, long maxInFlight) {
    this(
        requestsPerSecond,
        requestsPerMinute,
        tokensPerMinute,
        maxInFlight,
        TokenCounting.PROMPT_PLUS_CAP,
        Duration.ZERO);
  }

  public Quota(
      long requestsPerSecond,
      long requestsPerMinute,
      long tokensPerMinute,
      long maxInFlight,
      TokenCounting tokenCounting,
      Duration minRoundTrip) {
    this(
        requestsPerSecond,
        requestsPerMinute,
        tokensPerMinute,
        NONE,
        maxInFlight,
        tokenCounting,
        minRoundTrip,
        null);
  }

  public Quota at(Gateway place) {
    return new Quota(
        requestsPerSecond,
        requestsPerMinute,
        tokensPerMinute,
        outputTokensPerMinute,
        maxInFlight,
        tokenCounting,
        minRoundTrip,
        place);
  }

  /** Whether any of its limits is higher. */
  public boolean allowsMoreThan(Quota other) {
    return isHigher(requestsPerSecond, other.requestsPerSecond)
        || isHigher(requestsPerMinute, other.requestsPerMinute)
        || isHigher(tokensPerMinute, other.tokensPerMinute)
        || isHigher(outputTokensPerMinute, other.outputTokensPerMinute)
        || isHigher(maxInFlight, other.maxInFlight);
  }

  private static boolean isHigher(long limit, long other) {
    return other != NONE && (limit == NONE || limit > other);
  }
}
