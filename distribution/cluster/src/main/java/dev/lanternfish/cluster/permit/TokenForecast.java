package dev.lanternfish.cluster.permit;

/** What the gateway will count for the open requests, judged by what it has lately counted. */
final class TokenForecast {
  /** The weight of the newest request. */
  private static final double NEWEST = 1.0 / 64;

  /** Room is kept for this many times the usual shortfall, since it varies. */
  private static final int SAFETY = 2;

  private double taken;
  private double counted;
  private double shortfall;
  private long open;

  /** Notes a request, and returns the tokens that it is likely to come to. */
  long opened(long tokens) {
    open += tokens;
    return taken == 0 ? tokens : Math.round(tokens * counted / taken);
  }

  /** Ends a request, whose permit was for {@code heldTokens}. */
  void closed(long tokens, long heldTokens, long countedTokens) {
    open -= tokens;
    taken += (tokens - taken) * NEWEST;
    counted += (countedTokens - counted) * NEWEST;
    shortfall += (Math.max(0, countedTokens - heldTokens) - shortfall) * NEWEST;
  }

  /** The room to keep for tokens that the open requests may have beyond their permits. */
  long margin() {
    return taken == 0 ? 0 : (long) (SAFETY * open * shortfall / taken);
  }
}
