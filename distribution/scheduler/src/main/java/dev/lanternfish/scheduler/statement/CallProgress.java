package dev.lanternfish.scheduler.statement;

import dev.lanternfish.exec.call.RowCount.Seen;
import dev.lanternfish.plan.Fragment;
import dev.lanternfish.plan.ModelCall;
import dev.lanternfish.scheduler.protocol.Funnel;

/**
 * The progress of a fragment that calls models: the answers that it has, out of those that it is
 * expected to need. A row that needs none counts for nothing. See journal/measuring-progress.md.
 */
final class CallProgress {
  // Until they are measured, every row is taken to need every answer. Shown progress never goes
  // back, so too low an estimate of the work would stick.
  private double passRate = 1;
  private double answersPerRow;

  CallProgress(int callSites) {
    answersPerRow = callSites;
  }

  static CallProgress of(Fragment fragment) {
    return new CallProgress(
        fragment
            .root()
            .descendants()
            .mapToInt(node -> node instanceof ModelCall call ? call.asks().size() : 0)
            .sum());
  }

  /**
   * From 0 to 1.
   *
   * @param rows all of the fragment's input
   * @param finishedRows the input of its finished pieces, which had {@code finishedAnswers}
   * @param tasks the sum over its other tasks
   */
  double measure(long rows, long finishedRows, long finishedAnswers, Funnel tasks) {
    passRate = rate(tasks.reached(), tasks.scanned(), passRate);
    answersPerRow = rate(tasks.asked(), tasks.started(), answersPerRow);
    double perUnreadRow =
        Math.max(passRate * answersPerRow, (double) finishedAnswers / Math.max(1, finishedRows));
    long unread = Math.max(0, rows - finishedRows - tasks.scanned().rows());
    long unstarted = Math.max(0, tasks.reached() - tasks.started().rows());
    double expected =
        finishedAnswers + tasks.asked() + unstarted * answersPerRow + unread * perUnreadRow;
    return Math.min(1, (finishedAnswers + tasks.answered()) / Math.max(1, expected));
  }

  /** The gap is left out: the months before a range of dates say nothing of those in it. */
  private static double rate(long yielded, Seen from, double lastKnown) {
    long rows = from.rows() - from.gap();
    return yielded > 0 && rows > 0 ? (double) yielded / rows : lastKnown;
  }
}
