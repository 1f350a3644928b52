package dev.lanternfish.server.console;

import com.google.common.collect.EvictingQueue;
import dev.lanternfish.cluster.Deal;
import dev.lanternfish.cluster.Membership;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.net.Peer;
import dev.lanternfish.net.Rpc;
import dev.lanternfish.store.catalog.Catalog;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The last half hour of each gateway's traffic, sampled from its owners. */
public final class GatewayHistory implements AutoCloseable {
  private static final Duration PERIOD = Duration.ofSeconds(2);
  private static final int SAMPLES = 900;

  /** Rates are for a second. The limit is 0 if requests are not limited. */
  record Sample(
      long epochMillis,
      double limit,
      double requests,
      double throttled,
      @Nullable Double meanLatencySeconds) {}

  private final Rpc rpc;
  private final Membership membership;
  private final Catalog catalog;
  private final Map<String, Series> byGateway = new TreeMap<>();
  private final Thread sampler;

  public GatewayHistory(Rpc rpc, Membership membership, Catalog catalog) {
    this.rpc = rpc;
    this.membership = membership;
    this.catalog = catalog;
    sampler = Thread.ofVirtual().name("gateway-history").start(this::sampleUntilClosed);
  }

  synchronized Map<String, List<Sample>> samples() {
    Map<String, List<Sample>> copy = new TreeMap<>();
    byGateway.forEach((gateway, series) -> copy.put(gateway, List.copyOf(series.samples)));
    return copy;
  }

  private void sampleUntilClosed() {
    try {
      while (true) {
        Thread.sleep(PERIOD);
        Collection<Gateway> gateways = catalog.cached().list("gateway/", Gateway.class).values();
        gateways.forEach(gateway -> record(gateway, readOwners(gateway.name())));
        keepOnly(gateways.stream().map(Gateway::name).toList());
      }
    } catch (InterruptedException _) {
      // Closed.
    }
  }

  private Map<Peer, GatewayCounters> readOwners(String gateway) {
    Map<Peer, CompletableFuture<GatewayCounters>> asked = new HashMap<>();
    for (Peer owner : membership.deal(gateway).map(Deal::owners).orElse(List.of())) {
      asked.put(owner, rpc.call(owner, GatewayCounters.READ, gateway));
    }
    Map<Peer, GatewayCounters> answered = new HashMap<>();
    // An owner that does not answer is left out of this sample.
    asked.forEach(
        (owner, reply) ->
            reply
                .thenAccept(counters -> answered.put(owner, counters))
                .exceptionally(_ -> null)
                .join());
    return answered;
  }

  private synchronized void record(Gateway gateway, Map<Peer, GatewayCounters> counters) {
    byGateway
        .computeIfAbsent(gateway.name(), _ -> new Series())
        .add(limit(gateway.quota()), counters);
  }

  private synchronized void keepOnly(List<String> gateways) {
    byGateway.keySet().retainAll(gateways);
  }

  private static double limit(Quota quota) {
    double fromMinute = quota.requestsPerMinute() / 60.0;
    return quota.requestsPerSecond() == Quota.NONE
        ? fromMinute
        : fromMinute == 0
            ? quota.requestsPerSecond()
            : Math.min(fromMinute, quota.requestsPerSecond());
  }

  @Override
  public void close() {
    sampler.interrupt();
  }

  private static final class Series {
    final Queue<Sample> samples = EvictingQueue.create(SAMPLES);
    Map<Peer, GatewayCounters> last = Map.of();

    void add(double limit, Map<Peer, GatewayCounters> counters) {
      double requests = 0;
      double throttled = 0;
      double replies = 0;
      double replySeconds = 0;
      for (var owner : counters.entrySet()) {
        GatewayCounters now = owner.getValue();
        GatewayCounters before = last.get(owner.getKey());
        if (before != null) {
          double seconds = (now.nanos() - before.nanos()) / 1e9;
          requests += (now.requests() - before.requests()) / seconds;
          throttled += (now.throttled() - before.throttled()) / seconds;
          replies += now.replies() - before.replies();
          replySeconds += now.replySeconds() - before.replySeconds();
        }
      }
      last = counters;
      samples.add(
          new Sample(
              System.currentTimeMillis(),
              limit,
              requests,
              throttled,
              replies == 0 ? null : replySeconds / replies));
    }
  }
}
