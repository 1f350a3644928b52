package dev.lanternfish.cluster.leader;

/** A sample of requests, and how many of them were refused. */
record Refusals(long sent, long refused) {
  static final Refusals NONE = new Refusals(0, 0);

  private static final double LEAST_ODDS_RATIO = 1.25;
  private static final double STANDARD_ERRORS = 2.5;

  Refusals plus(Refusals other) {
    return new Refusals(sent + other.sent, refused + other.refused);
  }

  long accepted() {
    return Math.max(0, sent - refused);
  }

  double share() {
    return refused == 0 ? 0 : refused / (double) Math.max(sent, refused);
  }

  /** Compares odds, since shares near 100% hardly move even where a quarter as many get through. */
  boolean isWorseThan(Refusals other) {
    return logOdds() - other.logOdds()
        > Math.max(
            Math.log(LEAST_ODDS_RATIO), STANDARD_ERRORS * Math.sqrt(variance() + other.variance()));
  }

  private double logOdds() {
    return Math.log((refused + 0.5) / (accepted() + 0.5));
  }

  private double variance() {
    return 1 / (refused + 0.5) + 1 / (accepted() + 0.5);
  }
}
