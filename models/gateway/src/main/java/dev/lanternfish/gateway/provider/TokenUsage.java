package dev.lanternfish.gateway.provider;

import dev.lanternfish.core.model.Model;

/**
 * The tokens that a gateway bills for a request.
 *
 * @param cachedTokens the part of the input that has the lower price
 * @param outputTokens hidden reasoning included
 * @param reported false where the gateway left a count to our estimate
 */
public record TokenUsage(long inputTokens, long cachedTokens, long outputTokens, boolean reported) {
  public static final TokenUsage NONE = new TokenUsage(0, 0, 0, false);

  public double cost(Model model) {
    return model.cost(inputTokens, cachedTokens, outputTokens);
  }
}
