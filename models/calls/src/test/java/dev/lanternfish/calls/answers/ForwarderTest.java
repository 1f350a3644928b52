package dev.lanternfish.calls.answers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.calls.FakeControlPlane;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.cluster.Member;
import dev.lanternfish.net.RpcServer;
import dev.lanternfish.net.Transport;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ForwarderTest {
  private final FakeControlPlane control = new FakeControlPlane();

  @Test
  void anAnswerBoughtElsewhereReachesItsOwnersDisk(@TempDir Path directory) throws Exception {
    try (Transport transport = new Transport("test", 1);
        RpcServer owner = start(transport, "owner");
        RpcServer other = start(transport, "other");
        LocalAnswers ownersDisk = LocalAnswers.open(directory.resolve("a"), 4 << 20, 1 << 20);
        LocalAnswers othersDisk = LocalAnswers.open(directory.resolve("b"), 4 << 20, 1 << 20)) {
      control.join(worker(owner));
      forwarder(owner, ownersDisk);
      Entry entry =
          new Entry(
              new Shelf(7, "main"), new CallKey(1, 2, 3, 4), new Stored(5, 6, 7, new byte[] {8}));

      forwarder(other, othersDisk).forward(List.of(entry));

      await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(
              () ->
                  assertThat(ownersDisk.get(entry.shelf(), List.of(entry.key())))
                      .usingRecursiveComparison()
                      .isEqualTo(List.of(entry.stored())));
    }
  }

  private Forwarder forwarder(RpcServer node, LocalAnswers disk) {
    return new Forwarder(node, control.seenBy(worker(node)).membership(), disk);
  }

  private static RpcServer start(Transport transport, String name) {
    return RpcServer.start(
        transport, new RpcServer.Config(name, "127.0.0.1", null, 0, "a secret for tests"));
  }

  private static Member worker(RpcServer node) {
    return new Member(node.self(), Member.Role.WORKER, Member.State.ACTIVE, 0, 0);
  }
}
