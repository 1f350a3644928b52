package dev.lanternfish.cluster.protocol;

import java.util.function.ToLongFunction;

/** A number of permits for each {@link QuotaLimit}. */
public record Amounts(
    long perSecond, long perMinute, long tokens, long outputTokens, long inFlight) {
  public static final Amounts ZERO = new Amounts(0, 0, 0, 0, 0);

  public static Amounts of(ToLongFunction<QuotaLimit> amount) {
    return new Amounts(
        amount.applyAsLong(QuotaLimit.REQUESTS_PER_SECOND),
        amount.applyAsLong(QuotaLimit.REQUESTS_PER_MINUTE),
        amount.applyAsLong(QuotaLimit.TOKENS_PER_MINUTE),
        amount.applyAsLong(QuotaLimit.OUTPUT_TOKENS_PER_MINUTE),
        amount.applyAsLong(QuotaLimit.IN_FLIGHT));
  }

  public long get(QuotaLimit limit) {
    return switch (limit) {
      case REQUESTS_PER_SECOND -> perSecond;
      case REQUESTS_PER_MINUTE -> perMinute;
      case TOKENS_PER_MINUTE -> tokens;
      case OUTPUT_TOKENS_PER_MINUTE -> outputTokens;
      case IN_FLIGHT -> inFlight;
    };
  }

  public boolean isZero() {
    return equals(ZERO);
  }

  public boolean isAnyBelow(Amounts other) {
    return perSecond < other.perSecond
        || perMinute < other.perMinute
        || tokens < other.tokens
        || outputTokens < other.outputTokens
        || inFlight < other.inFlight;
  }
}
