package dev.lanternfish.gateway.http;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.net.Transport;
import io.netty.channel.EventLoop;
import java.net.ConnectException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;

/** A gateway's {@link Credentials} for threads that may wait, so that they share one token. */
public final class BlockingCredentials implements AutoCloseable {
  private static final Duration LOGIN_PATIENCE = Duration.ofSeconds(15);

  private final EventLoop loop;
  private final Gateway gateway;
  private final Supplier<Credentials> fresh;
  private final AtomicReference<CountDownLatch> news = new AtomicReference<>(new CountDownLatch(1));

  /** Only the loop touches it. */
  private Credentials credentials;

  /**
   * @param transport has one thread
   */
  public BlockingCredentials(
      Transport transport, Gateway gateway, Map<String, String> environment) {
    this.gateway = gateway;
    loop = transport.group().next();
    fresh =
        () ->
            new Credentials(
                transport,
                gateway,
                environment,
                () -> news.getAndSet(new CountDownLatch(1)).countDown());
    credentials = fresh.get();
  }

  /**
   * @throws SqlException if waiting longer would not help
   */
  Target awaitTarget() throws ConnectException {
    for (var waited = Stopwatch.createStarted(); waited.elapsed().compareTo(LOGIN_PATIENCE) < 0; ) {
      CountDownLatch next = requireNonNull(news.get());
      if (onLoop(this::target).orElse(null) instanceof Target target) {
        return target;
      }
      var _ = Uninterruptibles.awaitUninterruptibly(next, LOGIN_PATIENCE);
    }
    throw new ConnectException("no access token was issued");
  }

  /**
   * Takes the status of a reply.
   *
   * @throws ConnectException if the request was refused for a token or key that another will
   *     replace
   */
  void replied(Target used, int status) throws ConnectException {
    loop.execute(() -> used.onStatus.drew(status));
    if (status == 401 && gateway.oauth() != null && onLoop(this::target).orElse(null) != used) {
      throw new ConnectException("its access token was revoked");
    }
    if (KeyFile.mayRefuseKey(status)
        && gateway.apiKeyFile() != null
        && onLoop(() -> credentials.hasOtherKeyThan(used))) {
      throw new ConnectException("its key was replaced");
    }
  }

  private Optional<Target> target() {
    Target target = credentials.target(System.nanoTime());
    if (credentials.trouble() instanceof GatewayClient.Trouble trouble && trouble.lasting()) {
      // The next caller may come hours later, and must not be told of this refusal.
      credentials.close();
      credentials = fresh.get();
      throw new SqlException(SqlState.EXTERNAL_ROUTINE_INVOCATION_EXCEPTION, trouble.cause());
    }
    return Optional.ofNullable(target);
  }

  private <T> T onLoop(Supplier<T> work) {
    try {
      return CompletableFuture.supplyAsync(work, loop).join();
    } catch (CompletionException e) {
      throw SqlException.from(e);
    }
  }

  @Override
  public void close() {
    loop.execute(() -> credentials.close());
  }
}
