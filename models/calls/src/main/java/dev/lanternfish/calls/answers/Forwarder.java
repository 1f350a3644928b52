package dev.lanternfish.calls.answers;

import dev.lanternfish.cluster.Membership;
import dev.lanternfish.cluster.ShardAssignment;
import dev.lanternfish.net.Method;
import dev.lanternfish.net.Rpc;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Passes on the answers that this node bought for shards that it does not own: for an asker that
 * was routing around their owner, or with a request that outlasted an assignment. An owner that has
 * loaded a shard does not look in the store again, and would pay for them a second time.
 */
final class Forwarder {
  private static final Method<Answers, Void> KEEP =
      new Method<>("answers.keep", Answers.class, Void.class, Duration.ofSeconds(3));

  record Answers(long namespace, long series, List<Entry> entries) {}

  private final Rpc rpc;
  private final Membership membership;

  /** {@code keep} takes what other nodes pass on. */
  Forwarder(Rpc rpc, Membership membership, Function<Answers, CompletableFuture<Void>> keep) {
    this.rpc = rpc;
    this.membership = membership;
    rpc.handle(KEEP, (_, answers) -> keep.apply(answers));
  }

  /** Sent once: what an owner misses, it finds in the store when it next loads. */
  void forward(CacheNamespace namespace, long series, List<Entry> entries) {
    if (namespace.assignment(membership).orElse(null) instanceof ShardAssignment assignment) {
      entries.stream()
          .filter(entry -> !assignment.owner(entry.key().shard()).equals(rpc.self()))
          .collect(Collectors.groupingBy(entry -> assignment.owner(entry.key().shard())))
          .forEach((owner, its) -> rpc.call(owner, KEEP, new Answers(namespace.id(), series, its)));
    }
  }
}
