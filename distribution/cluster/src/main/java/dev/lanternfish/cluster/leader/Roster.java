package dev.lanternfish.cluster.leader;

import static dev.lanternfish.cluster.protocol.Timing.NEVER;
import static dev.lanternfish.cluster.protocol.Timing.RECONNECT;
import static dev.lanternfish.cluster.protocol.Timing.SILENCE;
import static dev.lanternfish.cluster.protocol.Timing.TAKEOVER;

import dev.lanternfish.cluster.Member;
import dev.lanternfish.cluster.NodeLoad;
import dev.lanternfish.cluster.protocol.Message.Heartbeat;
import dev.lanternfish.net.Peer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Who the leader takes to be alive, and who to be slow. */
final class Roster {
  private static final class Entry {
    /** As it describes itself, which is never as slow. */
    final Member member;

    final long since;
    NodeLoad load = NodeLoad.NONE;
    List<String> unreachable = List.of();
    long complainedOfAt = NEVER;
    long heardAt = NEVER;
    long deadline;

    Entry(Member member, long since, long deadline) {
      this.member = member;
      this.since = since;
      this.deadline = deadline;
    }
  }

  private final Map<String, Entry> byName = new TreeMap<>();
  private final SlowWorkers slowWorkers;
  private long changes;

  /** Starts with a predecessor's members, each of which gets the full time to be heard. */
  Roster(List<Member> inherited, long now) {
    slowWorkers = new SlowWorkers(inherited, now);
    inherited.forEach(
        member ->
            byName.put(member.name(), new Entry(member.withSlowedBy(null), NEVER, now + SILENCE)));
  }

  /** Whether a member was heard a moment ago, and is not just waiting to be dropped. */
  boolean isPlainlyAlive(Member member, long now) {
    Entry entry = byName.get(member.name());
    return entry != null && entry.heardAt > now - RECONNECT;
  }

  /** Another node that has this one's name and may be alive. One at the same address is not. */
  Optional<Member> rival(Heartbeat beat) {
    Peer peer = beat.member().peer();
    return Optional.ofNullable(byName.get(peer.name()))
        .map(entry -> entry.member)
        .filter(
            member -> !member.peer().hasAddressOf(peer) && !member.peer().equals(beat.replaces()));
  }

  void heard(Heartbeat beat, long now) {
    slowWorkers.heard(beat, now);
    Entry entry = byName.get(beat.member().name());
    if (entry == null || !entry.member.equals(beat.member())) {
      entry = new Entry(beat.member(), now, now);
      byName.put(beat.member().name(), entry);
      membersChanged(now);
    }
    if (!entry.unreachable.equals(beat.unreachable())) {
      entry.unreachable = beat.unreachable();
      changes++;
    }
    for (Peer owner : beat.complaints()) {
      if (byName.get(owner.name()) instanceof Entry accused
          && accused.member.peer().equals(owner)) {
        accused.complainedOfAt = now;
        changes++;
      }
    }
    entry.load = beat.load();
    entry.heardAt = now;
    entry.deadline = now + SILENCE;
  }

  void connectionLost(Peer peer, long now) {
    Entry entry = byName.get(peer.name());
    if (entry != null && entry.member.peer().equals(peer)) {
      entry.deadline = Math.min(entry.deadline, now + RECONNECT);
    }
  }

  /** The leader itself stood still for so long, which says nothing about the others. */
  void excuse(long nanos) {
    byName.values().forEach(entry -> entry.deadline += nanos);
  }

  void dropSilent(long now) {
    if (byName.values().removeIf(entry -> entry.deadline < now)) {
      membersChanged(now);
    }
  }

  private void membersChanged(long now) {
    changes++;
    slowWorkers.membersChanged(peers(_ -> true), peers(Member::isActiveWorker), now);
  }

  /** To be called about once a second, with each gateway's owners. */
  void reviewStalls(List<List<Peer>> owners, long now) {
    if (slowWorkers.review(peers(Member::isActiveWorker), owners, now)) {
      changes++;
    }
  }

  private List<Peer> peers(Predicate<Member> which) {
    return byName.values().stream()
        .map(entry -> entry.member)
        .filter(which)
        .map(Member::peer)
        .toList();
  }

  /** Grows with each change that can alter the members or a deal. */
  long changes() {
    return changes;
  }

  List<Member> members() {
    return byName.values().stream().map(entry -> slowWorkers.judged(entry.member)).toList();
  }

  List<OwnerChoice.Candidate> candidates() {
    return byName.values().stream()
        .filter(entry -> slowWorkers.judged(entry.member).isActiveWorker())
        .map(
            e ->
                new OwnerChoice.Candidate(
                    e.member.peer(), e.since, e.unreachable, e.complainedOfAt))
        .toList();
  }

  boolean hearsWorkers(long now) {
    return byName.values().stream()
        .anyMatch(
            entry ->
                entry.member.role() == Member.Role.WORKER
                    && entry.deadline - SILENCE > now - TAKEOVER);
  }

  Map<String, NodeLoad> loads() {
    Map<String, NodeLoad> loads = new TreeMap<>();
    byName.forEach((name, entry) -> loads.put(name, entry.load));
    return loads;
  }
}
