package dev.lanternfish.engine.coordination;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lanternfish.cluster.Member;
import dev.lanternfish.cluster.Membership;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.net.Method;
import dev.lanternfish.net.Peer;
import dev.lanternfish.net.PeerLostException;
import dev.lanternfish.net.Rpc;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks questions of all the cluster's coordinators, this one included. */
public final class Coordinators {
  /** How long an answer is awaited, so that a frozen coordinator delays the others little. */
  public static final Duration TIMEOUT = Duration.ofSeconds(3);

  /** For an answer that a statement cannot do without. A frozen coordinator is dropped sooner. */
  public static final Duration PATIENCE = Duration.ofSeconds(10);

  private static final Logger LOG = LoggerFactory.getLogger(Coordinators.class);

  private static final Duration RETRY_PAUSE = Duration.ofMillis(200);

  private final Rpc rpc;
  private final Membership membership;
  private final Map<Method<?, ?>, Function<Object, Object>> handlers = new ConcurrentHashMap<>();

  public Coordinators(Rpc rpc, Membership membership) {
    this.rpc = rpc;
    this.membership = membership;
  }

  public Peer self() {
    return rpc.self();
  }

  public boolean isLeader() {
    return membership.leader().filter(self().name()::equals).isPresent();
  }

  public Optional<Peer> leader() {
    return membership.leader().flatMap(membership::member).map(Member::peer);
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
        "coordinator \"%s\" is cut off from the cluster's leader: use another one, or try again"
            .formatted(self().name()));
  }

  /** Whether the other nodes take this one for lost. */
  public boolean isCutOff() {
    return membership.isCutOff();
  }

  /** Why no model call is sent, if the store is the reason. */
  public Optional<SqlException> callsStopped() {
    return membership.leaderCannotWrite()
        ? Optional.of(
            new SqlException(
                SqlState.IO_ERROR,
                "no model can be called, since the store has refused the leader's writes for a minute"))
        : Optional.empty();
  }

  /** The live coordinators. */
  public Set<Peer> peers() {
    Set<Peer> peers = new LinkedHashSet<>(Set.of(self()));
    membership.members().stream()
        .filter(member -> member.role() == Member.Role.COORDINATOR)
        .forEach(member -> peers.add(member.peer()));
    return peers;
  }

  /** Another coordinator that is not stopping. Empty while no leader confirms the members. */
  public Optional<Peer> successor() {
    if (membership.leader().isEmpty()) {
      return Optional.empty();
    }
    return membership.members().stream()
        .filter(
            member ->
                member.role() == Member.Role.COORDINATOR && member.state() == Member.State.ACTIVE)
        .map(Member::peer)
        .filter(peer -> !peer.equals(self()))
        .findFirst();
  }

  public <Q, R> void answer(Method<Q, R> method, Function<Q, R> handler) {
    handlers.put(method, request -> handler.apply(method.request().cast(request)));
    rpc.handleBlocking(method, (_, request) -> handler.apply(request));
  }

  /** For a handler that is quick and takes no lock. It waits behind no session for a core. */
  <Q, R> void answerAtOnce(Method<Q, R> method, Function<Q, R> handler) {
    rpc.handle(method, (_, request) -> CompletableFuture.completedFuture(handler.apply(request)));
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

  /**
   * Blocks for the answer of every live coordinator, and fails if one gives none. A part of the
   * answers would pass for all of them.
   */
  public <Q, R> List<R> askEvery(Method<Q, R> method, Q request) {
    return askUntil(method, request, _ -> false);
  }

  /** The same, but an answer that decides the matter is returned at once, and alone. */
  public <Q, R> List<R> askUntil(Method<Q, R> method, Q request, Predicate<R> decides) {
    var others =
        peers().stream()
            .filter(peer -> !peer.equals(self()))
            .map(peer -> insist(peer, method, request))
            .toList();
    R own = method.response().cast(requireNonNull(handlers.get(method)).apply(request));
    var outcome = new CompletableFuture<List<R>>();
    Queue<R> answers = new ConcurrentLinkedQueue<>();
    Consumer<R> take =
        answer -> {
          answers.add(answer);
          if (decides.test(answer)) {
            outcome.complete(List.of(answer));
          }
        };
    take.accept(own);
    var _ =
        CompletableFuture.allOf(
                others.stream()
                    .map(other -> other.thenAccept(answer -> answer.ifPresent(take)))
                    .toArray(CompletableFuture<?>[]::new))
            .handle(
                (_, failure) ->
                    failure == null
                        ? outcome.complete(List.copyOf(answers))
                        : outcome.completeExceptionally(failure));
    try {
      return outcome.join();
    } catch (CompletionException e) {
      throw SqlException.from(e);
    }
  }

  /** Empty if the peer turns out to be gone. */
  private <Q, R> CompletableFuture<Optional<R>> insist(Peer peer, Method<Q, R> method, Q request) {
    Stopwatch waited = Stopwatch.createStarted();
    return CompletableFuture.supplyAsync(
        () -> {
          while (peers().contains(peer)) {
            try {
              return Optional.of(call(peer, method, request).join());
            } catch (CompletionException e) {
              SqlException error = SqlException.from(e);
              if (error instanceof PeerLostException lost && lost.hasEnded()) {
                break;
              }
              if (waited.elapsed().compareTo(PATIENCE) >= 0) {
                throw new SqlException(
                    SqlState.CANNOT_CONNECT_NOW,
                    "coordinator \"%s\" does not answer: %s"
                        .formatted(peer.name(), error.getMessage()),
                    error);
              }
              Uninterruptibles.sleepUninterruptibly(RETRY_PAUSE);
            }
          }
          return Optional.<R>empty();
        },
        Thread::startVirtualThread);
  }

  /** Blocks for the answers of those that answer in time. */
  public <Q, R> List<R> askAll(Method<Q, R> method, Q request) {
    var answers = peers().stream().map(peer -> ask(peer, method, request)).toList();
    return answers.stream().flatMap(answer -> answer.join().stream()).toList();
  }
}
