package dev.lanternfish.engine.notify;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.io.InputStream;
import java.net.ProxySelector;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Posts JSON to the addresses in environment variables. An address is a secret, so no exception's
 * message, which may repeat it, leaves this class. Redirects are not followed.
 */
public final class Webhooks implements AutoCloseable {
  private final Map<String, String> environment;
  private final ProxySelector proxies;
  private final Duration timeout;

  /** Made at the first use, since most clusters have no notifier. */
  private @Nullable HttpClient http;

  /**
   * @param timeout for the connection and the reply's status together
   */
  public Webhooks(Map<String, String> environment, ProxySelector proxies, Duration timeout) {
    this.environment = environment;
    this.proxies = proxies;
    this.timeout = timeout;
  }

  /** What keeps a variable from being used here, if anything does. */
  public static Optional<String> fault(Map<String, String> environment, String variable) {
    if (!(environment.get(variable) instanceof String address)) {
      return Optional.of("the environment variable " + variable + " is not set on the coordinator");
    }
    try {
      URI url = URI.create(address.strip());
      var _ = HttpRequest.newBuilder(url);
      return url.getRawUserInfo() == null
          ? Optional.empty()
          : Optional.of("the URL in " + variable + " has a user name, which would not be sent");
    } catch (IllegalArgumentException e) {
      return Optional.of("the environment variable " + variable + " holds no http or https URL");
    }
  }

  /** Blocks until the reply's status has come. Returns what went wrong, unless that is a 2xx. */
  Optional<String> post(String variable, byte[] json) {
    return fault(environment, variable)
        .or(() -> post(URI.create(environment.getOrDefault(variable, "").strip()), json));
  }

  private Optional<String> post(URI url, byte[] json) {
    try {
      HttpRequest request =
          HttpRequest.newBuilder(url)
              .timeout(timeout)
              .header("Content-Type", "application/json")
              .POST(HttpRequest.BodyPublishers.ofByteArray(json))
              .build();
      HttpResponse<InputStream> reply =
          client().send(request, HttpResponse.BodyHandlers.ofInputStream());
      // The body may never end, and says nothing that counts.
      reply.body().close();
      return reply.statusCode() / 100 == 2
          ? Optional.empty()
          : Optional.of("the receiver answered HTTP " + reply.statusCode());
    } catch (HttpTimeoutException e) {
      return Optional.of("the receiver did not answer within " + timeout.toSeconds() + " s");
    } catch (IOException | RuntimeException e) {
      return Optional.of(
          Throwables.getCausalChain(e).stream().anyMatch(SSLException.class::isInstance)
              ? "TLS with the receiver failed: check its certificate"
              : "the connection to the receiver failed");
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return Optional.of("the coordinator is stopping");
    }
  }

  private synchronized HttpClient client() {
    if (http == null) {
      http =
          HttpClient.newBuilder()
              .version(HttpClient.Version.HTTP_1_1)
              .proxy(proxies)
              .executor(Thread::startVirtualThread)
              .build();
    }
    return http;
  }

  @Override
  public synchronized void close() {
    if (http != null) {
      http.shutdownNow();
    }
  }
}
