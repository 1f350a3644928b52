package dev.lanternfish.server.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.lanternfish.cluster.Member;
import dev.lanternfish.cluster.leader.LedgerLog.LastWrite;
import dev.lanternfish.net.Peer;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class MissingNodesTest {
  private static Member worker(String name, int port) {
    return new Member(
        new Peer(name, port, "127.0.0.1", port), Member.Role.WORKER, Member.State.ACTIVE, 0, 0);
  }

  /** After a crash of all nodes, the first members are those that the store had. */
  @Test
  void aNodeThatNeverAnsweredWentMissingAtAnUnknownTime() {
    Member dead = worker("dead", 1);
    var nodes =
        new MissingNodes(
            peer ->
                peer.equals(dead.peer())
                    ? new CompletableFuture<>()
                    : CompletableFuture.completedFuture(true),
            CompletableFuture.completedFuture(Optional.empty()));
    nodes.compare(List.of(dead, worker("alive", 2)));
    nodes.compare(List.of());
    nodes.compare(List.of(worker("dead", 3)));

    assertThat(nodes.list())
        .extracting(
            MissingNodes.Missing::name,
            MissingNodes.Missing::sinceIsKnown,
            each -> each.backEpochMillis() != null)
        .containsExactly(tuple("alive", true, false), tuple("dead", false, true));
  }

  @Test
  void afterACrashOfAllNodesTheLastLedgerSaysWhenTheyWent() {
    Member leader = worker("leader", 1);
    var write = new LastWrite(leader.peer(), Instant.now().minusSeconds(35));
    var nodes =
        new MissingNodes(
            _ -> new CompletableFuture<>(), CompletableFuture.completedFuture(Optional.of(write)));
    nodes.compare(List.of(leader, worker("early", 2), worker("late", 3)));
    nodes.compare(List.of(leader, worker("late", 3)));
    nodes.compare(List.of(worker("leader", 4)));

    assertThat(nodes.list())
        .hasSize(3)
        .extracting(MissingNodes.Missing::lastSeenEpochMillis)
        .containsOnly(write.time().toEpochMilli());
  }
}
