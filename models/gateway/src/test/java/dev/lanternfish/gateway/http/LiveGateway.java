package dev.lanternfish.gateway.http;

import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.core.model.Quota;
import dev.lanternfish.fakemodel.FakeModel;
import dev.lanternfish.net.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.awaitility.Awaitility;
import org.jspecify.annotations.Nullable;

/** The fake model service, with real credentials and connections to it. */
public final class LiveGateway implements AutoCloseable {
  public final FakeModel service = FakeModel.start(Map.of("median", "1ms", "tail_share", 0));
  public final Gateway gateway;
  private final Transport transport = new Transport("test", 1);
  private final Credentials credentials;
  private final GatewayClient client;

  /** It logs in with the variable CLIENT if there is one, and else with KEY. */
  public LiveGateway(Gateway.Api api, Map<String, String> environment) {
    boolean oauth = environment.containsKey("CLIENT");
    Duration timeout = Duration.ofSeconds(30);
    gateway =
        new Gateway(
            "main",
            service.url(),
            new Quota(0, 0, 0, 0),
            oauth ? null : "KEY",
            timeout,
            Gateway.Http.AUTO,
            null,
            List.of(),
            null,
            0,
            api,
            oauth
                ? new Gateway.OAuth(service.url().resolve("/oauth/token"), "CLIENT", "a/.default b")
                : null,
            Gateway.Batching.DEFAULT);
    credentials = new Credentials(transport, gateway, environment, () -> {});
    client = onLoop(() -> new GatewayClient(transport, gateway, environment, timeout, () -> {}));
  }

  public Reply send(Post post) {
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    Awaitility.await()
        .pollInterval(Duration.ofMillis(2))
        .until(() -> onLoop(() -> trySend(post, reply)));
    return reply.orTimeout(30, TimeUnit.SECONDS).join();
  }

  /** Null while there is a token, or no try for one has failed. */
  GatewayClient.@Nullable Trouble trouble() {
    return onLoop(
        () -> credentials.target(System.nanoTime()) == null ? credentials.trouble() : null);
  }

  private boolean trySend(Post post, CompletableFuture<Reply> result) {
    if (!(credentials.target(System.nanoTime()) instanceof Target target) || !client.ready(1)) {
      return false;
    }
    client.send(
        target,
        post,
        new Exchange.Listener() {
          @Override
          public void arrived() {}

          @Override
          public void replied(Reply reply) {
            result.complete(reply);
          }

          @Override
          public void failed(String cause) {
            result.completeExceptionally(new AssertionError(cause));
          }

          @Override
          public void turnedAway() {
            failed("turned away");
          }
        });
    client.flush(() -> true);
    return true;
  }

  private <T> T onLoop(Supplier<T> work) {
    return CompletableFuture.supplyAsync(work, transport.group()).join();
  }

  @Override
  public void close() {
    transport.close();
    service.close();
  }
}
