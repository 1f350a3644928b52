package dev.lanternfish.engine.job;

import static dev.lanternfish.engine.batch.DeadlinePlan.LIVE_TIME_MARGIN;

/**
 * Decides for how long a job waits for a round's batches. Times are in seconds. See
 * journal/a-jobs-end.md.
 */
final class BatchPatience {
  /** With this share of the inputs answered, the rest cost little even at the live price. */
  private static final double NEARLY_ALL = 0.92;

  /** With this share, the answered batches show how long one takes. */
  private static final double MOST = 0.8;

  /**
   * How a round stands.
   *
   * @param liveSeconds what its unanswered inputs take at the live quota
   * @param quietSeconds since a batch last ended
   * @param usualSeconds what the median batch took
   */
  record Standing(
      double answeredShare, double liveSeconds, double quietSeconds, double usualSeconds) {
    boolean promisesLittle() {
      return answeredShare >= NEARLY_ALL
          || (answeredShare >= MOST && quietSeconds > 2 * usualSeconds);
    }
  }

  private final Deadline deadline;
  private final double passSeconds;
  private boolean rescuable;

  /**
   * @param passSeconds for the pass that reads the answers and writes the rows
   * @param wasSafe whether there has been a time to buy all live
   */
  BatchPatience(Deadline deadline, double passSeconds, boolean wasSafe) {
    this.deadline = deadline;
    this.passSeconds = passSeconds;
    rescuable = wasSafe;
  }

  /** Whether there is time to cancel batches, and then to make calls that take so long. */
  static boolean isSafe(Deadline deadline, double liveSeconds, double secondsLeft) {
    return secondsLeft > deadline.cancelSeconds() + LIVE_TIME_MARGIN * liveSeconds;
  }

  /**
   * It may until the last safe moment. If no moment is safe, the batches are the only way to be on
   * time, and run for as long as they can. Once waiting promises little, time is also kept for a
   * second pass, which a lost node may cost.
   */
  boolean mayWait(Standing round, double secondsLeft) {
    // A row that is bought live is read and written in the time of its call.
    double left = secondsLeft - passSeconds * round.answeredShare();
    rescuable |= isSafe(deadline, round.liveSeconds(), left);
    double slack = round.promisesLittle() ? passSeconds + deadline.endingSeconds() : 0;
    return rescuable
        ? isSafe(deadline, round.liveSeconds(), left - slack)
        : isSafe(deadline, 0, secondsLeft - passSeconds);
  }
}
