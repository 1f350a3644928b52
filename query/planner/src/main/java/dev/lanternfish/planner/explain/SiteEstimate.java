package dev.lanternfish.planner.explain;

import static java.util.Comparator.comparingDouble;

import com.google.common.primitives.Doubles;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.ModelFunction;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.core.model.Route;
import java.util.Collections;
import java.util.List;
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

  /** Planning reads no file, so it takes a row's attachments for one screenshot. */
  private static final double ATTACHMENT_TOKENS = 1000;

  private static final double AT_ONCE_SECONDS = 0.1;

  private static final double SHORTEST_CACHED_TOKENS = 1024;

  /**
   * @param constantBytes the part of a row's bytes that is in the instruction of every request
   */
  static SiteEstimate of(CallSite site, double rows, double bytesPerRow, double constantBytes) {
    ModelFunction function = site.function();
    double textTokens =
        Math.ceil(bytesPerRow / BYTES_PER_TOKEN) + (site.attachments() ? ATTACHMENT_TOKENS : 0);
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
          case LABELS -> 15;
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

  /** In another site's requests, to which it adds only its instruction. */
  SiteEstimate fused(double constantBytes) {
    SiteEstimate instruction = of(site, calls, constantBytes, constantBytes);
    return new SiteEstimate(
        site,
        calls,
        0,
        instruction.inputTokens,
        instruction.cachedTokens,
        outputTokens,
        storedShare);
  }

  SiteEstimate withStored(OptionalDouble share) {
    return new SiteEstimate(site, calls, requests, inputTokens, cachedTokens, outputTokens, share);
  }

  /** It has at least as many calls as were counted. */
  SiteEstimate withUnstored(double counted) {
    double all = Math.max(calls, counted);
    return part(site, calls > 0 ? all / calls : 1)
        .withStored(OptionalDouble.of(all > 0 ? 1 - counted / all : 1));
  }

  /** For a share of the inputs, which has as many of those without a stored answer as fit. */
  SiteEstimate forShare(double share) {
    return part(site, share)
        .withStored(
            storedShare.stream()
                .filter(_ -> share > 0)
                .map(stored -> Math.max(0, 1 - (1 - stored) / share))
                .findAny());
  }

  /** What is left to pay for, as far as that is known. */
  SiteEstimate unstored() {
    return part(site, 1 - storedShare.orElse(0));
  }

  /**
   * The part that each gateway of the pool would take: all for the cheapest if it has room at once,
   * and else as much as its quota is of the whole.
   */
  public List<SiteEstimate> byRoute() {
    List<SiteEstimate> alone = site.model().pool().mainRoutes().stream().map(this::on).toList();
    SiteEstimate cheapest = Collections.min(alone, comparingDouble(SiteEstimate::costOnRoute));
    if (alone.size() == 1 || cheapest.secondsOnRoute() <= AT_ONCE_SECONDS) {
      return List.of(cheapest);
    }
    double speed = alone.stream().mapToDouble(SiteEstimate::speedOnRoute).sum();
    return alone.stream().map(each -> part(each.site, each.speedOnRoute() / speed)).toList();
  }

  /** As if that route took all the calls. */
  public SiteEstimate on(Route route) {
    return part(site.withModel(site.model().via(route)), 1);
  }

  private double speedOnRoute() {
    return 1 / Math.max(AT_ONCE_SECONDS, secondsOnRoute());
  }

  /** At the tightest limit of its model's gateway. */
  double secondsOnRoute() {
    Quota quota = site.model().gateway().quota();
    return Doubles.max(
        periods(requests, quota.requestsPerSecond()),
        60 * periods(requests, quota.requestsPerMinute()),
        60 * periods(countedTokens(quota.tokenCounting()), quota.tokensPerMinute()),
        60 * periods(outputTokens, quota.outputTokensPerMinute()));
  }

  private static double periods(double amount, long limit) {
    return limit == Quota.NONE ? 0 : amount / limit;
  }

  private SiteEstimate part(CallSite of, double share) {
    return new SiteEstimate(
        of,
        share * calls,
        share * requests,
        share * inputTokens,
        share * cachedTokens,
        share * outputTokens,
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
    return byRoute().stream().mapToDouble(SiteEstimate::costOnRoute).sum();
  }

  public double costOnRoute() {
    return site.model()
        .prices()
        .forPrompt((long) (inputTokens / Math.max(1, requests)))
        .cost((long) inputTokens, (long) cachedTokens, (long) outputTokens);
  }
}
