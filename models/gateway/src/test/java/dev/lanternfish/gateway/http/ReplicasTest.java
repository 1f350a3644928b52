package dev.lanternfish.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.fakemodel.FakeModel;
import java.net.Socket;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Behind a TCP balancer, a connection stays with the replica that it first reached. */
class ReplicasTest extends ClientFixture {
  @ParameterizedTest
  @EnumSource(names = {"HTTP_1_1", "HTTP_2"})
  void aConnectionThatKeepsFailingIsReplaced(Gateway.Http http) throws Exception {
    AtomicInteger turn = new AtomicInteger();
    try (FakeModel broken = FakeModel.start(Map.of("fail_with", "unavailable"));
        RawServer balancer =
            new RawServer(client -> relay(client, turn.getAndIncrement() == 0 ? broken : model))) {
      connect(balancer.url().resolve(model.url().getPath()), http, Duration.ofSeconds(30));
      assertThat(call("first").ending()).contains("error");
      await()
          .atMost(Duration.ofSeconds(20))
          .untilAsserted(() -> assertThat(call("row").ending()).contains("choices"));
    }
  }

  private static void relay(Socket client, FakeModel replica) throws Exception {
    try (Socket server = new Socket(replica.url().getHost(), replica.url().getPort())) {
      Thread.startVirtualThread(
          new FutureTask<>(() -> server.getInputStream().transferTo(client.getOutputStream())));
      client.getInputStream().transferTo(server.getOutputStream());
    }
  }
}
