package dev.lanternfish.engine.coordination;

import dev.lanternfish.net.Method;
import dev.lanternfish.net.Peer;
import dev.lanternfish.net.Rpc;
import dev.lanternfish.store.catalog.Colleagues;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/**
 * The other coordinators, as the catalog sees them. The cluster's leader writes the log, and while
 * it does not answer, the first of the others by name does.
 */
public final class CatalogLinks implements Colleagues {
  /** Only frees what a call holds. The catalog has shorter limits of its own. */
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final Rpc rpc;
  private final Coordinators coordinators;

  public CatalogLinks(Rpc rpc, Coordinators coordinators) {
    this.rpc = rpc;
    this.coordinators = coordinators;
  }

  private record Link(Rpc rpc, Peer peer) implements Colleague {
    @Override
    public <Q, R> CompletableFuture<R> call(Call<Q, R> call, Q request) {
      try {
        return rpc.call(peer, method(call), request);
      } catch (RuntimeException e) {
        return CompletableFuture.failedFuture(e);
      }
    }

    @Override
    public String toString() {
      return peer.toString();
    }
  }

  @Override
  public List<Colleague> others() {
    return coordinators.peers().stream()
        .filter(peer -> !peer.equals(rpc.self()))
        .<Colleague>map(peer -> new Link(rpc, peer))
        .toList();
  }

  @Override
  public List<Colleague> seniors() {
    Optional<Peer> leader = coordinators.leader();
    return coordinators.peers().stream()
        .sorted(
            Comparator.comparing((Peer peer) -> !leader.equals(Optional.of(peer)))
                .thenComparing(Peer::name))
        .takeWhile(peer -> !peer.equals(rpc.self()))
        .<Colleague>map(peer -> new Link(rpc, peer))
        .toList();
  }

  @Override
  public <Q, R> void answer(Call<Q, R> call, BiFunction<Colleague, Q, R> handler) {
    rpc.handleBlocking(
        method(call), (from, request) -> handler.apply(new Link(rpc, from), request));
  }

  private static <Q, R> Method<Q, R> method(Call<Q, R> call) {
    return new Method<>(call.name(), call.request(), call.reply(), TIMEOUT);
  }
}
