package dev.lanternfish.gateway.http;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.SocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Map;

/** Makes the JDK's HTTP client follow HTTPS_PROXY and NO_PROXY, as calls do. */
public final class EnvironmentProxies extends ProxySelector {
  private final Map<String, String> environment;

  public EnvironmentProxies(Map<String, String> environment) {
    this.environment = environment;
  }

  /**
   * @throws IllegalArgumentException if HTTPS_PROXY is no http URL
   */
  @Override
  public List<Proxy> select(URI url) {
    int port = url.getPort() < 0 ? 443 : url.getPort();
    return url.getScheme().equalsIgnoreCase("https")
            && ForwardProxy.to(Connector.host(url), port, environment) instanceof ForwardProxy proxy
        ? List.of(new Proxy(Proxy.Type.HTTP, new InetSocketAddress(proxy.host, proxy.port)))
        : List.of(Proxy.NO_PROXY);
  }

  @Override
  public void connectFailed(URI url, SocketAddress proxy, IOException failure) {}
}
