package dev.lanternfish.cluster.protocol;

import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Quota;
import org.jspecify.annotations.Nullable;

/**
 * What an owner may do with one gateway while its lease runs.
 *
 * @param granted the most permits that it may have in use
 * @param reach the most that its running totals may come to. This tells the leader how much of a
 *     per-minute share a lost owner cannot have used
 * @param requestRate its pace in requests a second, as {@code tokenRate} and {@code outputRate} are
 *     in tokens
 * @param heaviestRequest the tokens of its full share, as {@code longestAnswer} is of output
 * @param nearLimit whether that pace stands for a limit of the gateway's own, so that a refusal
 *     means a full window
 * @param heavyNoise whether the gateway refuses so much at any rate that braking is of no use
 * @param mostPerWrite how many requests it may gather for one write
 * @param minRoundTripNanos how much sooner it may itself use a permit again
 */
public record Allowance(
    Amounts granted,
    Amounts reach,
    double requestRate,
    double tokenRate,
    long heaviestRequest,
    double outputRate,
    long longestAnswer,
    boolean nearLimit,
    boolean heavyNoise,
    int mostPerWrite,
    long minRoundTripNanos,
    Quota.TokenCounting tokenCounting,
    @Nullable Gateway endpoint) {
  public static final Allowance NONE =
      new Allowance(
          Amounts.ZERO,
          Amounts.ZERO,
          0,
          0,
          Long.MAX_VALUE,
          0,
          Long.MAX_VALUE,
          false,
          false,
          1,
          0,
          Quota.TokenCounting.PROMPT_PLUS_CAP,
          null);

  /**
   * How many requests may be on their way at once. Only those can arrive after a lost owner's lease
   * has ended, so the rest of its share comes back sooner.
   */
  public long mostUndelivered() {
    return Math.max(16, granted.perSecond() / 3);
  }
}
