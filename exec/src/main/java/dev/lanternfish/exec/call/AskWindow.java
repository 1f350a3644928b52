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
  private static final long STARVING_QUEUE_MILLIS = 300;
  private static final long SHORT_QUEUE_MILLIS = 900;
  private static final long LONG_QUEUE_MILLIS = 1800;

  /** Stored answers come at any rate, and must not open the window without end. */
  private static final double MAX_SECONDS_OF_QUOTA = 60;

  private static final double MIN_CEILING_ROWS = 4096;
  private static final double GUESSED_REQUESTS_PER_SECOND = 1000;
  private static final int GUESSED_ROWS_PER_EMBEDDING_REQUEST = 64;

  private final double floor;
  private final double ceiling;
  private double rows;

  AskWindow(double firstRows, int subBatch, double rowsPerSecond) {
    floor = subBatch;
    ceiling = Math.max(Math.max(floor, MIN_CEILING_ROWS), rowsPerSecond * MAX_SECONDS_OF_QUOTA);
    rows = Math.clamp(firstRows, floor, ceiling);
  }

  /** The rate at which the most generous of the asks' gateways could answer rows. */
  static double rowsPerSecond(List<Ask> asks) {
    return asks.stream().mapToDouble(ask -> rowsPerSecond(ask.site().model())).max().orElse(1);
  }

  private static double rowsPerSecond(Model model) {
    Quota quota = model.gateway().quota();
    double requests = Double.POSITIVE_INFINITY;
    if (quota.requestsPerSecond() != Quota.NONE) {
      requests = quota.requestsPerSecond();
    }
    if (quota.requestsPerMinute() != Quota.NONE) {
      requests = Math.min(requests, quota.requestsPerMinute() / 60.0);
    }
    if (Double.isInfinite(requests)) {
      requests = Math.max(GUESSED_REQUESTS_PER_SECOND, quota.maxInFlight());
    }
    return requests
        * (model.kind() == Model.Kind.EMBEDDING
            ? GUESSED_ROWS_PER_EMBEDDING_REQUEST
            : model.packRows());
  }

  long rows() {
    return (long) rows;
  }

  /**
   * Takes in some answers.
   *
   * @param waitingRows how many rows were waiting, these included. A window that is not in use
   *     learns nothing about whether it could be larger.
   */
  void answered(int answers, long waitingRows, long queueMillis) {
    double change = 0;
    if (queueMillis > LONG_QUEUE_MILLIS) {
      change = -0.5;
    } else if (queueMillis < SHORT_QUEUE_MILLIS && waitingRows >= rows * 0.75) {
      change = queueMillis < STARVING_QUEUE_MILLIS ? 1 : 0.25;
    }
    rows = Math.clamp(rows + change * answers, floor, ceiling);
  }
}
