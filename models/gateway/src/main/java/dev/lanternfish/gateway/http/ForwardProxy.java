package dev.lanternfish.gateway.http;

import com.google.common.base.Splitter;
import io.netty.handler.proxy.HttpProxyHandler;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The proxy that HTTPS_PROXY names. Not a record, so that no toString shows its password. */
final class ForwardProxy {
  final String host;
  final int port;
  private final @Nullable String login;

  private ForwardProxy(URI url) {
    host = Connector.host(url);
    port = url.getPort() < 0 ? 80 : url.getPort();
    login = url.getUserInfo();
  }

  /**
   * Null if the environment names none, or if NO_PROXY lists the host or a domain above it.
   *
   * @throws IllegalArgumentException if it is no http URL
   */
  static @Nullable ForwardProxy to(String host, int port, Map<String, String> environment) {
    String value = variable(environment, "https_proxy");
    if (value.isEmpty()
        || Splitter.onPattern("[,\\s]+")
            .omitEmptyStrings()
            .splitToStream(variable(environment, "no_proxy").toLowerCase(Locale.ROOT))
            .anyMatch(entry -> covers(entry, host.toLowerCase(Locale.ROOT), port))) {
      return null;
    }
    try {
      URI url = new URI(value.contains("://") ? value : "http://" + value);
      if ("http".equalsIgnoreCase(url.getScheme()) && url.getHost() != null) {
        return new ForwardProxy(url);
      }
    } catch (URISyntaxException _) {
      // Its message would quote the password.
    }
    throw new IllegalArgumentException("HTTPS_PROXY is no URL of the form http://host:port");
  }

  HttpProxyHandler tunnel(InetSocketAddress address) {
    if (login == null) {
      return new HttpProxyHandler(address);
    }
    String[] parts = login.split(":", 2);
    return new HttpProxyHandler(address, parts[0], parts.length > 1 ? parts[1] : "");
  }

  private static boolean covers(String entry, String host, int port) {
    String domain = entry.replaceFirst("^\\*?\\.", "").replaceFirst(":" + port + "$", "");
    return entry.equals("*") || host.equals(domain) || host.endsWith("." + domain);
  }

  private static String variable(Map<String, String> environment, String name) {
    return environment
        .getOrDefault(name, environment.getOrDefault(name.toUpperCase(Locale.ROOT), ""))
        .strip();
  }
}
