package dev.lanternfish.bench.job;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Streams;
import dev.lanternfish.fakemodel.Stats;
import dev.lanternfish.fakemodel.Traffic;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** What all the gateways of a pool have counted up to some moment. */
record PoolCounts(List<GatewayWatch.Reading> gateways) {
  double sum(ToDoubleFunction<Stats> count) {
    return gateways.stream().mapToDouble(gateway -> gateway.sum(count)).sum();
  }

  /** Every other statement's inputs carry a tag. */
  double ofMainJob(ToDoubleFunction<Traffic> count) {
    return sum(count::applyAsDouble) - ofOthers(count);
  }

  double ofOthers(ToDoubleFunction<Traffic> count) {
    return sum(stats -> stats.tags.values().stream().mapToDouble(count).sum());
  }

  /** By each gateway's limits, while it was up. Those on tokens go by the sizes met by now. */
  double allowedSince(PoolCounts earlier) {
    return Streams.zip(
            gateways.stream(),
            earlier.gateways.stream(),
            (now, then) -> now.requestsPerSecond() * (now.secondsUp() - then.secondsUp()))
        .reduce(0.0, Double::sum);
  }

  /** With every gateway up. */
  double requestsPerSecond() {
    return gateways.stream().mapToDouble(GatewayWatch.Reading::requestsPerSecond).sum();
  }

  void checkLimits() {
    gateways.forEach(gateway -> gateway.lives().forEach(gateway.member()::checkLimits));
    checkState(sum(stats -> stats.batches.refused) == 0, "the batch queue was over its limit");
    checkState(sum(stats -> stats.batches.createdTwice) == 0, "a batch was created twice");
  }
}
