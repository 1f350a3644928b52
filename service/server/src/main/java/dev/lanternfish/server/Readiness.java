package dev.lanternfish.server;

import dev.lanternfish.cluster.Membership;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.engine.coordination.Periodic;
import dev.lanternfish.pgwire.ServerTls;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Metrics;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Why a node that has started cannot serve. Asking never waits, since the store is probed apart.
 */
final class Readiness implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Readiness.class);
  private static final Duration PROBE_PAUSE = Duration.ofSeconds(3);
  private static final Duration LONGEST_SILENCE = Duration.ofSeconds(15);

  private final Membership membership;
  private final @Nullable Supplier<ServerTls> tls;
  private final Timer probes = Metrics.timer("lanternfish.store.probe");
  private final Periodic probing;
  private volatile long answeredNanos = System.nanoTime();
  private volatile boolean refused;

  Readiness(Membership membership, Runnable readStore, @Nullable Supplier<ServerTls> tls) {
    this.membership = membership;
    this.tls = tls;
    probing = new Periodic("probe-store", PROBE_PAUSE, () -> probe(readStore));
    Gauge.builder("lanternfish.store.up", () -> readsStore() ? 1 : 0)
        .register(Metrics.globalRegistry);
  }

  /** In words that anyone may read. */
  Optional<String> obstacle() {
    if (!readsStore()) {
      return Optional.of("it cannot read the store");
    }
    if (membership.isCutOff() || membership.member(membership.self().name()).isEmpty()) {
      return Optional.of("it is cut off from the cluster's leader");
    }
    if (tls != null && Instant.now().isAfter(tls.get().expiresAt())) {
      return Optional.of("its certificate has expired");
    }
    return Optional.empty();
  }

  private boolean readsStore() {
    return !refused && System.nanoTime() - answeredNanos < LONGEST_SILENCE.toNanos();
  }

  private void probe(Runnable readStore) {
    try {
      probes.record(readStore);
      answeredNanos = System.nanoTime();
      refused = false;
    } catch (SqlException e) {
      if (!refused) {
        LOG.warn("Not ready, since the store cannot be read: {}", e.getMessage());
      }
      refused = true;
    }
  }

  @Override
  public void close() {
    probing.close();
  }
}
