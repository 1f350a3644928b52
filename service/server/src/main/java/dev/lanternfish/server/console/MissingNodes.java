package dev.lanternfish.server.console;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Sets;
import dev.lanternfish.cluster.Member;
import dev.lanternfish.cluster.Membership;
import dev.lanternfish.cluster.leader.LedgerLog.LastWrite;
import dev.lanternfish.net.Peer;
import dev.lanternfish.net.Rpc;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The nodes that left in the last day, except those that stopped in order and are back. */
final class MissingNodes {
  private static final Duration KEPT = Duration.ofDays(1);

  /**
   * @param state "stopped" for a worker that drained first, and otherwise "lost"
   * @param sinceIsKnown false if it never answered this process, which knew it only from the store
   * @param lastSeenEpochMillis if so, when a leader that is also gone last counted it as a member
   * @param backEpochMillis null while it is away
   */
  record Missing(
      String name,
      String state,
      long sinceEpochMillis,
      boolean sinceIsKnown,
      @Nullable Long lastSeenEpochMillis,
      @Nullable Long backEpochMillis) {
    @Nullable Missing onceBack() {
      return state.equals("lost")
          ? new Missing(
              name,
              state,
              sinceEpochMillis,
              sinceIsKnown,
              lastSeenEpochMillis,
              requireNonNullElse(backEpochMillis, System.currentTimeMillis()))
          : null;
    }
  }

  private final Map<String, Missing> byName = new TreeMap<>();
  private List<Member> before = List.of();
  private boolean lastLeaderAnswered;

  private final Set<Peer> heard = ConcurrentHashMap.newKeySet();
  private final Function<Peer, CompletableFuture<?>> ping;

  private final CompletableFuture<Optional<LastWrite>> beforeStart;

  /**
   * @param beforeStart the last ledger that was written before this process joined
   */
  MissingNodes(
      Function<Peer, CompletableFuture<?>> ping,
      CompletableFuture<Optional<LastWrite>> beforeStart) {
    this.beforeStart = beforeStart.exceptionally(_ -> Optional.empty());
    this.ping = ping;
  }

  static MissingNodes watching(
      Membership membership, Rpc rpc, CompletableFuture<Optional<LastWrite>> beforeStart) {
    var nodes = new MissingNodes(peer -> rpc.call(peer, GatewayCounters.PING, true), beforeStart);
    membership.onChange(nodes::compare);
    nodes.compare(membership);
    return nodes;
  }

  synchronized List<Missing> list() {
    return byName.values().stream().filter(MissingNodes::isRecent).toList();
  }

  private synchronized void compare(Membership membership) {
    compare(membership.members());
  }

  synchronized void compare(List<Member> now) {
    Set<Peer> present = now.stream().map(Member::peer).collect(Collectors.toSet());
    Optional<LastWrite> lastWrite = beforeStart.getNow(Optional.empty());
    lastLeaderAnswered |= lastWrite.map(LastWrite::leader).filter(heard::contains).isPresent();
    // A write tells when the outage began only if its leader has not been heard of since.
    Long lastSeen =
        lastWrite
            .filter(_ -> !lastLeaderAnswered)
            .map(write -> write.time().toEpochMilli())
            .orElse(null);
    for (Member member : before) {
      if (!present.contains(member.peer())) {
        String state = member.state() == Member.State.DRAINING ? "stopped" : "lost";
        byName.put(
            member.name(),
            new Missing(
                member.name(),
                state,
                System.currentTimeMillis(),
                heard.remove(member.peer()),
                lastSeen,
                null));
      }
    }
    before = now;
    heard.retainAll(present);
    for (Peer peer : Sets.difference(present, heard).immutableCopy()) {
      var _ = ping.apply(peer).thenRun(() -> heard.add(peer));
    }
    now.forEach(member -> byName.computeIfPresent(member.name(), (_, gone) -> gone.onceBack()));
    byName.values().removeIf(missing -> !isRecent(missing));
  }

  private static boolean isRecent(Missing missing) {
    return System.currentTimeMillis() - missing.sinceEpochMillis() < KEPT.toMillis();
  }
}
