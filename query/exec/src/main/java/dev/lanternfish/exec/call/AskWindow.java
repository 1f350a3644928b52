package dev.lanternfish.exec.call;

import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.plan.Ask;
import java.util.List;

/**
 * How many rows one operator may have waiting. Too few leave the quota idle. Too many only lengthen
 * the owners' queues, which costs memory, and calls after a client has stopped reading. The right
 * number depends on latency, repeats, skew and other statements, so it is found by feedback: the
 * window grows while calls hardly queue at their owners, and shrinks while they queue for long.
 */
final class AskWindow {
  private static final long STARVING_QUEUE_MILLIS = 400;
  private static final long SHORT_QUEUE_MILLIS = 1000;
  private static final long LONG_QUEUE_MILLIS = 2500;

  /**
   * Each task keeps this much of its even share. News of a long queue is as old as the queue is
   * long, so without a floor the window goes on shrinking after the queue has gone.
   */
  private static final double FLOOR_SECONDS = 1.5;

  private static final double CEILING_SECONDS = 120;

  /** Stored answers say nothing about the quota, so they open the window only this far. */
  private static final long REPLAY_ROWS = 2048;

  /** While no answer is paid for, more rows than this would only give the collector work. */
  private static final long MOST_REPLAY_ROWS = 8192;

  private static final double GUESSED_REQUESTS_PER_SECOND = 1000;
  private static final double GUESSED_TOKENS_PER_ROW = 200;
  private static final int GUESSED_ROWS_PER_EMBEDDING_REQUEST = 64;

  private final int subBatch;
  private final double floor;
  private final double ceiling;
  private double rows;
  private long freeInARow;

  /**
   * @param rowsPerSecond what the quota allows all the tasks together
   */
  AskWindow(double rowsPerSecond, int tasks, int subBatch) {
    this.subBatch = subBatch;
    floor = Math.max(subBatch, FLOOR_SECONDS * rowsPerSecond / tasks);
    ceiling = Math.max(Math.max(floor, REPLAY_ROWS), CEILING_SECONDS * rowsPerSecond);
    rows = floor;
  }

  /** The rate at which the most generous of the asks' gateways could answer rows. */
  static double rowsPerSecond(List<Ask> asks) {
    return asks.stream().mapToDouble(ask -> rowsPerSecond(ask.site().model())).max().orElse(1);
  }

  private static double rowsPerSecond(Model model) {
    Quota quota = model.gateway().quota();
    int rowsPerRequest =
        model.kind() == Model.Kind.EMBEDDING
            ? GUESSED_ROWS_PER_EMBEDDING_REQUEST
            : model.packRows();
    double requests =
        Math.min(orInfinite(quota.requestsPerSecond()), orInfinite(quota.requestsPerMinute()) / 60);
    if (Double.isInfinite(requests)) {
      requests =
          quota.maxInFlight() == Quota.NONE ? GUESSED_REQUESTS_PER_SECOND : quota.maxInFlight();
    }
    return Math.min(
        requests * rowsPerRequest,
        orInfinite(quota.tokensPerMinute()) / 60 / GUESSED_TOKENS_PER_ROW);
  }

  private static double orInfinite(long limit) {
    return limit == Quota.NONE ? Double.POSITIVE_INFINITY : limit;
  }

  long rows() {
    boolean replaying = freeInARow >= MOST_REPLAY_ROWS;
    return (long) (replaying ? Math.min(rows, Math.max(subBatch, MOST_REPLAY_ROWS)) : rows);
  }

  /**
   * Takes in some answers.
   *
   * @param paid those among them that each caused a request
   * @param waitingRows how many rows were waiting, these included. A window that is not in use
   *     learns nothing about whether it could be larger.
   */
  void answered(long answers, long paid, long waitingRows, long queueMillis) {
    freeInARow = paid == 0 ? freeInARow + answers : 0;
    double change = 0;
    if (queueMillis > LONG_QUEUE_MILLIS) {
      change = -0.25 * paid;
    } else if (queueMillis < SHORT_QUEUE_MILLIS && waitingRows + subBatch >= rows * 0.75) {
      long counted = rows < REPLAY_ROWS ? answers : paid;
      change = queueMillis < STARVING_QUEUE_MILLIS ? 1.5 * counted : 0.25 * counted;
    }
    rows = Math.clamp(rows + change, floor, ceiling);
  }
}
