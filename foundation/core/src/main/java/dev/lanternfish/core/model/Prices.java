package dev.lanternfish.core.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * For a million tokens.
 *
 * @param stated false if they are zero only because nobody gave any
 */
public record Prices(
    double input,
    double cachedInput,
    double cacheWrite,
    double output,
    boolean stated,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable LongPrompts longPrompts) {
  /** What all of a request's tokens cost if its prompt has more than so many. */
  public record LongPrompts(long tokens, double input, double output) {}

  public static Prices of(double input, double output) {
    return new Prices(input, input, input, output, input + output > 0, null);
  }

  /** For one request. The prompt cache's prices rise as the input's does. */
  public Prices forPrompt(long inputTokens) {
    if (longPrompts == null || inputTokens <= longPrompts.tokens) {
      return this;
    }
    double times = input == 0 ? 1 : longPrompts.input / input;
    return new Prices(
        longPrompts.input,
        cachedInput * times,
        cacheWrite * times,
        longPrompts.output,
        stated,
        null);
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
