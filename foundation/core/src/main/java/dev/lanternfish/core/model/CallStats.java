package dev.lanternfish.core.model;

/**
 * What a call site or a statement has used.
 *
 * @param calls requests sent on its behalf, retries and hedges included
 * @param sharedCalls rows answered by a request that another row caused
 * @param cacheHits rows answered from what an earlier statement stored
 */
public record CallStats(
    long calls,
    long retries,
    long hedges,
    long sharedCalls,
    long cacheHits,
    long inputTokens,
    long outputTokens,
    double cost) {
  public static final CallStats ZERO = new CallStats(0, 0, 0, 0, 0, 0, 0, 0);

  public CallStats plus(CallStats other) {
    return new CallStats(
        calls + other.calls,
        retries + other.retries,
        hedges + other.hedges,
        sharedCalls + other.sharedCalls,
        cacheHits + other.cacheHits,
        inputTokens + other.inputTokens,
        outputTokens + other.outputTokens,
        cost + other.cost);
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
        cost - other.cost);
  }
}
