package dev.lanternfish.core.model;

/**
 * For a million tokens.
 *
 * @param stated false if they are zero only because nobody gave any
 */
public record Prices(double input, double cachedInput, double output, boolean stated) {
  public static Prices of(double input, double output) {
    return new Prices(input, input, output, input + output > 0);
  }

  /** {@code cachedTokens} are part of {@code inputTokens}. */
  public double cost(long inputTokens, long cachedTokens, long outputTokens) {
    return ((inputTokens - cachedTokens) * input
            + cachedTokens * cachedInput
            + outputTokens * output)
        / 1e6;
  }
}
