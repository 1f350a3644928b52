package dev.lanternfish.server;

import dev.lanternfish.catalog.Bootstrap;
import dev.lanternfish.engine.coordination.Periodic;
import dev.lanternfish.net.RpcServer;
import dev.lanternfish.pgwire.ServerTls;
import dev.lanternfish.store.catalog.Catalog;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Metrics;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps a running node's certificate and cluster secrets the same as their files. */
final class Rotation implements AutoCloseable {
  private static final Duration POLL = Duration.ofMillis(500);

  private final Secrets secrets;
  private final List<Periodic> tasks = new ArrayList<>();
  private volatile List<String> passwordsInForce = List.of();

  Rotation(Secrets secrets) {
    this.secrets = secrets;
  }

  /** The certificate for each new connection. Without files, the node signs its own. */
  Supplier<ServerTls> certificate(NodeConfig.@Nullable Certificate files) throws IOException {
    Reloaded<ServerTls> tls =
        files == null
            ? new Reloaded<>(List.of(), _ -> ServerTls.selfSigned())
            : new Reloaded<>(
                List.of(files.chain(), files.key()),
                pem -> ServerTls.fromPem(pem.getFirst(), pem.getLast(), Instant.now()));
    Gauge.builder(
            "lanternfish.certificate.expiry.timestamp.seconds",
            () -> tls.get().expiresAt().getEpochSecond())
        .register(Metrics.globalRegistry);
    watch("certificate", tls, () -> {});
    return tls;
  }

  void keepSecretsOf(RpcServer rpc) {
    Reloaded<List<String>> current = secrets.clusterSecrets();
    Gauge.builder("lanternfish.cluster.secrets", () -> current.get().size())
        .register(Metrics.globalRegistry);
    watch("secret", current, () -> rpc.useSecrets(current.get()));
  }

  /** From now on, no password works that was derived from a withdrawn secret. */
  void keepAdminPasswordIn(Catalog catalog) {
    retirePassword(catalog);
    tasks.add(new Periodic("retire-admin-password", POLL, () -> retirePassword(catalog)));
  }

  private void retirePassword(Catalog catalog) {
    List<String> derived = secrets.derivedPasswords();
    if (!derived.equals(passwordsInForce)) {
      Bootstrap.retireDerivedPassword(catalog, derived, secrets.adminPassword());
      passwordsInForce = derived;
    }
  }

  private void watch(String name, Reloaded<?> value, Runnable onChange) {
    Gauge.builder("lanternfish.reload.failing", () -> value.isFailing() ? 1 : 0)
        .tag("file", name)
        .register(Metrics.globalRegistry);
    tasks.add(
        new Periodic(
            "reload-" + name,
            POLL,
            () -> {
              if (value.poll()) {
                onChange.run();
              }
            }));
  }

  @Override
  public void close() {
    tasks.forEach(Periodic::close);
  }
}
