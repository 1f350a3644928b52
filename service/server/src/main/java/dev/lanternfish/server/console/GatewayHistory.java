package dev.lanternfish.server.console;

import com.google.common.collect.EvictingQueue;
import dev.lanternfish.cluster.Membership;
import dev.lanternfish.cluster.ShardAssignment;
import dev.lanternfish.cluster.leader.Quotas;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.net.Peer;
import dev.lanternfish.net.Rpc;
import dev.lanternfish.store.catalog.Catalog;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The last half hour of each gateway's traffic, sampled from its owners. */
public final class GatewayHistory implements AutoCloseable {
  private static final Duration PERIOD = Duration.ofSeconds(2);
  private static final int SAMPLES = 900;

  /** The limit is 0 if there is none. */
  record Use(double used, double limit) {}

  record Sample(
      long epochMillis,
      Use requestsPerSecond,
      Use requestsPerMinute,
      Use tokensPerMinute,
      Use inFlight,
      double throttledPerSecond,
      @Nullable Double meanLatencySeconds,
      @Nullable Long failingSinceEpochMillis) {}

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
        Map<String, Quota> quotas = Quotas.of(catalog.cached()).byGateway();
        quotas.forEach((gateway, quota) -> record(gateway, quota, readOwners(gateway)));
        keepOnly(quotas.keySet());
      }
    } catch (InterruptedException _) {
      // Closed.
    }
  }

  private Map<Peer, GatewayCounters> readOwners(String gateway) {
    Map<Peer, CompletableFuture<GatewayCounters>> asked = new HashMap<>();
    for (Peer owner :
        membership.assignment(gateway).map(ShardAssignment::owners).orElse(List.of())) {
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

  private synchronized void record(
      String gateway, Quota quota, Map<Peer, GatewayCounters> counters) {
    byGateway.computeIfAbsent(gateway, _ -> new Series()).add(quota, counters);
  }

  private synchronized void keepOnly(Collection<String> gateways) {
    byGateway.keySet().retainAll(gateways);
  }

  @Override
  public void close() {
    sampler.interrupt();
  }

  private static final class Series {
    final Queue<Sample> samples = EvictingQueue.create(SAMPLES);
    final Deque<Counted> lastMinute = new ArrayDeque<>();
    final GatewayTrouble trouble = new GatewayTrouble();
    Map<Peer, GatewayCounters> last = Map.of();

    /** What was sent in the period that began at a time. */
    private record Counted(long fromNanos, double requests, double tokens) {}

    private long lastNanos = System.nanoTime();

    void add(Quota quota, Map<Peer, GatewayCounters> counters) {
      double requests = 0;
      double sent = 0;
      double tokens = 0;
      double throttled = 0;
      double replies = 0;
      double replySeconds = 0;
      double failures = 0;
      for (var owner : counters.entrySet()) {
        GatewayCounters now = owner.getValue();
        GatewayCounters before = last.get(owner.getKey());
        if (before != null) {
          double seconds = (now.nanos() - before.nanos()) / 1e9;
          requests += (now.requests() - before.requests()) / seconds;
          sent += now.requests() - before.requests();
          tokens += now.tokens() - before.tokens();
          throttled += (now.throttled() - before.throttled()) / seconds;
          replies += now.replies() - before.replies();
          replySeconds += now.replySeconds() - before.replySeconds();
          failures += now.failures() - before.failures();
        }
      }
      last = counters;
      trouble.add(System.currentTimeMillis(), replies, failures);
      lastMinute.add(new Counted(lastNanos, sent, tokens));
      lastNanos = System.nanoTime();
      lastMinute.removeIf(each -> lastNanos - each.fromNanos() > TimeUnit.MINUTES.toNanos(1));
      samples.add(
          new Sample(
              System.currentTimeMillis(),
              new Use(requests, quota.requestsPerSecond()),
              new Use(
                  lastMinute.stream().mapToDouble(Counted::requests).sum(),
                  quota.requestsPerMinute()),
              new Use(
                  lastMinute.stream().mapToDouble(Counted::tokens).sum(), quota.tokensPerMinute()),
              new Use(
                  counters.values().stream().mapToDouble(GatewayCounters::open).sum(),
                  quota.maxInFlight()),
              throttled,
              replies == 0 ? null : replySeconds / replies,
              trouble.sinceEpochMillis()));
    }
  }
}
