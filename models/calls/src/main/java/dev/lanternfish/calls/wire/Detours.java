package dev.lanternfish.calls.wire;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.lanternfish.cluster.Member;
import dev.lanternfish.cluster.Membership;
import dev.lanternfish.core.Json;
import dev.lanternfish.net.Method;
import dev.lanternfish.net.Peer;
import dev.lanternfish.net.Rpc;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Calls between workers that go through the leader where the direct path fails. Every member can
 * reach the leader, so two that buy in one shard always hear of each other. A request may arrive
 * twice. Any thread may use it.
 */
public final class Detours {
  private static final Duration PATIENCE = Duration.ofSeconds(3);
  private static final Method<Envelope, byte[]> FORWARD =
      new Method<>("answers.forward", Envelope.class, byte[].class, PATIENCE);
  private static final Method<Envelope, byte[]> DELIVER =
      new Method<>("answers.deliver", Envelope.class, byte[].class, PATIENCE);
  private static final Method<String, Void> PING =
      new Method<>("answers.ping", String.class, Void.class, PATIENCE);

  record Envelope(Peer from, Peer to, String method, byte[] request) {}

  private final Rpc rpc;
  private final Membership membership;
  private final Map<String, BiFunction<Peer, byte[], CompletableFuture<byte[]>>> handlers =
      new ConcurrentHashMap<>();
  private final Set<Peer> cutOff = ConcurrentHashMap.newKeySet();
  private final Set<Peer> pinged = ConcurrentHashMap.newKeySet();

  /** Registers its handlers. */
  public Detours(Rpc rpc, Membership membership) {
    this.rpc = rpc;
    this.membership = membership;
    rpc.handle(PING, (_, _) -> completedFuture(null));
    rpc.handle(
        DELIVER,
        (_, sent) ->
            requireNonNull(handlers.get(sent.method())).apply(sent.from(), sent.request()));
  }

  /** For a node that can be the leader. */
  public static void forwardOn(Rpc rpc) {
    rpc.handle(FORWARD, (_, sent) -> rpc.call(sent.to(), DELIVER, sent));
  }

  public Peer self() {
    return rpc.self();
  }

  public <Q, R> void handle(
      Method<Q, R> method, BiFunction<Peer, Q, CompletableFuture<R>> handler) {
    rpc.handle(method, handler);
    handlers.put(
        method.name(),
        (from, request) ->
            handler.apply(from, Json.read(request, method.request())).thenApply(Json::write));
  }

  public <Q, R> CompletableFuture<R> call(Peer to, Method<Q, R> method, Q request) {
    if (cutOff.contains(to) && leader() instanceof Peer leader) {
      pingIfIdle(to);
      return detour(leader, to, method, request);
    }
    return rpc.call(to, method, request)
        .exceptionallyCompose(
            failure ->
                isMember(to) && leader() instanceof Peer leader
                    ? detour(leader, to, method, request)
                    : failedFuture(failure));
  }

  private <Q, R> CompletableFuture<R> detour(Peer leader, Peer to, Method<Q, R> method, Q request) {
    cutOff.add(to);
    return rpc.call(leader, FORWARD, new Envelope(self(), to, method.name(), Json.write(request)))
        .thenApply(response -> Json.read(response, method.response()))
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                cutOff.remove(to);
              }
            });
  }

  private void pingIfIdle(Peer peer) {
    if (pinged.add(peer)) {
      rpc.call(peer, PING, "")
          .thenRun(() -> cutOff.remove(peer))
          .whenComplete((_, _) -> pinged.remove(peer));
    }
  }

  private boolean isMember(Peer peer) {
    return membership.members().stream().anyMatch(member -> member.peer().equals(peer));
  }

  private @Nullable Peer leader() {
    return membership.leader().flatMap(membership::member).map(Member::peer).orElse(null);
  }
}
