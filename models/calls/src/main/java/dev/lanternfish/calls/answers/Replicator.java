package dev.lanternfish.calls.answers;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Suppliers;
import dev.lanternfish.calls.wire.Loop;
import dev.lanternfish.cluster.Member;
import dev.lanternfish.cluster.Membership;
import dev.lanternfish.cluster.ShardAssignment;
import dev.lanternfish.net.Peer;
import dev.lanternfish.net.Rpc;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Gives new answers to another worker's {@link Replicas}. Any thread may use it. */
final class Replicator {
  private static final int MOST_TRIES = 3;
  private static final long AVOID_NANOS = SECONDS.toNanos(10);

  /** Rows wait for the holder, so another is preferred to one that has lately taken this long. */
  private static final long LATE_NANOS = MILLISECONDS.toNanos(200);

  /** The other workers among some members, the best holder first. */
  private record Ranking(List<Member> members, List<Member> holders) {}

  private final Rpc rpc;
  private final Membership membership;
  private final Loop loop;
  private final Map<Peer, Long> silentSince = new ConcurrentHashMap<>();
  private final Map<Peer, Long> lateSince = new ConcurrentHashMap<>();
  private volatile Ranking ranking = new Ranking(List.of(), List.of());

  Replicator(Rpc rpc, Membership membership, Loop loop) {
    this.loop = loop;
    this.rpc = rpc;
    this.membership = membership;
  }

  /** Takes answers that are in the spool. Completes with whether another worker has them. */
  CompletableFuture<Boolean> replicate(CacheNamespace namespace, List<Entry> entries) {
    long now = loop.nanos();
    silentSince.values().removeIf(since -> now - since > AVOID_NANOS);
    lateSince.values().removeIf(since -> now - since > AVOID_NANOS);
    return send(Suppliers.memoize(new Replicas.Group(namespace, entries, now)::encode), MOST_TRIES);
  }

  private CompletableFuture<Boolean> send(Supplier<byte[]> frame, int tries) {
    if (tries == 0 || !(choose() instanceof Peer holder)) {
      return completedFuture(false);
    }
    boolean wasSilent = silentSince.containsKey(holder);
    long sentAt = loop.nanos();
    CompletableFuture<Void> held = rpc.call(holder, Replicas.HOLD, frame.get());
    held.thenRun(
        () -> {
          if (loop.nanos() - sentAt > LATE_NANOS) {
            lateSince.put(holder, loop.nanos());
          }
        });
    if (wasSilent) {
      // No worker answers, and waiting for them each time would leave the quota unused.
      held.thenRun(() -> silentSince.remove(holder));
      return completedFuture(false);
    }
    return held.thenApply(_ -> true)
        .exceptionallyCompose(
            _ -> {
              silentSince.put(holder, loop.nanos());
              return send(frame, tries - 1);
            });
  }

  /** A fixed one of the workers that answer, on another host if there is one. */
  private @Nullable Peer choose() {
    Ranking known = ranking;
    List<Member> members = membership.members();
    if (!members.equals(known.members())) {
      known = new Ranking(members, rank(members));
      ranking = known;
    }
    if (silentSince.isEmpty() && lateSince.isEmpty()) {
      return known.holders().isEmpty() ? null : known.holders().getFirst().peer();
    }
    return known.holders().stream()
        .min(
            Comparator.comparing((Member member) -> silentSince.containsKey(member.peer()))
                .thenComparing(this::drawbacks)
                .thenComparing(member -> lateSince.containsKey(member.peer())))
        .map(Member::peer)
        .orElse(null);
  }

  private List<Member> rank(List<Member> members) {
    Peer self = rpc.self();
    return members.stream()
        .filter(member -> member.role() == Member.Role.WORKER && !member.peer().equals(self))
        .sorted(
            Comparator.comparing(this::drawbacks)
                .thenComparing(member -> ShardAssignment.hash(self.name() + " " + member.name())))
        .toList();
  }

  private int drawbacks(Member holder) {
    return (holder.isActiveWorker() ? 0 : 2)
        + (holder.peer().host().equals(rpc.self().host()) ? 1 : 0);
  }
}
