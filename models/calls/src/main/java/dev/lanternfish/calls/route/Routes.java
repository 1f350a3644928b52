package dev.lanternfish.calls.route;

import com.google.common.collect.MapMaker;
import dev.lanternfish.cluster.Membership;
import dev.lanternfish.cluster.ShardAssignment;
import dev.lanternfish.core.model.Pool;
import dev.lanternfish.net.Peer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The leader's deals, less the owners that this node has just lost. Their shards go to the other
 * owners, as the leader will deal them unless it has a worker to spare.
 */
final class Routes {
  private static final long AVOID_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long TAKEOVER_NANOS = TimeUnit.SECONDS.toNanos(15);

  private final Membership membership;
  private final LongSupplier clock;
  private final Map<Peer, Long> avoidedSince = new LinkedHashMap<>();
  private final Map<Pool, ShardAssignment> assignments = new MapMaker().weakKeys().makeMap();

  private final Map<Pool, Optional<ShardAssignment>> substitutes =
      new MapMaker().weakKeys().makeMap();
  private int version;
  private long takeoverEndsAt;
  private volatile Set<Peer> late = Set.of();

  Routes(Membership membership, LongSupplier clock) {
    this.clock = clock;
    this.membership = membership;
    takeoverEndsAt = clock.getAsLong();
  }

  Optional<ShardAssignment> assignment(Pool pool) {
    ShardAssignment known = assignments.get(pool);
    if (known != null) {
      return Optional.of(known);
    }
    Optional<ShardAssignment> assignment =
        membership
            .assignment(membership.routes(pool).getFirst().gatewayName())
            .flatMap(dealt -> without(avoidedSince.keySet(), dealt));
    assignment.ifPresent(found -> assignments.put(pool, found));
    return assignment;
  }

  /** The same deal, less the late workers too. */
  Optional<ShardAssignment> substitutes(Pool pool) {
    return substitutes.computeIfAbsent(
        pool, _ -> assignment(pool).flatMap(usual -> without(late, usual)));
  }

  /** Any thread. */
  Set<Peer> late() {
    return late;
  }

  void setLate(Set<Peer> workers) {
    if (!workers.equals(late)) {
      late = workers;
      substitutes.clear();
    }
  }

  private static Optional<ShardAssignment> without(Set<Peer> left, ShardAssignment assignment) {
    List<Peer> owners =
        assignment.owners().stream().filter(owner -> !left.contains(owner)).toList();
    if (owners.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        owners.size() == assignment.owners().size()
            ? assignment
            : new ShardAssignment(owners, assignment.standIns()));
  }

  void avoid(Peer owner) {
    avoidedSince.put(owner, clock.getAsLong());
    takeoverEndsAt = clock.getAsLong() + TAKEOVER_NANOS;
    forget();
  }

  boolean hasJustLostOwner() {
    return clock.getAsLong() < takeoverEndsAt;
  }

  List<Peer> avoided() {
    return List.copyOf(avoidedSince.keySet());
  }

  /** Says whether it was being avoided. */
  boolean forgive(Peer owner) {
    return avoidedSince.remove(owner) != null;
  }

  /** Says whether any owner gets another chance. */
  boolean forgive() {
    long now = clock.getAsLong();
    return avoidedSince.values().removeIf(since -> now - since > AVOID_NANOS);
  }

  /** Changes whenever a shard may have got another owner. */
  int version() {
    return version;
  }

  void forget() {
    version++;
    assignments.clear();
    substitutes.clear();
  }
}
