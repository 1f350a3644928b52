package dev.lanternfish.cluster.leader;

import static dev.lanternfish.cluster.protocol.Timing.SECOND;

import dev.lanternfish.cluster.leader.OwnerChoice.Candidate;
import dev.lanternfish.net.Peer;
import java.util.Comparator;
import java.util.List;

/** Which workers should own nothing, because another node's calls cannot get through to them. */
final class Complaints {
  private static final long HEEDED_FOR = 600 * SECOND;

  private Complaints() {}

  /**
   * As many as can be spared, or one. The latest complaints come first, so if no owner suits every
   * node, they have turns.
   */
  static List<Peer> dealtOut(List<Candidate> workers, int ownersNeeded, long now) {
    return workers.stream()
        .filter(each -> now - each.complainedOfAt() < HEEDED_FOR)
        .sorted(Comparator.comparingLong(Candidate::complainedOfAt).reversed())
        .limit(workers.size() < 2 ? 0 : Math.max(1, workers.size() - ownersNeeded))
        .map(Candidate::peer)
        .toList();
  }
}
