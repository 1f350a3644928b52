package dev.lanternfish.proxy;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Finds how many of each row's likeliest partners a join must ask about, to find a share of its
 * matches with 95% confidence. It needs a uniform sample of the matches, whose size is fixed before
 * any is seen.
 */
public final class RecallCalibration {
  private static final double RISK = 0.05;

  /** Where each row has one match, the sample then takes a fortieth of the pairs. */
  private static final int ROWS_FOR_A_MATCH = 40;

  /** A larger sample than this, or than five times the least, hardly lowers the depth. */
  private static final int AMPLE_MATCHES = 300;

  private static final int MOST_MATCHES = 30_000;
  private static final double FASTEST_GROWTH = 4;

  /**
   * @param draw from 0 to 1
   */
  public record Match<T>(double draw, T value) {}

  @FunctionalInterface
  public interface Source<T> {
    /** Asks about all whose draws are at least the first number and below the second. */
    List<Match<T>> matches(double from, double to);
  }

  private final double recall;
  private final long size;

  /**
   * @param rows those that rank their partners
   */
  public RecallCalibration(double recall, long rows) {
    this.recall = recall;
    long least = Math.max(1, (long) Math.ceil(Math.log(RISK) / Math.log(recall)));
    size =
        Math.max(
            least,
            Math.min(rows / ROWS_FOR_A_MATCH, Math.clamp(5 * least, AMPLE_MATCHES, MOST_MATCHES)));
  }

  public long sampleSize() {
    return size;
  }

  /**
   * The matches of the lowest draws. Empty if half of the population does not have enough.
   *
   * @param population how many can be drawn
   */
  public <T> Optional<List<Match<T>>> sample(long population, Source<T> source) {
    if (size > MOST_MATCHES || size > population / 2) {
      return Optional.empty();
    }
    List<Match<T>> found = new ArrayList<>();
    double aim = size + Math.sqrt((double) size);
    for (double asked = 0; found.size() < size; ) {
      if (asked == 0.5) {
        return Optional.empty();
      }
      double next =
          Math.min(
              0.5,
              asked == 0 ? aim / population : asked * Math.min(FASTEST_GROWTH, aim / found.size()));
      found.addAll(source.matches(asked, next));
      asked = next;
    }
    return Optional.of(
        found.stream().sorted(Comparator.comparingDouble(Match::draw)).limit(size).toList());
  }

  /**
   * Takes the rank of each sampled match, and leaves out as many of the worst as the binomial test
   * allows.
   */
  public long depth(List<Long> ranks) {
    int allowed = ErrorBound.BINOMIAL.allowed(ranks.size(), 1 - recall, RISK);
    return ranks.stream()
        .sorted(Comparator.reverseOrder())
        .skip(Math.max(0, allowed))
        .findFirst()
        .orElseThrow();
  }
}
