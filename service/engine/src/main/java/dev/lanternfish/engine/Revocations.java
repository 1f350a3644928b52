package dev.lanternfish.engine;

import com.google.common.collect.Comparators;
import dev.lanternfish.engine.coordination.Coordinators;
import dev.lanternfish.engine.query.Services;
import dev.lanternfish.engine.session.Sessions;
import dev.lanternfish.net.Method;
import dev.lanternfish.net.Peer;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import java.time.Duration;
import java.util.Comparator;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Ends the sessions and statements that the newest catalog no longer allows. A coordinator that
 * cannot read the store asks the others, since they may still be committing.
 */
final class Revocations {
  static final Duration INTERVAL = Duration.ofSeconds(1);

  /** Takes the asker's version, and answers with nothing unless there is a newer one. */
  private static final Method<Long, CatalogSnapshot.Difference[]> NEWER =
      new Method<>(
          "catalog.newer", Long.class, CatalogSnapshot.Difference[].class, Coordinators.TIMEOUT);

  private final Services services;
  private final Sessions sessions;

  Revocations(Services services, Sessions sessions) {
    this.services = services;
    this.sessions = sessions;
    services
        .coordinators()
        .answer(
            NEWER,
            version ->
                Stream.of(services.catalog().cached())
                    .filter(own -> own.version() > version)
                    .map(own -> own.since(version))
                    .toArray(CatalogSnapshot.Difference[]::new));
  }

  void enforce() {
    enforce(services.catalog().snapshot());
  }

  /** Does not block. */
  void enforceWithoutStore() {
    if (services.catalog().silence().compareTo(INTERVAL) < 0) {
      return;
    }
    CatalogSnapshot own = services.catalog().cached();
    for (Peer peer : services.coordinators().peers()) {
      var _ =
          services
              .coordinators()
              .call(peer, NEWER, own.version())
              .thenAcceptAsync(
                  newer -> Stream.of(newer).map(own::with).forEach(this::enforce),
                  Thread::startVirtualThread);
    }
  }

  private void enforce(CatalogSnapshot known) {
    // A session or a statement may have been allowed by a later catalog meanwhile.
    Supplier<CatalogSnapshot> newest =
        () ->
            Comparators.max(
                known,
                services.catalog().cached(),
                Comparator.comparingLong(CatalogSnapshot::version));
    sessions.endRevoked(newest);
    services.tracker().cancelRevoked(newest);
  }
}
