package dev.lanternfish.core.model;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Sets;
import java.util.Set;

/**
 * What a call site or a statement has used.
 *
 * @param calls requests sent on its behalf, retries and hedges included
 * @param sharedCalls rows answered by a request that another row caused
 * @param cacheHits rows answered from what an earlier statement stored
 * @param packsCutTo the fewest rows that failed checks have left in a pack, or 0 if none failed
 * @param proxyAnswers rows answered by a learned proxy
 * @param shortenedRows those whose answer is about only the ends of their text
 * @param gatewaysDown those that did not work at some time, while others of their pool did
 * @param cachedTokens of the input, those that the provider read from its prompt cache
 * @param thinksUnasked whether output caps were raised for thoughts that a parameter can turn off
 * @param boughtAnswers the values that its requests brought, of which one may bring many
 */
public record CallStats(
    long calls,
    long retries,
    long hedges,
    long sharedCalls,
    long cacheHits,
    long inputTokens,
    long outputTokens,
    double cost,
    int packsCutTo,
    long proxyAnswers,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long shortenedRows,
    Set<String> gatewaysDown,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long cachedTokens,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean thinksUnasked,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long boughtAnswers) {
  public static final CallStats ZERO = new CallStats(0, 0, 0, 0, 0, 0, 0, 0);

  /** A stored record lacks the parts that are newer than it. */
  public CallStats {
    gatewaysDown = ImmutableSortedSet.copyOf(requireNonNullElse(gatewaysDown, Set.of()));
  }

  public CallStats(
      long calls,
      long retries,
      long hedges,
      long sharedCalls,
      long cacheHits,
      long inputTokens,
      long outputTokens,
      double cost) {
    this(
        calls,
        retries,
        hedges,
        sharedCalls,
        cacheHits,
        inputTokens,
        outputTokens,
        cost,
        0,
        0,
        0,
        Set.of(),
        0,
        false,
        0);
  }

  public CallStats withCached(long tokens) {
    return new CallStats(
        calls,
        retries,
        hedges,
        sharedCalls,
        cacheHits,
        inputTokens,
        outputTokens,
        cost,
        packsCutTo,
        proxyAnswers,
        shortenedRows,
        gatewaysDown,
        tokens,
        thinksUnasked,
        boughtAnswers);
  }

  public CallStats plus(CallStats other) {
    return new CallStats(
        calls + other.calls,
        retries + other.retries,
        hedges + other.hedges,
        sharedCalls + other.sharedCalls,
        cacheHits + other.cacheHits,
        inputTokens + other.inputTokens,
        outputTokens + other.outputTokens,
        cost + other.cost,
        packsCutTo == 0 || other.packsCutTo == 0
            ? packsCutTo + other.packsCutTo
            : Math.min(packsCutTo, other.packsCutTo),
        proxyAnswers + other.proxyAnswers,
        shortenedRows + other.shortenedRows,
        Sets.union(gatewaysDown, other.gatewaysDown),
        cachedTokens + other.cachedTokens,
        thinksUnasked || other.thinksUnasked,
        boughtAnswers + other.boughtAnswers);
  }

  /** Without the counts of rows that cost nothing. */
  public CallStats paidPart() {
    return new CallStats(
        calls,
        retries,
        hedges,
        0,
        0,
        inputTokens,
        outputTokens,
        cost,
        packsCutTo,
        0,
        0,
        gatewaysDown,
        cachedTokens,
        thinksUnasked,
        boughtAnswers);
  }

  public CallStats minus(CallStats other) {
    return new CallStats(
        calls - other.calls,
        retries - other.retries,
        hedges - other.hedges,
        sharedCalls - other.sharedCalls,
        cacheHits - other.cacheHits,
        inputTokens - other.inputTokens,
        outputTokens - other.outputTokens,
        cost - other.cost,
        0,
        proxyAnswers - other.proxyAnswers,
        shortenedRows - other.shortenedRows,
        Set.of(),
        cachedTokens - other.cachedTokens,
        false,
        boughtAnswers - other.boughtAnswers);
  }
}
