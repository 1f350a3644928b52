package dev.lanternfish.scheduler.statement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lanternfish.cluster.Member;
import dev.lanternfish.fakecluster.FakeCluster;
import dev.lanternfish.net.Peer;
import java.util.HashMap;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SeniorityTest {
  @Test
  void aStatementKeepsToItsWorkersWhileOthersJoinAndRestart() {
    FakeCluster cluster = new FakeCluster();
    IntStream.range(0, 20).forEach(i -> cluster.join(worker(i, 0)));
    Workers workers = new Workers(cluster.seenBy(worker(0, 0)).membership(), new HashMap<>());
    List<Peer> first = workers.bySeniority();

    IntStream.range(20, 80).forEach(i -> cluster.join(worker(i, 0)));
    cluster.leave(worker(3, 0));
    cluster.join(worker(3, 1));

    assertThat(workers.bySeniority())
        .hasSize(80)
        .startsWith(
            first.stream().filter(each -> !each.equals(worker(3, 0).peer())).toArray(Peer[]::new));
  }

  private static Member worker(int number, long incarnation) {
    Peer peer = new Peer("worker-" + number, incarnation, "host", number);
    return new Member(peer, Member.Role.WORKER, Member.State.ACTIVE, 0, 0);
  }
}
