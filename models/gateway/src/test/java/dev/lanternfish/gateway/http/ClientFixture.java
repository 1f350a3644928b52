package dev.lanternfish.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.fakemodel.FakeModel;
import dev.lanternfish.net.Transport;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;

/** A client with a queue before it, as the call path has, and a fake gateway to aim it at. */
abstract class ClientFixture {
  final FakeModel model = FakeModel.start(Map.of("median", "5ms", "tail_share", 0));
  final Transport transport = new Transport("test", 1);
  final Queue<Call> waiting = new ArrayDeque<>();
  GatewayClient client;
  Target target;
  Duration deliveryTimeout = Duration.ofSeconds(30);
  volatile int maxReplyBytes = 1 << 16;
  volatile boolean mayWrite = true;

  @AfterEach
  void stop() {
    transport.close();
    model.close();
  }

  void connect(URI url, Gateway.Http http, Duration timeout) {
    connect(new Gateway("main", url, new Quota(0, 0, 0, 0), null, timeout, http), Map.of());
  }

  void connect(Gateway gateway, Map<String, String> environment) {
    target = new Credentials(transport, gateway, environment, () -> {}).target(0);
    client =
        onLoop(
            () -> new GatewayClient(transport, gateway, environment, deliveryTimeout, this::pump));
  }

  GatewayClient.Trouble awaitTrouble() {
    return await().until(() -> onLoop(client::trouble), Objects::nonNull);
  }

  <T> T onLoop(Supplier<T> work) {
    return CompletableFuture.supplyAsync(work, transport.group()).join();
  }

  Call call(String text) {
    Call call = new Call(text);
    call.enqueue();
    return call;
  }

  void pump() {
    while (!waiting.isEmpty() && client.ready(waiting.size())) {
      Call call = waiting.remove();
      call.sends.incrementAndGet();
      call.exchange = client.send(target, call.post(), call);
    }
    client.flush(() -> mayWrite);
  }

  final class Call implements Exchange.Listener {
    final String text;
    final AtomicInteger sends = new AtomicInteger();
    final AtomicInteger arrivals = new AtomicInteger();
    final CompletableFuture<String> ending = new CompletableFuture<>();
    Exchange exchange;

    Call(String text) {
      this.text = text;
    }

    Post post() {
      String body =
          "{\"model\":\"m\",\"messages\":[{\"role\":\"user\",\"content\":\"" + text + "\"}]}";
      return new Post("chat/completions", body.getBytes(UTF_8), maxReplyBytes);
    }

    void enqueue() {
      transport
          .group()
          .execute(
              () -> {
                waiting.add(this);
                pump();
              });
    }

    String ending() {
      return ending.orTimeout(30, TimeUnit.SECONDS).join();
    }

    @Override
    public void arrived() {
      arrivals.incrementAndGet();
    }

    @Override
    public void replied(Reply reply) {
      ending.complete(new String(reply.body(), UTF_8));
    }

    @Override
    public void failed(String cause) {
      ending.complete("failed: " + cause);
    }

    @Override
    public void lost(String cause) {
      ending.complete("lost: " + cause);
    }

    @Override
    public void released() {
      ending.complete("released");
    }

    @Override
    public void turnedAway() {
      enqueue();
    }
  }
}
