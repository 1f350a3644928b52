package dev.lanternfish.bench.job;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;

/** How much of a pool's quota was used at each moment, from its creation until it is closed. */
final class QuotaTimeline implements AutoCloseable {
  private static final Duration POLL = Duration.ofMillis(200);

  private record Sample(double answered, double allowed) {}

  private final NavigableMap<Instant, Sample> samples = new ConcurrentSkipListMap<>();
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

  QuotaTimeline(Supplier<PoolCounts> counts) {
    var latest = new AtomicReference<>(counts.get());
    Runnable sample =
        () -> {
          PoolCounts now = counts.get();
          PoolCounts before = latest.getAndSet(now);
          double allowed = samples.isEmpty() ? 0 : samples.lastEntry().getValue().allowed;
          samples.put(
              Instant.now(),
              new Sample(now.sum(stats -> stats.answered), allowed + now.allowedSince(before)));
        };
    sample.run();
    var _ = timer.scheduleWithFixedDelay(sample, 0, POLL.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** The share of the quota that was used in each period. The last one may be shorter. */
  List<Double> useInEach(Duration period) {
    List<Double> uses = new ArrayList<>();
    for (Instant at = samples.firstKey(); at.isBefore(samples.lastKey()); at = at.plus(period)) {
      uses.add(use(at, at.plus(period)));
    }
    return uses;
  }

  /** The quota that went unused between these times, in seconds of the gateways that were up. */
  double secondsLost(Instant from, Instant to) {
    return Duration.between(sampledAt(from), sampledAt(to)).toMillis() / 1e3 * (1 - use(from, to));
  }

  private double use(Instant from, Instant to) {
    Sample first = at(from);
    Sample last = at(to);
    return (last.answered - first.answered) / Math.max(1, last.allowed - first.allowed);
  }

  private Sample at(Instant time) {
    return requireNonNull(samples.get(sampledAt(time)));
  }

  private Instant sampledAt(Instant time) {
    return samples.floorKey(time) instanceof Instant key ? key : samples.firstKey();
  }

  @Override
  public void close() {
    timer.close();
  }
}
