package dev.lanternfish.planner.explain;

import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.model.Quota;
import java.util.OptionalDouble;

/**
 * What a call site is expected to use if no answer is stored yet.
 *
 * @param calls inputs sent
 * @param requests fewer than the calls where one request carries several
 * @param cachedTokens of the input, those that the provider will read from its prompt cache
 * @param storedShare of the calls, those that have a stored answer after all, if that was looked up
 */
public record SiteEstimate(
    CallSite site,
    double calls,
    double requests,
    double inputTokens,
    double cachedTokens,
    double outputTokens,
    OptionalDouble storedShare) {
  private static final double BYTES_PER_TOKEN = 4;
  private static final double INSTRUCTION_TOKENS = 15;
  private static final double EMBEDDINGS_PER_REQUEST = 256;
  private static final double AGGREGATED_TOKENS_PER_CALL = 3000;

  private static final double SHORTEST_CACHED_TOKENS = 1024;

  /**
   * @param constantBytes the part of a row's bytes that is in the instruction of every request
   */
  static SiteEstimate of(CallSite site, double rows, double bytesPerRow, double constantBytes) {
    ModelFunction function = site.function();
    double textTokens = Math.ceil(bytesPerRow / BYTES_PER_TOKEN);
    double parts =
        function == ModelFunction.AGGREGATE
            ? Math.ceil(textTokens / AGGREGATED_TOKENS_PER_CALL)
            : 1;
    double calls = Math.rint(rows) * (parts > 1 ? parts + 1 : 1);
    double instruction =
        function == ModelFunction.COMPLETE || function == ModelFunction.EMBED
            ? 0
            : INSTRUCTION_TOKENS;
    double answer =
        switch (function) {
          case EMBED -> 0;
          case CLASSIFY, FILTER, SENTIMENT, SCORE -> 5;
          case TRANSLATE, REDACT -> textTokens;
          case COMPLETE, AGGREGATE, GENERATE -> 150;
          default -> 50;
        };
    int cap = site.model().maxOutputTokens();
    double requests =
        Math.ceil(
            calls
                / (function == ModelFunction.EMBED
                    ? EMBEDDINGS_PER_REQUEST
                    : site.model().packRows()));
    double constant = Math.min(textTokens, Math.floor(constantBytes / BYTES_PER_TOKEN));
    double prefix = instruction + constant;
    return new SiteEstimate(
        site,
        calls,
        requests,
        Math.rint(rows) * (textTokens - constant) + requests * prefix,
        prefix < SHORTEST_CACHED_TOKENS ? 0 : Math.max(0, requests - 1) * prefix,
        calls * (cap > 0 ? Math.min(cap, answer) : answer),
        OptionalDouble.empty());
  }

  SiteEstimate plus(SiteEstimate other) {
    return new SiteEstimate(
        site,
        calls + other.calls,
        requests + other.requests,
        inputTokens + other.inputTokens,
        cachedTokens + other.cachedTokens,
        outputTokens + other.outputTokens,
        storedShare.isEmpty() && other.storedShare.isEmpty()
            ? storedShare
            : OptionalDouble.of(
                1
                    - (unstored().calls + other.unstored().calls)
                        / Math.max(1, calls + other.calls)));
  }

  SiteEstimate withStored(OptionalDouble share) {
    return new SiteEstimate(site, calls, requests, inputTokens, cachedTokens, outputTokens, share);
  }

  /** What is left to pay for, as far as that is known. */
  SiteEstimate unstored() {
    double left = 1 - storedShare.orElse(0);
    return new SiteEstimate(
        site,
        left * calls,
        left * requests,
        left * inputTokens,
        left * cachedTokens,
        left * outputTokens,
        OptionalDouble.empty());
  }

  /** What counts against tokens_per_minute, once output caps have been fitted to the answers. */
  double countedTokens(Quota.TokenCounting rule) {
    return switch (rule) {
      case PROMPT -> inputTokens;
      case UNCACHED_PROMPT -> inputTokens - cachedTokens;
      case LARGER -> Math.max(inputTokens, outputTokens);
      case PROMPT_PLUS_CAP, USAGE -> inputTokens + outputTokens;
    };
  }

  public double cost() {
    return site.model().cost((long) inputTokens, (long) cachedTokens, (long) outputTokens);
  }
}
