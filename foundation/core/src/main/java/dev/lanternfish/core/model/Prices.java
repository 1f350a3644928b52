package dev.lanternfish.core.model;

/**
 * For a million tokens.
 *
 * @param stated false if they are zero only because nobody gave any
 */
public record Prices(
    double input, double cachedInput, double cacheWrite, double output, boolean stated) {
  public static Prices of(double input, double output) {
    return new Prices(input, input, input, output, input + output > 0);
  }

  /** {@code cachedTokens} are part of {@code inputTokens}. */
  public double cost(long inputTokens, long cachedTokens, long outputTokens) {
    return cost(inputTokens, cachedTokens, 0, outputTokens);
  }

  /** The tokens that were read from the prompt cache, or written to it, are part of the input. */
  public double cost(
      long inputTokens, long cachedTokens, long cacheWriteTokens, long outputTokens) {
    return ((inputTokens - cachedTokens - cacheWriteTokens) * input
            + cachedTokens * cachedInput
            + cacheWriteTokens * cacheWrite
            + outputTokens * output)
        / 1e6;
  }

  /** Whatever the prompt cache does with the input. */
  public double mostCost(long inputTokens, long outputTokens) {
    return (inputTokens * Math.max(input, Math.max(cachedInput, cacheWrite))
            + outputTokens * output)
        / 1e6;
  }
}
