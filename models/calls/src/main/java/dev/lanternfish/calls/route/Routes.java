package dev.lanternfish.calls.route;

import dev.lanternfish.cluster.Deal;
import dev.lanternfish.cluster.Membership;
import dev.lanternfish.net.Peer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The keeper's deals, less the owners that this node has just lost. Their shards go to the other
 * owners, as the keeper will deal them unless it has a worker to spare.
 */
final class Routes {
  private static final long AVOID_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final Membership membership;
  private final LongSupplier clock;
  private final Map<Peer, Long> avoidedSince = new LinkedHashMap<>();
  private final Map<String, Deal> deals = new HashMap<>();

  Routes(Membership membership, LongSupplier clock) {
    this.clock = clock;
    this.membership = membership;
  }

  Optional<Deal> deal(String gateway) {
    Deal known = deals.get(gateway);
    if (known != null) {
      return Optional.of(known);
    }
    Optional<Deal> deal = membership.deal(gateway).flatMap(this::withoutAvoided);
    deal.ifPresent(found -> deals.put(gateway, found));
    return deal;
  }

  private Optional<Deal> withoutAvoided(Deal deal) {
    List<Peer> owners =
        deal.owners().stream().filter(owner -> !avoidedSince.containsKey(owner)).toList();
    if (owners.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        owners.size() == deal.owners().size() ? deal : new Deal(owners, deal.standIns()));
  }

  void avoid(Peer owner) {
    avoidedSince.put(owner, clock.getAsLong());
    forget();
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

  void forget() {
    deals.clear();
  }
}
