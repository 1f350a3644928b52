package dev.lanternfish.bench.job;

import static com.google.common.base.Preconditions.checkState;

import dev.lanternfish.fakemodel.FakeModelClient;
import dev.lanternfish.fakemodel.Stats;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Lowers the gateway's real limit for a minute, without telling the cluster. */
final class Squeeze implements AutoCloseable {
  // In seconds from the first arrival.
  private static final int BEGINS = 20;
  private static final int SETTLED = BEGINS + 10;
  private static final int ENDS = BEGINS + 60;

  private static final double FULL_USE = 0.95;

  private final Thread changes;

  Squeeze(FakeModelClient gateway, long realLimit, long quota) {
    changes =
        Thread.startVirtualThread(
            () -> {
              try {
                while (gateway.stats().arrivals == 0) {
                  Thread.sleep(Duration.ofMillis(200));
                }
                sleepUntil(gateway, BEGINS);
                gateway.configure(Map.of("quota", realLimit));
                sleepUntil(gateway, ENDS);
                gateway.configure(Map.of("quota", quota));
              } catch (InterruptedException _) {
                // The job has ended.
              }
            });
  }

  static String report(Stats stats, long realLimit, long quota) {
    List<Long> arrivals = stats.arrivalsPerSecond;
    checkState(
        arrivals.size() > ENDS, "the job ended before the limit lifted; give it more --rows");
    long refusedAtFirst = sum(stats.refusedPerSecond, BEGINS, SETTLED);
    long refused = sum(stats.refusedPerSecond, SETTLED, ENDS);
    long sent = sum(arrivals, SETTLED, ENDS);
    return """
        real limit      %,d refused in its first 10 s; then %.1f%% of it used and %.2f%% refused
        once it lifted  %s
        """
        .formatted(
            refusedAtFirst,
            100.0 * (sent - refused) / (ENDS - SETTLED) / realLimit,
            100.0 * refused / sent,
            IntStream.range(ENDS, arrivals.size())
                .filter(second -> arrivals.get(second) >= FULL_USE * quota)
                .mapToObj(
                    second -> "back at 95%% of the quota in %d s".formatted(second + 1 - ENDS))
                .findFirst()
                .orElse("not back at 95% of the quota when the job ended"));
  }

  private static void sleepUntil(FakeModelClient gateway, int second) throws InterruptedException {
    Stats stats = gateway.stats();
    Thread.sleep(Duration.ofMillis((long) (1000 * (stats.firstArrival + second - stats.now))));
  }

  private static long sum(List<Long> perSecond, int from, int to) {
    return perSecond.subList(from, to).stream().mapToLong(Long::longValue).sum();
  }

  @Override
  public void close() throws InterruptedException {
    changes.interrupt();
    changes.join();
  }
}
