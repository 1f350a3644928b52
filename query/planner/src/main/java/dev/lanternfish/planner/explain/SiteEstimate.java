package dev.lanternfish.planner.explain;

import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.ModelFunction;
import java.util.OptionalDouble;

/**
 * What a call site is expected to use if no answer is stored yet.
 *
 * @param calls inputs sent
 * @param requests fewer than the calls where one request carries several
 * @param storedShare of the calls, those that have a stored answer after all, if that was looked up
 */
public record SiteEstimate(
    CallSite site,
    double calls,
    double requests,
    double inputTokens,
    double outputTokens,
    OptionalDouble storedShare) {
  private static final double BYTES_PER_TOKEN = 4;
  private static final double INSTRUCTION_TOKENS = 15;
  private static final double EMBEDDINGS_PER_REQUEST = 256;
  private static final double AGGREGATED_TOKENS_PER_CALL = 3000;

  static SiteEstimate of(CallSite site, double rows, double bytesPerRow) {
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
    return new SiteEstimate(
        site,
        calls,
        requests,
        Math.rint(rows) * textTokens + requests * instruction,
        calls * (cap > 0 ? Math.min(cap, answer) : answer),
        OptionalDouble.empty());
  }

  SiteEstimate plus(SiteEstimate other) {
    return new SiteEstimate(
        site,
        calls + other.calls,
        requests + other.requests,
        inputTokens + other.inputTokens,
        outputTokens + other.outputTokens,
        storedShare.isEmpty() && other.storedShare.isEmpty()
            ? storedShare
            : OptionalDouble.of(
                1
                    - (unstored().calls + other.unstored().calls)
                        / Math.max(1, calls + other.calls)));
  }

  SiteEstimate withStored(OptionalDouble share) {
    return new SiteEstimate(site, calls, requests, inputTokens, outputTokens, share);
  }

  /** What is left to pay for, as far as that is known. */
  SiteEstimate unstored() {
    double left = 1 - storedShare.orElse(0);
    return new SiteEstimate(
        site,
        left * calls,
        left * requests,
        left * inputTokens,
        left * outputTokens,
        OptionalDouble.empty());
  }

  public double cost() {
    return site.model().cost((long) inputTokens, (long) outputTokens);
  }
}
