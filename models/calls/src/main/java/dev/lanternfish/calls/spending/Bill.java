package dev.lanternfish.calls.spending;

/**
 * What one request cost, however it ended. Budgets, daily limits and every report are sums of
 * these.
 */
public record Bill(long inputTokens, long cachedTokens, long outputTokens, double cost) {
  public static final Bill NOTHING = new Bill(0, 0, 0, 0);
}
