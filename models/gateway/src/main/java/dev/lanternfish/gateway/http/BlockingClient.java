package dev.lanternfish.gateway.http;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lanternfish.core.model.Gateway;
import io.netty.handler.ssl.JdkSslContext;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.ProxySelector;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;

/**
 * Sends a gateway the few, large requests that its quota does not count. It has the credentials,
 * authorities and proxy that calls have.
 */
public final class BlockingClient implements AutoCloseable {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);

  private final BlockingCredentials credentials;
  private final HttpClient http;

  public BlockingClient(Gateway gateway, BlockingCredentials credentials) throws IOException {
    HttpClient.Builder client =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(CONNECT_TIMEOUT)
            .executor(Thread::startVirtualThread);
    URI url = gateway.url();
    if (url.getScheme().equalsIgnoreCase("https")) {
      try {
        client.sslContext(((JdkSslContext) Authorities.of(gateway)).context());
        int port = url.getPort() < 0 ? 443 : url.getPort();
        if (ForwardProxy.to(Connector.host(url), port, System.getenv())
            instanceof ForwardProxy proxy) {
          client.proxy(ProxySelector.of(new InetSocketAddress(proxy.host, proxy.port)));
        }
      } catch (Connector.Unusable | IllegalArgumentException e) {
        throw new IOException(e.getMessage(), e);
      }
    }
    http = client.build();
    this.credentials = credentials;
  }

  /**
   * @param operation the path below the gateway's URL, with any query
   * @param timeout for the whole exchange
   * @throws ConnectException if the request had no effect, and is worth another try
   */
  public <T> HttpResponse<T> send(
      String operation,
      HttpRequest.Builder request,
      HttpResponse.BodyHandler<T> body,
      Duration timeout)
      throws IOException {
    Target target = credentials.awaitTarget();
    target.headers.forEach((name, value) -> request.header(name.toString(), value.toString()));
    var exchange = http.sendAsync(request.uri(target.uri(operation)).build(), body);
    try {
      HttpResponse<T> response =
          requireNonNull(Uninterruptibles.getUninterruptibly(exchange, timeout));
      credentials.replied(target, response.statusCode());
      return response;
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
    } catch (TimeoutException e) {
      exchange.cancel(true);
      throw new IOException("no reply within " + timeout.toSeconds() + " s", e);
    }
  }

  @Override
  public void close() {
    http.shutdownNow();
  }
}
