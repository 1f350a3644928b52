package dev.lanternfish.cluster.keeper;

import dev.lanternfish.cluster.Deal;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.net.Peer;
import java.util.Comparator;
import java.util.List;

/**
 * Chooses a gateway's owners. Few owners keep each share large, so that none is too small for one
 * request or idle by chance; many spread the work and lose less when one dies.
 *
 * @param requestsPerOwner the requests a second that call for one more owner
 */
public record Dealer(long requestsPerOwner) {
  public static final Dealer DEFAULT = new Dealer(500);

  /** Several times the largest request that a model takes, even for an owner of few shards. */
  private static final long LEAST_TOKENS = 4_000_000;

  private static final long LEAST_IN_FLIGHT = 128;

  /** Leaves each owner a few shards. */
  private static final long MOST_OWNERS = Deal.SHARDS / 4;

  /** The choice depends on names alone, so a worker that restarts takes up its old place. */
  List<Peer> owners(String gateway, Quota quota, List<Peer> candidates) {
    return candidates.stream()
        .sorted(Comparator.comparingLong(peer -> Deal.hash(gateway + "/" + peer.name())))
        .limit(ownerCount(quota))
        .toList();
  }

  private long ownerCount(Quota quota) {
    long count = MOST_OWNERS;
    if (quota.requestsPerSecond() != Quota.NONE) {
      count = Math.min(count, Math.ceilDiv(quota.requestsPerSecond(), requestsPerOwner));
    }
    if (quota.requestsPerMinute() != Quota.NONE) {
      count = Math.min(count, Math.ceilDiv(quota.requestsPerMinute(), 60 * requestsPerOwner));
    }
    if (quota.tokensPerMinute() != Quota.NONE) {
      count = Math.min(count, quota.tokensPerMinute() / LEAST_TOKENS);
    }
    if (quota.maxInFlight() != Quota.NONE) {
      count = Math.min(count, quota.maxInFlight() / LEAST_IN_FLIGHT);
    }
    return Math.max(1, count);
  }
}
