package dev.lanternfish.cluster.protocol;

import static dev.lanternfish.cluster.protocol.Timing.SECOND;

import dev.lanternfish.core.model.Quota;
import java.util.List;
import java.util.function.ToLongFunction;

/** One of a quota's limits. Each is a set of permits that come back a window after their use. */
public enum Limit {
  REQUESTS_PER_SECOND(SECOND, Quota::requestsPerSecond),
  REQUESTS_PER_MINUTE(60 * SECOND, Quota::requestsPerMinute),
  TOKENS_PER_MINUTE(60 * SECOND, Quota::tokensPerMinute),
  /** Its permits come back as soon as the request has finished. */
  IN_FLIGHT(0, Quota::maxInFlight);

  public static final List<Limit> ALL = List.of(values());

  /** Stands for no limit: more than any use, yet safe to multiply by the number of shards. */
  public static final long UNLIMITED = 1L << 52;

  /** Permits cool for this part of a window extra, in case the gateway's clock runs slower. */
  private static final int GUARD_DIVISOR = 500;

  private final long window;
  private final ToLongFunction<Quota> configured;

  Limit(long window, ToLongFunction<Quota> configured) {
    this.window = window;
    this.configured = configured;
  }

  public long window() {
    return window;
  }

  /** How long after its request arrived a permit can be used again. */
  public long cooling() {
    return window + window / GUARD_DIVISOR;
  }

  public boolean isPerMinute() {
    return window > SECOND;
  }

  /** How much of this limit a request takes. */
  public long weight(long tokens) {
    return this == TOKENS_PER_MINUTE ? tokens : 1;
  }

  /**
   * How much of the quota is dealt out. A thousandth stays back, or one request from 50 up, for
   * requests that a frozen owner writes after its lease has ended.
   */
  public long dealt(Quota quota) {
    long amount = configured.applyAsLong(quota);
    if (amount == Quota.NONE || amount >= UNLIMITED) {
      return UNLIMITED;
    }
    return window == 0 || amount < 50 ? amount : amount - Math.max(1, amount / 1000);
  }
}
