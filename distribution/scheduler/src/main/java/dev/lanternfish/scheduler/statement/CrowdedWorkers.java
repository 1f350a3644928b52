package dev.lanternfish.scheduler.statement;

import static java.util.stream.Collectors.toSet;

import dev.lanternfish.net.Peer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The workers whose calls lack cores even though their scans are slowed. Large scans leave them, as
 * long as enough others remain. See journal/spare-cores.md. Thread-safe.
 */
final class CrowdedWorkers {
  private static final Logger LOG = LoggerFactory.getLogger(CrowdedWorkers.class);

  /** After this, scans try the worker again. */
  static final Duration MEMORY = Duration.ofSeconds(20);

  /** With fewer left, all are taken to be short of cores, as when they share a machine. */
  private static final double LEAST_PART_LEFT = 0.4;

  private final LongSupplier nanos;
  private final Map<Peer, Long> crowdedAt = new ConcurrentHashMap<>();

  CrowdedWorkers(LongSupplier nanos) {
    this.nanos = nanos;
  }

  void note(Peer worker) {
    if (crowdedAt.put(worker, nanos.getAsLong()) == null) {
      LOG.info("The calls of {} lack cores, so large scans prefer other workers", worker.name());
    }
  }

  /** Whether {@link #toLeave} has the worker. For most, that takes no list of all. */
  boolean isToLeave(Peer worker, Supplier<List<Peer>> usable) {
    return crowdedAt.containsKey(worker) && toLeave(usable).contains(worker);
  }

  /** Never all of those that the scan could use. */
  Set<Peer> toLeave(Supplier<List<Peer>> usable) {
    long now = nanos.getAsLong();
    crowdedAt.values().removeIf(at -> now - at > MEMORY.toNanos());
    if (crowdedAt.isEmpty()) {
      return Set.of();
    }
    List<Peer> all = usable.get();
    Set<Peer> crowded = all.stream().filter(crowdedAt::containsKey).collect(toSet());
    return all.size() - crowded.size() >= LEAST_PART_LEFT * all.size() ? crowded : Set.of();
  }
}
