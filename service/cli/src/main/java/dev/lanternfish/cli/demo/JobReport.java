package dev.lanternfish.cli.demo;

import dev.lanternfish.fakemodel.Stats;
import java.time.Duration;
import java.util.List;
import java.util.Locale;

/** A finished job as its gateway saw it. */
public record JobReport(DigestCheck digest, Stats gateway, long quota, Duration elapsed) {
  /** The seconds at each end in which a job starts, or waits for its last calls. */
  private static final int RAMP_SECONDS = 2;

  private static final int WIND_DOWN_SECONDS = 6;

  public double seconds() {
    return elapsed.toNanos() / 1e9;
  }

  /** The share of the quota that the whole job turned into answers that it needed. */
  public double usefulUse() {
    return (double) Math.min(digest.distinctRequests(), gateway.answered) / quota / seconds();
  }

  /** The share of the quota that was used between the job's start and its end. */
  public double steadyUse() {
    return steadyMean(gateway.arrivalsPerSecond) / quota;
  }

  /** The mean of one of the gateway's counts by second, while the job had calls to send. */
  public double steadyMean(List<Long> perSecond) {
    return steadyMean(gateway, perSecond);
  }

  public static double steadyMean(Stats gateway, List<Long> perSecond) {
    int end = gateway.arrivalsPerSecond.size();
    // Slow answers draw out the wait, in which only hedges are sent.
    for (long last = 0; end > 0 && last < gateway.arrivals / 100; ) {
      last += gateway.arrivalsPerSecond.get(--end);
    }
    end = Math.min(end, gateway.arrivalsPerSecond.size() - WIND_DOWN_SECONDS);
    List<Long> steady = end > RAMP_SECONDS ? perSecond.subList(RAMP_SECONDS, end) : perSecond;
    return steady.stream().mapToLong(Long::longValue).average().orElse(0);
  }

  public String format(double cost) {
    return String.format(
        Locale.ROOT,
        """
        rows            %,d, each checked against its own ticket%s
        time            %.1f s, or %,.0f rows an hour
        calls           %,d for %,d distinct inputs; %.3f a row
        tokens          %,d in, %,d out
        cost            $%.2f
        quota use       %.1f%% in steady state; %.1f%% useful from start to commit
        busiest second  %,d of %,d requests; %,d refused
        """,
        digest.rows(),
        digest.differing() == 0
            ? ""
            : String.format(
                Locale.ROOT,
                "; %.2f%% of the labels are the model's",
                100 - 100.0 * digest.differing() / digest.labels()),
        seconds(),
        digest.rows() / seconds() * 3600,
        gateway.calls(),
        digest.distinctRequests(),
        (double) gateway.calls() / digest.rows(),
        gateway.inputTokens,
        gateway.outputTokens,
        cost,
        100 * steadyUse(),
        100 * usefulUse(),
        gateway.maxWindow,
        quota,
        gateway.refused429);
  }
}
