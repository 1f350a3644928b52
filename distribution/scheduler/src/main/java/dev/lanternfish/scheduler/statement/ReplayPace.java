package dev.lanternfish.scheduler.statement;

import dev.lanternfish.scheduler.protocol.TaskMethods.SplitRequest;
import java.util.concurrent.TimeUnit;

/**
 * Spaces out the lost pieces of a stage that calls models. Such a piece races through its stored
 * answers. Many at once would take all of the owners' time, and new calls, which fill the quota and
 * serve the analysts, would queue behind them.
 */
final class ReplayPace {
  /** About half of the lost rows have no answer yet, so at this pace they alone fill the quota. */
  private static final int TIMES_THE_QUOTA = 2;

  private static final double LONGEST_GAP_SECONDS = 3;

  private final long gapNanos;
  private long nextAt;

  ReplayPace(double rowsPerSecond, long now) {
    double seconds =
        Math.min(LONGEST_GAP_SECONDS, SplitRequest.PIECE_ROWS / (TIMES_THE_QUOTA * rowsPerSecond));
    gapNanos = (long) (seconds * TimeUnit.SECONDS.toNanos(1));
    nextAt = now;
  }

  /**
   * Says whether a lost piece may start now, and if so counts it.
   *
   * @param otherWork whether the stage can keep its quota busy without this piece
   */
  boolean tryStart(long now, boolean otherWork) {
    if (otherWork && now - nextAt < 0) {
      return false;
    }
    nextAt = now + gapNanos;
    return true;
  }
}
