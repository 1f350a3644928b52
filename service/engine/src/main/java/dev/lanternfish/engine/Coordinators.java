package dev.lanternfish.engine;

import dev.lanternfish.cluster.Member;
import dev.lanternfish.cluster.Membership;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.net.Method;
import dev.lanternfish.net.Peer;
import dev.lanternfish.net.Rpc;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks questions of all the cluster's coordinators, this one included. */
public final class Coordinators {
  /** How long an answer is awaited, so that a frozen coordinator delays the others little. */
  public static final Duration TIMEOUT = Duration.ofSeconds(3);

  private static final Logger LOG = LoggerFactory.getLogger(Coordinators.class);

  private final Rpc rpc;
  private final Membership membership;

  Coordinators(Rpc rpc, Membership membership) {
    this.rpc = rpc;
    this.membership = membership;
  }

  public Peer self() {
    return rpc.self();
  }

  public boolean isKeeper() {
    return membership.keeper().filter(self().name()::equals).isPresent();
  }

  /** Fails at once, so that the client moves to another coordinator. */
  public void checkNotCutOff() {
    if (isCutOff()) {
      throw cutOff();
    }
  }

  public SqlException cutOff() {
    return new SqlException(
        SqlState.CANNOT_CONNECT_NOW,
        "coordinator \"%s\" is cut off from the cluster's keeper: use another one, or try again"
            .formatted(self().name()));
  }

  /** Whether the other nodes take this one for lost. */
  public boolean isCutOff() {
    return membership.isCutOff();
  }

  /** The live coordinators. */
  public Set<Peer> peers() {
    Set<Peer> peers = new LinkedHashSet<>(Set.of(self()));
    membership.members().stream()
        .filter(member -> member.role() == Member.Role.COORDINATOR)
        .forEach(member -> peers.add(member.peer()));
    return peers;
  }

  public <Q, R> void answer(Method<Q, R> method, Function<Q, R> handler) {
    rpc.handleBlocking(method, (_, request) -> handler.apply(request));
  }

  /** Completes with the answer, or with the reason why there is none. */
  public <Q, R> CompletableFuture<R> call(Peer peer, Method<Q, R> method, Q request) {
    return rpc.call(peer, method, request);
  }

  /** Completes with the answer, or with nothing if there is none in time. */
  public <Q, R> CompletableFuture<Optional<R>> ask(Peer peer, Method<Q, R> method, Q request) {
    return call(peer, method, request)
        .thenApply(Optional::ofNullable)
        .exceptionally(
            failure -> {
              LOG.debug("{} did not answer {}: {}", peer, method.name(), failure.toString());
              return Optional.empty();
            });
  }

  /** Blocks for the answers of those that are alive. */
  public <Q, R> List<R> askAll(Method<Q, R> method, Q request) {
    var answers = peers().stream().map(peer -> ask(peer, method, request)).toList();
    return answers.stream().flatMap(answer -> answer.join().stream()).toList();
  }
}
