package dev.lanternfish.cluster.leader;

import com.google.common.math.Quantiles;
import dev.lanternfish.cluster.leader.ControlLedger.Share;
import dev.lanternfish.cluster.leader.Lending.Demand;
import dev.lanternfish.cluster.protocol.QuotaLimit;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.net.Peer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Lends permits to the owners that have fallen behind, at the cost of all the others. An owner's
 * share only matches what it is asked, so a queue that it inherited or built up in a slow spell
 * would otherwise last until the job's end. See journal/a-jobs-end.md.
 */
final class CatchUp {
  /** Permits idle while they move, and move only once the last change is obeyed. */
  private static final int REVIEWS_PER_CHANGE = 4;

  // Queues are measured against the median one, which askers keep at about a second's requests.
  private static final double HARMLESS_LAG = 2;
  private static final double LAG_PER_SHARE = 10;

  /** When the median queue is shorter, as when rows come in bursts, this stands in for it. */
  private static final double SHORTEST_USUAL_SECONDS = 1;

  /** Queues this short differ by chance. */
  private static final double SHORTEST_USUAL = 16;

  /** A loan is a whole number of these parts of the borrower's share, so that it seldom changes. */
  private static final int STEPS_PER_SHARE = 8;

  private static final int MOST_SHARES = 2;

  /** A borrower that uses this part of what it has may get so many times as much. */
  private static final double FULL = 0.85;

  private static final double GROWTH = 1.75;

  private static final int MOST_LENT_ONE_IN = 4;

  /** The requests a second that each owner must send, under a limit by the minute. */
  private static final double LEAST_RATE_BY_THE_MINUTE = 10;

  /**
   * What waits at an owner.
   *
   * @param minuteIsFull whether it has used all that it is granted of a per-minute limit
   */
  record Queue(long requests, boolean minuteIsFull) {}

  private Map<Peer, Integer> borrowed = Map.of();
  private int reviews;

  /** Each owner's shortest queue since the last change. A burst is no reason to move permits. */
  private final Map<Peer, Long> lasting = new HashMap<>();

  /** Where a minute holds few requests, a loan leaves gaps that come back in the next minutes. */
  static boolean suits(Quota quota, double sentPerSecond, int owners) {
    return sentPerSecond >= LEAST_RATE_BY_THE_MINUTE * owners
        || QuotaLimit.ALL.stream()
            .noneMatch(limit -> limit.isPerMinute() && limit.dealt(quota) < QuotaLimit.UNLIMITED);
  }

  /** The parts that each owner has beyond those of its shards. They add up to 0. */
  Map<Peer, Integer> review(List<Demand> owners, double perSecond) {
    owners.forEach(
        each -> lasting.merge(each.share().holder(), each.queue().requests(), Math::min));
    if (++reviews % REVIEWS_PER_CHANGE == 0) {
      borrowed = owners.size() > 1 ? loans(owners, perSecond) : Map.of();
      lasting.clear();
    }
    return owners.stream().filter(each -> borrowed.containsKey(each.share().holder())).count()
            == borrowed.size()
        ? borrowed
        : Map.of();
  }

  private Map<Peer, Integer> loans(List<Demand> owners, double perSecond) {
    double medianPerPart =
        Quantiles.scale(owners.size() - 1)
            .index((owners.size() - 1) / 2)
            .compute(
                owners.stream()
                    .map(each -> (double) each.queue().requests() / each.ownParts())
                    .toList());
    double usualPerPart = Math.max(medianPerPart, SHORTEST_USUAL_SECONDS * perSecond / Share.PARTS);
    Map<Demand, Integer> wishes = new LinkedHashMap<>();
    Map<Demand, Integer> lenders = new LinkedHashMap<>();
    for (Demand owner : owners) {
      int wish = wish(owner, usualPerPart);
      if (wish > 0) {
        wishes.put(owner, wish);
      } else {
        lenders.put(owner, owner.ownParts());
      }
    }
    int lent = Math.min(sum(wishes), sum(lenders) / MOST_LENT_ONE_IN);
    Map<Peer, Integer> loans = new HashMap<>();
    if (lent > 0) {
      divide(lent, wishes, loans);
      divide(-lent, lenders, loans);
    }
    return loans;
  }

  private int wish(Demand owner, double usualPerPart) {
    int own = owner.ownParts();
    double usual = Math.max(SHORTEST_USUAL, usualPerPart * own);
    double lag = lasting.getOrDefault(owner.share().holder(), 0L) / usual;
    double needed = Math.min(MOST_SHARES, (lag - HARMLESS_LAG) / LAG_PER_SHARE);
    double usable = usableParts(owner) / own - 1;
    return own * (int) Math.round(Math.min(needed, usable) * STEPS_PER_SHARE) / STEPS_PER_SHARE;
  }

  /** More permits are of no use to an owner that lacks cores. A minute's permits come slowly. */
  private static double usableParts(Demand owner) {
    if (owner.use() >= FULL) {
      return GROWTH * owner.usedParts();
    }
    return owner.queue().minuteIsFull() ? owner.share().parts() : owner.usedParts();
  }

  /** In proportion to the weights, rounding so that the amounts add up. */
  private static void divide(int total, Map<Demand, Integer> weights, Map<Peer, Integer> amounts) {
    int all = sum(weights);
    int counted = 0;
    for (Map.Entry<Demand, Integer> owner : weights.entrySet()) {
      int before = total * counted / all;
      counted += owner.getValue();
      amounts.put(owner.getKey().share().holder(), total * counted / all - before);
    }
  }

  private static int sum(Map<Demand, Integer> parts) {
    return parts.values().stream().mapToInt(Integer::intValue).sum();
  }
}
