package dev.lanternfish.cluster.leader;

import static dev.lanternfish.cluster.protocol.Timing.DRIFT;
import static dev.lanternfish.cluster.protocol.Timing.HOLD;
import static dev.lanternfish.cluster.protocol.Timing.LONG_HOLD;

import dev.lanternfish.cluster.protocol.Message.Heartbeat;
import dev.lanternfish.net.Peer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * When the holds of earlier leaders end. They can go on collecting votes until half of their voters
 * have adopted this leader's ledger, abstain, or are known to be dead.
 */
final class Succession {
  private final long firstLedger;
  private final List<Peer> voters;
  private final List<Peer> unheard;
  private final Map<Peer, Long> deadSince = new HashMap<>();
  private long oldHoldEnd;

  /**
   * @param seenAt a time by which the ledger before {@code first} had been written
   */
  Succession(ControlLedger first, long seenAt) {
    firstLedger = first.number();
    voters = first.voters();
    unheard = new ArrayList<>(voters);
    oldHoldEnd = seenAt + (voters.isEmpty() ? HOLD : LONG_HOLD + 2 * DRIFT);
  }

  /** No two live processes have one address, so a new one speaks for the voter that had it. */
  void heard(Heartbeat beat, long now) {
    Peer peer = beat.member().peer();
    if (now >= oldHoldEnd || beat.adopted() < firstLedger) {
      return;
    }
    List<Peer> spokenFor =
        unheard.stream()
            .filter(voter -> voter.hasAddressOf(peer) || voter.equals(beat.replaces()))
            .toList();
    spokenFor.stream()
        .filter(voter -> !voter.equals(peer))
        .forEach(dead -> deadSince.put(dead, now));
    voteNoMore(spokenFor, now);
  }

  /** Takes voters whose last vote for an earlier leader was sent before now. */
  void voteNoMore(List<Peer> some, long now) {
    if (unheard.removeAll(some) && isFenced()) {
      oldHoldEnd = Math.min(oldHoldEnd, now + HOLD);
    }
  }

  /**
   * When the last lease that an earlier leader can give a holder ends, as all do at its death. It
   * only ever moves earlier.
   */
  long oldHoldEnd(Peer holder) {
    return Math.min(oldHoldEnd, deadSince.getOrDefault(holder, oldHoldEnd));
  }

  /** The voters that the next ledger must keep, or null if it is free to change them. */
  @Nullable List<Peer> inheritedVoters(long now) {
    return isFenced() || now >= oldHoldEnd ? null : voters;
  }

  /** Those that may still follow an earlier leader. */
  List<Peer> stragglers(long now) {
    return now < oldHoldEnd ? unheard : List.of();
  }

  private boolean isFenced() {
    return 2 * unheard.size() <= voters.size();
  }
}
