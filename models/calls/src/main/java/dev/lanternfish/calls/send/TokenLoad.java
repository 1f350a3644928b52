package dev.lanternfish.calls.send;

import dev.lanternfish.calls.spending.Amount;
import dev.lanternfish.calls.spending.Bill;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.gateway.provider.TokenUsage;

/**
 * A request's size in tokens, before it is sent.
 *
 * @param nominalInput one for four bytes, as gateways estimate on arrival
 * @param likelyInput corrected by what the gateway reported for earlier requests
 * @param denseInput what it comes to if its texts take a token for each byte
 * @param mostInput what no tokenizer's count exceeds
 * @param cap the most that the reply may hold
 */
public record TokenLoad(
    long nominalInput,
    long likelyInput,
    long denseInput,
    long mostInput,
    long likelyOutput,
    int cap) {
  /** More than any system prompt that a gateway adds, or any reasoning beyond a cap. */
  private static final long MOST_HIDDEN_TOKENS = 250_000;

  /** A usage that no model can have had would stop the gateway for hours, so it is estimated. */
  TokenUsage plausible(TokenUsage usage) {
    return usage.inputTokens() + usage.outputTokens() <= mostInput + cap + MOST_HIDDEN_TOKENS
        ? usage
        : new TokenUsage(likelyInput, 0, likelyOutput, false);
  }

  public TokenLoad cappedAt(int tokens) {
    return tokens >= cap
        ? this
        : new TokenLoad(
            nominalInput,
            likelyInput,
            denseInput,
            mostInput,
            Math.min(likelyOutput, tokens),
            tokens);
  }

  /** What it is likely to take from a token limit. */
  public long weight(Quota.TokenCounting rule) {
    return counted(rule, likelyInput, cap);
  }

  /** The most that it can take, but for attachments. */
  long denseWeight(Quota.TokenCounting rule) {
    return counted(rule, denseInput, cap);
  }

  long mostWeight(Quota.TokenCounting rule) {
    return counted(rule, mostInput, cap);
  }

  /** What the gateway has counted against that limit. */
  long counted(Quota.TokenCounting rule, TokenUsage usage) {
    long exempt = rule == Quota.TokenCounting.UNCACHED_PROMPT ? usage.cachedTokens() : 0;
    return counted(rule, usage.inputTokens() - exempt, usage.outputTokens());
  }

  private long counted(Quota.TokenCounting rule, long input, long output) {
    long onArrival = Math.max(input, nominalInput);
    return switch (rule) {
      case PROMPT_PLUS_CAP -> onArrival + cap;
      case LARGER -> Math.max(onArrival, cap);
      case PROMPT -> onArrival;
      case UNCACHED_PROMPT -> input;
      case USAGE -> input + output;
    };
  }

  /** The part of a second's quota that the request uses, of whichever limit it uses most. */
  public double share(Quota quota) {
    long outputLimit = quota.outputTokensPerMinute();
    double outputShare = outputLimit == Quota.NONE ? 0 : 60.0 * likelyOutput / outputLimit;
    return Math.max(requestShare(quota), Math.max(tokenShare(quota), outputShare));
  }

  /** Whether requests of this size run out of tokens before they run out of requests. */
  public boolean isBoundByTokens(Quota quota) {
    return tokenShare(quota) > requestShare(quota);
  }

  private double tokenShare(Quota quota) {
    long tokens = counted(quota.tokenCounting(), likelyInput, likelyOutput);
    return quota.tokensPerMinute() == Quota.NONE ? 0 : 60.0 * tokens / quota.tokensPerMinute();
  }

  /** Never zero, so that turns pass on a gateway with no limit too. */
  public static double requestShare(Quota quota) {
    return Math.max(
        quota.requestsPerSecond() == Quota.NONE ? 1e-9 : 1.0 / quota.requestsPerSecond(),
        quota.requestsPerMinute() == Quota.NONE ? 0 : 60.0 / quota.requestsPerMinute());
  }

  /**
   * @param excess the output tokens that the model may bill beyond the cap
   */
  public Amount worstCase(Model model, long excess) {
    return new Amount(
        1,
        mostInput + cap + excess,
        model.prices().forPrompt(mostInput).mostCost(mostInput, cap + excess));
  }

  /** For a request whose reply nobody read. Many gateways finish it, and bill it. */
  Bill unread(Model model) {
    return new Bill(
        likelyInput,
        0,
        likelyOutput,
        model.prices().forPrompt(likelyInput).cost(likelyInput, 0, likelyOutput));
  }
}
