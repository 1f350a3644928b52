package dev.lanternfish.calls.send;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.lanternfish.calls.wire.Loop;
import dev.lanternfish.cluster.Cluster;
import dev.lanternfish.core.model.Gateway;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/**
 * A sender for each gateway in use. An altered gateway gets a new one, which shares its permits
 * with the old one while statements still use that.
 */
public final class Senders {
  private static final long TICK = MILLISECONDS.toNanos(25);
  private static final long CHECK_EVERY = MILLISECONDS.toNanos(500);
  private static final int IDLE_CHECKS_BEFORE_CLOSING = 120;

  private final Loop loop;
  private final Cluster cluster;
  private final Transmitter.Factory transmitters;
  private final BooleanSupplier impaired;
  private final AtomicLong inFlight = new AtomicLong();
  private final Map<Gateway, Sender> senders = new LinkedHashMap<>();
  private final Multiset<Sender> idleChecks = HashMultiset.create();
  private final Set<LongConsumer> tickers = new LinkedHashSet<>();
  private boolean ticking;

  /**
   * @param impaired whether this worker should give up its shards of every gateway
   */
  public Senders(
      Loop loop, Cluster cluster, Transmitter.Factory transmitters, BooleanSupplier impaired) {
    this.impaired = impaired;
    this.loop = loop;
    this.cluster = cluster;
    this.transmitters = transmitters;
    loop.repeat(this::check, CHECK_EVERY);
  }

  /** Any thread. */
  public long inFlight() {
    return inFlight.get();
  }

  public Sender of(Gateway gateway) {
    Gateway endpoint = gateway.endpoint();
    closeIf(
        (other, sender) ->
            other.name().equals(gateway.name()) && !other.equals(endpoint) && sender.isIdle());
    return senders.computeIfAbsent(endpoint, _ -> open(gateway));
  }

  /** Gives the task the time, forty times a second. One timer serves all call sites. */
  public void startTicking(LongConsumer task) {
    tickers.add(task);
    tickLater();
  }

  public void stopTicking(LongConsumer task) {
    tickers.remove(task);
  }

  private void tickLater() {
    if (!ticking && !tickers.isEmpty()) {
      ticking = true;
      loop.schedule(this::tick, TICK);
    }
  }

  private void tick() {
    ticking = false;
    tickLater();
    long now = loop.nanos();
    tickers.forEach(task -> task.accept(now));
  }

  private Sender open(Gateway gateway) {
    var meters = new GatewayMeters(gateway.name(), inFlight);
    return new Sender(
        gateway,
        transmitters,
        loop,
        cluster.permits(gateway.name()),
        () -> ownPart(gateway),
        meters);
  }

  /** Owners have about equal shares of the shards. */
  private double ownPart(Gateway gateway) {
    return 1.0
        / cluster
            .membership()
            .assignment(gateway.name())
            .map(shards -> shards.owners().size())
            .orElse(1);
  }

  private void check() {
    for (Sender sender : senders.values()) {
      idleChecks.setCount(sender, sender.isIdle() ? idleChecks.count(sender) + 1 : 0);
      sender.check(impaired.getAsBoolean());
    }
    Map<String, Long> queued = new LinkedHashMap<>();
    senders.forEach((gateway, sender) -> queued.merge(gateway.name(), sender.queued(), Long::sum));
    queued.forEach((gateway, requests) -> cluster.permits(gateway).setQueued(requests));
    closeIf((_, sender) -> idleChecks.count(sender) > IDLE_CHECKS_BEFORE_CLOSING);
  }

  private void closeIf(BiPredicate<Gateway, Sender> condition) {
    for (Gateway gateway : List.copyOf(senders.keySet())) {
      Sender sender = requireNonNull(senders.get(gateway));
      if (condition.test(gateway, sender)) {
        senders.remove(gateway);
        idleChecks.setCount(sender, 0);
        sender.close();
      }
    }
  }
}
