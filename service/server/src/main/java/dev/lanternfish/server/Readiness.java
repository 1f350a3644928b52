package dev.lanternfish.server;

import com.google.common.collect.Comparators;
import dev.lanternfish.cluster.Member;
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

  /** The store's gate forgets the best delay after two minutes. */
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(90);

  private static final Duration LONGEST_SILENCE = Duration.ofSeconds(12);

  private final Membership membership;
  private final @Nullable Supplier<ServerTls> tls;
  private final Timer probes = Metrics.timer("lanternfish.store.probe");
  private final Periodic probing;
  private long probedNanos = System.nanoTime() - LONGEST_PAUSE.toNanos();

  /** When the probe began that is under way, or null. */
  private volatile @Nullable Long askedNanos;

  private volatile boolean refused;

  /**
   * @param silence for how long the node's other requests have waited for the store
   */
  Readiness(
      Membership membership,
      Runnable readStore,
      Supplier<Duration> silence,
      @Nullable Supplier<ServerTls> tls) {
    this.membership = membership;
    this.tls = tls;
    probing =
        new Periodic(
            "probe-store",
            PROBE_PAUSE,
            () -> {
              if (isProbeDue(silence.get())) {
                probe(readStore);
              }
            });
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
    return !refused
        && !(askedNanos instanceof Long asked
            && System.nanoTime() - asked >= LONGEST_SILENCE.toNanos());
  }

  /**
   * All workers together probe about once a second, unless they have cause for doubt. Clients
   * choose a coordinator by its readiness, so that never waits.
   */
  private boolean isProbeDue(Duration silence) {
    Duration pause =
        Comparators.min(Duration.ofSeconds(membership.activeWorkers().size()), LONGEST_PAUSE);
    return refused
        || silence.compareTo(PROBE_PAUSE) >= 0
        || membership.self().role() == Member.Role.COORDINATOR
        || System.nanoTime() - probedNanos >= pause.toNanos();
  }

  private void probe(Runnable readStore) {
    askedNanos = System.nanoTime();
    try {
      probes.record(readStore);
      refused = false;
    } catch (SqlException e) {
      if (!refused) {
        LOG.warn("Not ready, since the store cannot be read: {}", e.getMessage());
      }
      refused = true;
    } finally {
      probedNanos = System.nanoTime();
      askedNanos = null;
    }
  }

  @Override
  public void close() {
    probing.close();
  }
}
