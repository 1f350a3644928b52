package dev.lanternfish.calls.send;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.cluster.Permits;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.model.Gateway;
import dev.lanternfish.gateway.http.Credentials;
import dev.lanternfish.gateway.http.Exchange;
import dev.lanternfish.gateway.http.GatewayClient;
import dev.lanternfish.gateway.http.Post;
import dev.lanternfish.gateway.http.Target;
import dev.lanternfish.net.Transport;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Sends over HTTP, with this node's credentials. */
public final class HttpTransmitter implements Transmitter {
  private static final ThreadLocal<WriteFuse> FUSE =
      ThreadLocal.withInitial(() -> new WriteFuse(Permits.WRITE_TIMEOUT));

  private final Credentials credentials;
  private final GatewayClient client;
  private @Nullable Target target;
  private GatewayClient.@Nullable Trouble noCredentials;

  public HttpTransmitter(
      Transport transport, Gateway gateway, Map<String, String> environment, Runnable onReady) {
    credentials = new Credentials(transport, gateway, environment, onReady);
    client = new GatewayClient(transport, gateway, Permits.DELIVERY_TIMEOUT, onReady);
  }

  @Override
  public boolean ready(int waiting, boolean alone) {
    try {
      target = credentials.target(System.nanoTime());
      noCredentials = null;
    } catch (SqlException e) {
      noCredentials = new GatewayClient.Trouble(String.valueOf(e.getMessage()), true);
      return false;
    }
    return target != null && (alone ? client.readyAlone() : client.ready(waiting));
  }

  @Override
  public Runnable send(Post post, boolean alone, Exchange.Listener listener) {
    Target to = requireNonNull(target);
    return (alone ? client.sendAlone(to, post, listener) : client.send(to, post, listener))::abort;
  }

  @Override
  public boolean abortsFreeSlots() {
    return client.abortsFreeSlots();
  }

  @Override
  public void write(BooleanSupplier allowed) {
    FUSE.get().guard(client::write, allowed);
  }

  @Override
  public void flush(BooleanSupplier allowed) {
    FUSE.get().guard(client::flush, allowed);
  }

  @Override
  public GatewayClient.@Nullable Trouble trouble() {
    if (noCredentials != null) {
      return noCredentials;
    }
    return credentials.trouble() instanceof GatewayClient.Trouble noToken
        ? noToken
        : client.trouble();
  }

  @Override
  public void close() {
    credentials.close();
    client.close();
  }
}
