package dev.lanternfish.engine.job;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import dev.lanternfish.calls.spending.Bottleneck;
import dev.lanternfish.engine.activity.Progress;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Says what a job is doing once its figures stand still, and nothing else has said why.
 * Thread-safe.
 */
final class Standstill {
  /** How each of its reasons begins. */
  static final String WAIT = "its SQL";

  static final Duration NOTABLE = Duration.ofSeconds(10);

  /** The timers of tasks that do nothing use less of a core than this. */
  private static final double LEAST_CORES = 0.01;

  private record Figures(double fraction, long rows, long answers) {}

  private final Stopwatch still;
  private Figures figures = new Figures(0, 0, 0);
  private double processorSecondsBefore;
  private @Nullable String setback;
  private double fractionAtSetback;

  Standstill(Ticker ticker) {
    still = Stopwatch.createStarted(ticker);
  }

  /** The job starts over. That is its reason until it gets further than it was. */
  synchronized void setBack(Progress shown, String cause) {
    setback = cause;
    fractionAtSetback = shown.fraction();
  }

  /**
   * @param remoteTable the table of another system that its plan is reading
   */
  synchronized Optional<String> reason(
      Progress shown, Bottleneck pace, double processorSeconds, Optional<String> remoteTable) {
    var now =
        new Figures(
            shown.fraction(), shown.rowsDone(), shown.calls().calls() + shown.calls().cacheHits());
    if (!now.equals(figures)) {
      figures = now;
      processorSecondsBefore = processorSeconds;
      still.reset().start();
    }
    if (shown.waitingFor() != null
        || pace != Bottleneck.NO_CALLS
        || still.elapsed().compareTo(NOTABLE) < 0) {
      return Optional.empty();
    }
    long seconds = still.elapsed().toSeconds();
    double used = processorSeconds - processorSecondsBefore;
    String doing;
    if (remoteTable.isPresent()) {
      doing =
          "it has waited %d s for PostgreSQL to send more of %s"
              .formatted(seconds, remoteTable.get());
    } else if (setback != null && shown.fraction() <= fractionAtSetback) {
      doing = "it is doing work again, after this: " + setback;
    } else if (used >= LEAST_CORES * seconds) {
      doing =
          "it is computing, with %d s of processor time in the last %d s"
              .formatted(Math.round(used), seconds);
    } else {
      doing = "its tasks have reported no work for %d s".formatted(seconds);
    }
    return Optional.of(WAIT + ": " + doing);
  }
}
