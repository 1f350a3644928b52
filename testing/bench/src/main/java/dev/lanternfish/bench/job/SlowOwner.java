package dev.lanternfish.bench.job;

import static com.google.common.base.Preconditions.checkState;

import dev.lanternfish.bench.process.Signals;
import dev.lanternfish.cli.local.LocalNode;
import dev.lanternfish.fakemodel.Stats;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * A time in which one owner ran for only 50 ms in every 500.
 *
 * @param gatewayTime when it began, by the gateway's clock
 */
record SlowOwner(String name, Instant start, double gatewayTime, int seconds) {
  static final int SETTLING_SECONDS = 10;

  // The job warms up, and is then measured for comparison, before the fault begins.
  private static final int WARM_UP_SECONDS = 15;
  private static final int CALM_SECONDS = 25;

  /** A query that starts in the last seconds of the calm can meet the fault. */
  private static final int MARGIN_SECONDS = 3;

  private static final int RUNNING_MILLIS = 50;
  private static final int STOPPED_MILLIS = 450;

  /** To be called as the job starts. Returns once the fault is over. */
  static SlowOwner inflict(Rig rig, int seconds)
      throws IOException, InterruptedException, SQLException {
    Thread.sleep(Duration.ofSeconds(WARM_UP_SECONDS + CALM_SECONDS));
    LocalNode victim = rig.firstNode("ORDER BY calls_in_flight DESC");
    var fault = new SlowOwner(victim.name(), Instant.now(), rig.gateway.stats().now, seconds);
    throttle(victim, () -> Instant.now().isAfter(fault.start.plusSeconds(seconds)));
    return fault;
  }

  static void throttle(LocalNode node, BooleanSupplier over)
      throws IOException, InterruptedException {
    List<ProcessHandle> process = List.of(node.process().orElseThrow());
    while (!over.getAsBoolean()) {
      Signals.pause(process, STOPPED_MILLIS);
      Thread.sleep(RUNNING_MILLIS);
    }
  }

  String report(Stats stats, long quota, Analysts.Waits waits) {
    int first = (int) Math.round(gatewayTime - stats.firstArrival);
    int end = seconds + CALM_SECONDS;
    checkState(
        stats.arrivalsPerSecond.size() > first + end,
        "the job ended too soon after the fault; give it more --rows");
    record Phase(String label, int from, int to) {}
    var report = new StringBuilder("slow owner      %s, for %d s%n".formatted(name, seconds));
    for (Phase phase :
        List.of(
            new Phase("before", -CALM_SECONDS, -MARGIN_SECONDS),
            new Phase("first 10 s", 0, SETTLING_SECONDS),
            new Phase("the rest", SETTLING_SECONDS, seconds),
            new Phase("afterwards", seconds, end))) {
      double rate =
          stats.arrivalsPerSecond.subList(first + phase.from, first + phase.to).stream()
              .mapToLong(Long::longValue)
              .average()
              .orElseThrow();
      Instant from = start.plusSeconds(phase.from);
      Instant to = start.plusSeconds(phase.to);
      report.append(
          "  %-13s %.1f%% of the quota; %s%n"
              .formatted(
                  phase.label,
                  100 * rate / quota,
                  waits.of(query -> query.start().isAfter(from) && query.start().isBefore(to))));
    }
    return report.toString();
  }
}
