package dev.lanternfish.cluster.leader;

import static dev.lanternfish.cluster.protocol.Timing.NEVER;
import static dev.lanternfish.cluster.protocol.Timing.SECOND;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import dev.lanternfish.cluster.Member;
import dev.lanternfish.cluster.protocol.Message.Heartbeat;
import dev.lanternfish.net.Peer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the workers that stall far more than their peers, and takes them back when they recover.
 * journal/slow-workers.md has the reasons.
 */
final class SlowWorkers {
  private static final Logger LOG = LoggerFactory.getLogger(SlowWorkers.class);

  /** The rest must be able to do the work of those that are left out. */
  private static final int AT_MOST_ONE_IN = 4;

  /**
   * Stalls that follow the shards from one heir to the next come from the work, and each move makes
   * that work begin again. So two heirs are left out no closer together than this.
   */
  private static final long BETWEEN_HEIRS = 120 * SECOND;

  /** A vacancy is filled within this time. */
  private static final long VACANT_FOR = 5 * SECOND;

  /** A record outlasts a membership, which every pause of over four seconds ends. */
  private final Map<Peer, StallRecord> records = new HashMap<>();

  private Set<Peer> lastOwners = Set.of();
  private long ownerLeftAt = NEVER;
  private @Nullable Peer lastSlowHeir;
  private long lastSlowHeirAt = NEVER;

  SlowWorkers(List<Member> inherited, long now) {
    inherited.forEach(
        member -> records.put(member.peer(), new StallRecord(NEVER, member.slowedBy(), now)));
  }

  void heard(Heartbeat beat, long now) {
    records
        .computeIfAbsent(beat.member().peer(), _ -> new StallRecord(now, null, now))
        .heard(beat, now);
  }

  /** The member with the verdict on it. */
  Member judged(Member member) {
    return member.withSlowedBy(record(member.peer()).slowedBy());
  }

  /**
   * Judges the stalls since the last call, about a second ago. Says whether a verdict has changed.
   *
   * @param workers those that are not draining
   * @param owners of each gateway. They do equal work, so what they all suffer is no one's fault
   */
  boolean review(List<Peer> workers, List<List<Peer>> owners, long now) {
    records.values().forEach(StallRecord::measure);
    noteHeirs(owners.stream().flatMap(List::stream).collect(toSet()), now);
    Map<Peer, Double> peersShares = new HashMap<>();
    raiseToMedian(workers, peersShares);
    owners.forEach(group -> raiseToMedian(group, peersShares));
    List<Peer> slow = slowAmong(workers);
    boolean changed = false;
    for (Peer worker : workers) {
      boolean lags = record(worker).lags(peersShares.getOrDefault(worker, 1.0), now);
      if (!lags && slow.remove(worker)) {
        restore(worker, "it has recovered", now);
        changed = true;
      } else if (lags
          && !slow.contains(worker)
          && slow.size() < mostSlow(workers)
          && !isSpared(worker, now)) {
        if (record(worker).isHeir(now)) {
          lastSlowHeir = worker;
          lastSlowHeirAt = now;
        }
        record(worker).markSlow(now);
        LOG.warn("Node {} is slow ({}), and gets no work", worker, record(worker).slowedBy());
        slow.add(worker);
        changed = true;
      }
    }
    return changed;
  }

  private void noteHeirs(Set<Peer> owners, long now) {
    ownerLeftAt = owners.containsAll(lastOwners) ? ownerLeftAt : now;
    if (now - ownerLeftAt <= VACANT_FOR) {
      Sets.difference(owners, lastOwners).stream()
          .filter(records::containsKey)
          .forEach(heir -> record(heir).inherited(now));
    }
    owners.stream().filter(records::containsKey).forEach(owner -> record(owner).owns(now));
    lastOwners = owners;
  }

  private boolean isSpared(Peer worker, long now) {
    return record(worker).isHeir(now)
        && !worker.equals(lastSlowHeir)
        && now - lastSlowHeirAt < BETWEEN_HEIRS;
  }

  /** Once members have left or begun to drain, takes back the slow workers that are needed. */
  void membersChanged(List<Peer> members, List<Peer> workers, long now) {
    records
        .entrySet()
        .removeIf(each -> each.getValue().isObsolete(now) && !members.contains(each.getKey()));
    slowAmong(workers).stream()
        .skip(mostSlow(workers))
        .forEach(worker -> restore(worker, "too few others are left", now));
  }

  private void restore(Peer worker, String reason, long now) {
    record(worker).restore(now);
    LOG.info("Node {} gets work again: {}", worker, reason);
  }

  private static int mostSlow(List<Peer> workers) {
    return workers.size() < 2 ? 0 : Math.ceilDiv(workers.size(), AT_MOST_ONE_IN);
  }

  private List<Peer> slowAmong(List<Peer> workers) {
    List<Peer> slow = new ArrayList<>(workers);
    slow.removeIf(worker -> record(worker).slowedBy() == null);
    return slow;
  }

  private void raiseToMedian(List<Peer> group, Map<Peer, Double> shares) {
    double[] sorted =
        group.stream()
            .filter(records::containsKey)
            .mapToDouble(peer -> record(peer).share())
            .sorted()
            .toArray();
    if (sorted.length > 1) {
      group.forEach(peer -> shares.merge(peer, sorted[(sorted.length - 1) / 2], Math::max));
    }
  }

  private StallRecord record(Peer member) {
    return requireNonNull(records.get(member));
  }
}
