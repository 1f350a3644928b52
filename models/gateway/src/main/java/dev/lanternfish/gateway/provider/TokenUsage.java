package dev.lanternfish.gateway.provider;

import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.Tier;

/**
 * The tokens that a gateway bills for a request.
 *
 * @param cachedTokens the part of the input that was read from the provider's prompt cache
 * @param cacheWriteTokens the part that was written to it
 * @param outputTokens hidden reasoning included
 * @param tier the one that served the request, which may not be the one that was asked for
 * @param reported false where the gateway left a count to our estimate
 */
public record TokenUsage(
    long inputTokens,
    long cachedTokens,
    long cacheWriteTokens,
    long outputTokens,
    Tier tier,
    boolean reported) {
  public static final TokenUsage NONE = new TokenUsage(0, 0, 0, false);

  /** In the standard tier, with nothing written to the cache. */
  public TokenUsage(long inputTokens, long cachedTokens, long outputTokens, boolean reported) {
    this(inputTokens, cachedTokens, 0, outputTokens, Tier.STANDARD, reported);
  }

  public TokenUsage in(Tier served) {
    return new TokenUsage(
        inputTokens, cachedTokens, cacheWriteTokens, outputTokens, served, reported);
  }

  public double cost(Model model) {
    return model.gateway().priceShare(tier)
        * model
            .prices()
            .forPrompt(inputTokens)
            .cost(inputTokens, cachedTokens, cacheWriteTokens, outputTokens);
  }
}
