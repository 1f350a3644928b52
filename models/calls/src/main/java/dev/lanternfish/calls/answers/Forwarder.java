package dev.lanternfish.calls.answers;

import dev.lanternfish.cluster.Deal;
import dev.lanternfish.cluster.Membership;
import dev.lanternfish.net.Method;
import dev.lanternfish.net.Peer;
import dev.lanternfish.net.Rpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Passes on the answers that this node bought for shards that it does not own: for an asker that
 * was routing around their owner, or with a request that outlasted a deal. An owner that has loaded
 * a shard does not look in the store again, and would pay for them a second time.
 */
final class Forwarder {
  private static final Method<Answers, Void> KEEP =
      new Method<>("answers.keep", Answers.class, Void.class, Duration.ofSeconds(3));

  record Answers(List<Entry> entries) {}

  private final Rpc rpc;
  private final Membership membership;

  Forwarder(Rpc rpc, Membership membership, LocalAnswers local) {
    this.rpc = rpc;
    this.membership = membership;
    rpc.handleBlocking(
        KEEP,
        (_, answers) -> {
          local.put(answers.entries());
          return null;
        });
  }

  /** Sent once: what an owner misses, it finds in the store when it next loads. */
  void forward(List<Entry> entries) {
    Map<String, Optional<Deal>> deals = new HashMap<>();
    Map<Peer, List<Entry>> byOwner = new HashMap<>();
    for (Entry entry : entries) {
      deals
          .computeIfAbsent(entry.shelf().gateway(), membership::deal)
          .map(deal -> deal.owner(entry.key().shard()))
          .filter(owner -> !owner.equals(rpc.self()))
          .ifPresent(owner -> byOwner.computeIfAbsent(owner, _ -> new ArrayList<>()).add(entry));
    }
    byOwner.forEach((owner, foreign) -> rpc.call(owner, KEEP, new Answers(foreign)));
  }
}
