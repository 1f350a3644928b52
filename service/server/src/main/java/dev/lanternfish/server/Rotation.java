package dev.lanternfish.server;

import dev.lanternfish.catalog.Bootstrap;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.catalog.SecretHistory;
import dev.lanternfish.cluster.Membership;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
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
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps a running node's certificate and cluster secrets the same as their files. */
final class Rotation implements AutoCloseable {
  private static final Duration POLL = Duration.ofMillis(500);

  private final Secrets secrets;
  private final List<Periodic> tasks = new ArrayList<>();
  private final CompletableFuture<SqlException> outdated = new CompletableFuture<>();
  private volatile List<String> recordedMarks = List.of();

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

  /** Fails a coordinator that has missed a change of secret. */
  void requireCurrentSecret(Catalog catalog) {
    if (isRuledOut(catalog, marks(catalog))) {
      throw withdrawn();
    }
  }

  /**
   * Records each change of secret. From now on, no password works that was derived from a withdrawn
   * one.
   */
  void keepSecretsIn(Catalog catalog, Membership membership) {
    record(catalog, membership);
    tasks.add(new Periodic("record-secrets", POLL, () -> record(catalog, membership)));
  }

  /** Completes if this node leads with a withdrawn secret, and so keeps all others out. */
  CompletableFuture<SqlException> outdated() {
    return outdated;
  }

  private void record(Catalog catalog, Membership membership) {
    List<String> marks = marks(catalog);
    if (!marks.equals(recordedMarks)) {
      SecretHistory.record(catalog, marks);
      Bootstrap.retireDerivedPassword(catalog, secrets.derivedPasswords(), secrets.adminPassword());
      recordedMarks = marks;
    } else if (membership.leader().equals(Optional.of(membership.self().name()))
        && isRuledOut(catalog, marks)) {
      outdated.complete(withdrawn());
    }
  }

  /** They name the store, so that a restored one takes any secret. */
  private List<String> marks(Catalog catalog) {
    return secrets.derive("a mark in store " + catalog.identity().id());
  }

  private static boolean isRuledOut(Catalog catalog, List<String> marks) {
    return SecretHistory.in(new CatalogView(catalog.cached())).rulesOut(marks);
  }

  private static SqlException withdrawn() {
    return new SqlException(
        SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
        "this node's cluster secret has been withdrawn: give it the other nodes' secret, or give all nodes a new one");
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
