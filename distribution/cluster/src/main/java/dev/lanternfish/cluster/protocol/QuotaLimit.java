package dev.lanternfish.cluster.protocol;

import static dev.lanternfish.cluster.protocol.Timing.MILLISECOND;
import static dev.lanternfish.cluster.protocol.Timing.SECOND;

import dev.lanternfish.core.model.Quota;
import java.util.List;
import java.util.function.ToLongFunction;

/** One of a quota's limits. Each is a set of permits that come back a window after their use. */
public enum QuotaLimit {
  REQUESTS_PER_SECOND(SECOND, Quota::requestsPerSecond),
  REQUESTS_PER_MINUTE(60 * SECOND, Quota::requestsPerMinute),
  TOKENS_PER_MINUTE(60 * SECOND, Quota::tokensPerMinute),
  /** Its permits cool from the reply, since the gateway counts tokens as they are written. */
  OUTPUT_TOKENS_PER_MINUTE(60 * SECOND, Quota::outputTokensPerMinute),
  /** Its permits come back as soon as the request has finished. */
  IN_FLIGHT(0, Quota::maxInFlight);

  public static final List<QuotaLimit> ALL = List.of(values());

  /** The limits on requests in a window. */
  public static final List<QuotaLimit> ON_REQUESTS =
      List.of(REQUESTS_PER_SECOND, REQUESTS_PER_MINUTE);

  /** Stands for no limit: more than any use, yet safe to multiply by the number of shards. */
  public static final long UNLIMITED = 1L << 52;

  /** Permits cool for this part of a window extra, in case the gateway's clock runs slower. */
  private static final int GUARD_DIVISOR = 500;

  /**
   * And for at least a tick of the kernel's coarse clock, by which a gateway may stamp arrivals.
   */
  private static final long LEAST_GUARD = 4 * MILLISECOND;

  private static final int LARGEST_WRITE = 8;

  /** The leader cannot know how many tokens a write holds, so it allows for this many. */
  private static final long TOKENS_IN_A_WRITE = 32_000;

  private final long window;
  private final ToLongFunction<Quota> configured;

  QuotaLimit(long window, ToLongFunction<Quota> configured) {
    this.window = window;
    this.configured = configured;
  }

  /** How long after its request arrived a permit can be used again. */
  public long cooling() {
    return window == 0 ? 0 : window + Math.max(LEAST_GUARD, window / GUARD_DIVISOR);
  }

  /** The pace at which so many permits are used, each as soon as it has cooled. */
  public double perSecond(long permits) {
    return permits * (double) SECOND / cooling();
  }

  public boolean isPerMinute() {
    return window > SECOND;
  }

  /** How much of this limit a request takes. */
  public long weight(long tokens, long outputTokens) {
    return switch (this) {
      case TOKENS_PER_MINUTE -> tokens;
      case OUTPUT_TOKENS_PER_MINUTE -> outputTokens;
      case REQUESTS_PER_SECOND, REQUESTS_PER_MINUTE, IN_FLIGHT -> 1;
    };
  }

  /** How much of the quota is dealt out to owners. */
  public long dealt(Quota quota) {
    long amount = configured.applyAsLong(quota);
    return amount == Quota.NONE || amount >= UNLIMITED ? UNLIMITED : amount - slack(amount);
  }

  /** What is kept for one lost owner, which may have frozen between its last check and a write. */
  public long keptForOneLost(Quota quota) {
    return this == TOKENS_PER_MINUTE || this == OUTPUT_TOKENS_PER_MINUTE
        ? Math.min(TOKENS_IN_A_WRITE, dealt(quota) / 50)
        : mostPerWrite(quota);
  }

  /** The most that is kept for all lost owners together. A limit of 1 can spare nothing. */
  public long keptForAllLost(Quota quota) {
    long amount = configured.applyAsLong(quota);
    return window == 0 || dealt(quota) == UNLIMITED || amount < 2 ? 0 : Math.max(1, amount / 10);
  }

  /** The most requests in one write. */
  public static int mostPerWrite(Quota quota) {
    long most = LARGEST_WRITE;
    for (QuotaLimit limit : ON_REQUESTS) {
      if (limit.dealt(quota) < UNLIMITED) {
        most = Math.min(most, limit.slack(limit.configured.applyAsLong(quota)));
      }
    }
    return (int) Math.max(1, most);
  }

  /** One write, for a frozen owner that has been given up. A quota under 50 can spare none. */
  private long slack(long amount) {
    if (window == 0 || amount < 50) {
      return 0;
    }
    return Math.max(amount / 1000, Math.clamp(amount / 250, 1, LARGEST_WRITE));
  }
}
