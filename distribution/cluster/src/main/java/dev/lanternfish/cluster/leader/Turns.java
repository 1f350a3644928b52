package dev.lanternfish.cluster.leader;

import static java.util.stream.Collectors.toSet;

import dev.lanternfish.cluster.leader.ControlLedger.Share;
import dev.lanternfish.cluster.protocol.QuotaLimit;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.net.Peer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;

/**
 * Lets owners take turns at a quota that is too small to split among them, as when a gateway of 5
 * requests a second shares 30 owners with a large one. It acts only while some owner waits with a
 * request that its own share could never send. The whole quota then goes to those that have waited
 * longest.
 */
final class Turns {
  /** Permits idle for about one review when they change hands. */
  private static final int REVIEWS_PER_TURN = 5;

  /** With so many, an owner sends at least every five seconds. */
  private static final int LEAST_REQUESTS_PER_MINUTE = 12;

  /** Tokens are needed for the request, and as many for the errors of open ones' estimates. */
  private static final int REQUESTS_OF_TOKENS = 2;

  /**
   * How an owner did since the last review.
   *
   * @param waitingTokens of the heaviest request that it was last turned down for, or 0
   */
  record Demand(Share share, long waitingTokens, boolean hasSent) {
    int ownParts() {
      return share.shards() * Share.PARTS_PER_SHARD;
    }
  }

  private static final class Place {
    int neededParts;
    int reviewsServed;
  }

  private final SequencedMap<Peer, Place> line = new LinkedHashMap<>();
  private final Map<Peer, Integer> borrowed = new HashMap<>();

  /** The parts beyond those of its shards, which add up to 0. Empty unless turns are taken. */
  Optional<Integer> borrowedBy(Peer owner) {
    return Optional.ofNullable(borrowed.get(owner));
  }

  void callIn() {
    borrowed.clear();
  }

  void review(Quota quota, List<Demand> owners) {
    int parts = owners.stream().mapToInt(Demand::ownParts).sum();
    line.keySet().retainAll(owners.stream().map(owner -> owner.share().holder()).collect(toSet()));
    boolean anyStarved = false;
    for (Demand owner : owners) {
      Peer peer = owner.share().holder();
      if (owner.waitingTokens() > 0) {
        line.computeIfAbsent(peer, _ -> new Place()).neededParts =
            Math.min(parts, neededParts(quota, owner.waitingTokens()));
      } else if (!owner.hasSent()) {
        line.remove(peer);
      }
      if (line.get(peer) instanceof Place place) {
        anyStarved |= place.neededParts > owner.ownParts();
        if ((owner.hasSent() || place.reviewsServed > 0)
            && ++place.reviewsServed == REVIEWS_PER_TURN) {
          place.reviewsServed = 0;
          line.putLast(peer, place);
        }
      }
    }
    borrowed.clear();
    if (anyStarved) {
      owners.forEach(owner -> borrowed.put(owner.share().holder(), -owner.ownParts()));
      giveToFirstInLine(parts);
    }
  }

  private void giveToFirstInLine(int parts) {
    List<Peer> served = new ArrayList<>();
    int left = parts;
    for (Map.Entry<Peer, Place> next : line.entrySet()) {
      int needed = next.getValue().neededParts;
      if (needed > left) {
        break;
      }
      left -= needed;
      served.add(next.getKey());
      borrowed.merge(next.getKey(), needed, Integer::sum);
    }
    for (int i = 0; i < served.size(); i++) {
      borrowed.merge(served.get(i), (left + i) / served.size(), Integer::sum);
    }
  }

  private static int neededParts(Quota quota, long tokens) {
    long most = 0;
    for (QuotaLimit limit : QuotaLimit.ALL) {
      int requests =
          limit == QuotaLimit.REQUESTS_PER_MINUTE
              ? LEAST_REQUESTS_PER_MINUTE
              : limit.isPerMinute() ? REQUESTS_OF_TOKENS : 1;
      most =
          Math.max(
              most,
              Math.ceilDiv(
                  limit.weight(tokens, tokens) * requests * Share.PARTS, limit.dealt(quota)));
    }
    return (int) Math.min(most, Share.PARTS);
  }
}
