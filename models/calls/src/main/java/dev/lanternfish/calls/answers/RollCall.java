package dev.lanternfish.calls.answers;

import static java.util.concurrent.CompletableFuture.allOf;

import dev.lanternfish.calls.answers.PeerWriters.Claim;
import dev.lanternfish.calls.wire.Detours;
import dev.lanternfish.net.Method;
import dev.lanternfish.net.Peer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;

/**
 * Asks workers for their claims on a namespace. Those that hold {@link Replicas} for a worker that
 * is absent then adopt them, so that some claim covers each answer that the store lacks.
 */
final class RollCall {
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  static final Method<Claim, Presence> CALL =
      new Method<>("answers.roll-call", Claim.class, Presence.class, PATIENCE);
  static final Method<Absent, Claim> ADOPT =
      new Method<>("answers.adopt", Absent.class, Claim.class, PATIENCE);

  record Presence(Claim claim, List<Peer> holdsFor) {}

  record Absent(long namespace, List<Peer> buyers) {}

  private final Detours rpc;
  private final Executor loop;
  private final Claim own;
  private final Replicas replicas;
  private final BiConsumer<Peer, Claim> listener;

  /** Whose replicas each worker that has answered holds. */
  private final Map<Peer, List<Peer>> present = new HashMap<>();

  RollCall(
      Detours rpc, Executor loop, Claim own, Replicas replicas, BiConsumer<Peer, Claim> listener) {
    this.rpc = rpc;
    this.loop = loop;
    this.own = own;
    this.replicas = replicas;
    this.listener = listener;
  }

  /** Never fails. Says whether this node has adopted any answers. */
  CompletableFuture<Boolean> run(Set<Peer> workers) {
    return ended(workers.stream().map(this::call).toList())
        .thenComposeAsync(
            _ -> {
              List<Peer> absent = absent(replicas.buyers());
              absent.forEach(replicas::adopt);
              return ended(present.keySet().stream().map(this::haveAdopted).toList())
                  .thenApply(_ -> !absent.isEmpty());
            },
            loop);
  }

  private CompletableFuture<Void> call(Peer worker) {
    return rpc.call(worker, CALL, own)
        .thenAcceptAsync(
            presence -> {
              listener.accept(worker, presence.claim());
              present.put(worker, presence.holdsFor());
            },
            loop);
  }

  private CompletableFuture<Void> haveAdopted(Peer holder) {
    List<Peer> absent = absent(present.getOrDefault(holder, List.of()));
    return absent.isEmpty()
        ? CompletableFuture.completedFuture(null)
        : rpc.call(holder, ADOPT, new Absent(own.namespace(), absent))
            .thenAcceptAsync(claim -> listener.accept(holder, claim), loop);
  }

  private List<Peer> absent(List<Peer> buyers) {
    return buyers.stream()
        .filter(buyer -> !present.containsKey(buyer) && !buyer.equals(rpc.self()))
        .toList();
  }

  private static CompletableFuture<Void> ended(List<CompletableFuture<Void>> calls) {
    return allOf(calls.toArray(CompletableFuture[]::new)).exceptionally(_ -> null);
  }
}
