package dev.lanternfish.cluster.lease;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.cluster.NodeLoad;
import dev.lanternfish.cluster.protocol.Environment;
import dev.lanternfish.cluster.protocol.Message;
import dev.lanternfish.cluster.protocol.Message.StatementsAnswer;
import dev.lanternfish.cluster.protocol.Message.StatementsQuery;
import dev.lanternfish.net.Peer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class GrantorTest implements Environment {
  private final Grantor grantor = new Grantor(this);
  private final List<Message> sent = new ArrayList<>();
  private long now;

  @Test
  void nothingIsRenewedJustAfterAStall() {
    grantor.grant("q1", null);
    assertThat(withheldAt(0)).isEmpty();
    assertThat(withheldAt(900)).isEmpty();
    assertThat(withheldAt(3900)).containsExactly("q1");
    assertThat(withheldAt(4300)).containsExactly("q1");
    assertThat(withheldAt(4400)).isEmpty();
  }

  @Test
  void aHolderHearsOfOneEndAtOnceAndOfTheRestAtTheNextTick() {
    var grants = Stream.of("q1", "q2", "q3").map(id -> grantor.grant(id, null)).toList();
    grantor.onQuery(
        new Peer("worker", 1, "127.0.0.1", 0),
        new StatementsQuery(now, 0, List.of("q1", "q2", "q3")));
    sent.clear();

    grants.forEach(grant -> grant.close());
    assertThat(sent).hasSize(1);
    grantor.tick();
    assertThat(sent).hasSize(2);
    grantor.tick();
    assertThat(sent).hasSize(2).containsOnly(new Message.StatementEnded());
  }

  private List<String> withheldAt(long millis) {
    now = MILLISECONDS.toNanos(millis);
    grantor.onQuery(
        new Peer("worker", 1, "127.0.0.1", 0), new StatementsQuery(now, 0, List.of("q1")));
    return ((StatementsAnswer) sent.getLast()).withheld();
  }

  @Override
  public long now() {
    return now;
  }

  @Override
  public long cpuNanos(Thread thread) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void execute(Runnable task) {
    task.run();
  }

  @Override
  public void send(Peer to, Message message) {
    sent.add(message);
  }

  @Override
  public <T> CompletableFuture<T> background(Supplier<T> work) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Boolean> writesReach(Peer leader) {
    return CompletableFuture.completedFuture(true);
  }

  @Override
  public CompletableFuture<Boolean> hasEnded(Peer peer) {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean isVacant(Peer peer) {
    return false;
  }

  @Override
  public CompletableFuture<Map<String, NodeLoad>> loads(Peer leader) {
    throw new UnsupportedOperationException();
  }
}
