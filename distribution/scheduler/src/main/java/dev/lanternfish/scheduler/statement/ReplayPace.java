package dev.lanternfish.scheduler.statement;

import dev.lanternfish.scheduler.protocol.TaskMethods.SplitRequest;
import java.util.concurrent.TimeUnit;

/**
 * Spaces out the lost pieces of a stage that calls models. Such a piece races through its stored
 * answers. Many at once would take all of the owners' time, and new calls, which fill the quota and
 * serve the analysts, would queue behind them.
 */
final class ReplayPace {
  /** Faster than rows are asked about, so a replay ends before a like amount of other work. */
  private static final int TIMES_THE_QUOTA = 2;

  private static final double LONGEST_GAP_SECONDS = 3;
  private static final double MOST_HASTE = 4;

  private final long gapNanos;
  private long nextAt;

  ReplayPace(double rowsPerSecond, long now) {
    double seconds =
        Math.min(LONGEST_GAP_SECONDS, SplitRequest.PIECE_ROWS / (TIMES_THE_QUOTA * rowsPerSecond));
    gapNanos = (long) (seconds * TimeUnit.SECONDS.toNanos(1));
    nextAt = now;
  }

  /**
   * Says whether a lost piece may start now beside other work, and if so counts it.
   *
   * @param backlog the rows to replay for each row of that work. Above 1 the pace rises, since the
   *     quota would idle during a replay that outlasts it.
   */
  boolean tryStart(long now, double backlog) {
    if (now - nextAt < 0) {
      return false;
    }
    nextAt = now + (long) (gapNanos / Math.clamp(backlog, 1, MOST_HASTE));
    return true;
  }
}
