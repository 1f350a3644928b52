package dev.lanternfish.engine;

import com.google.common.collect.Comparators;
import dev.lanternfish.engine.query.Services;
import dev.lanternfish.engine.session.Sessions;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import java.time.Duration;
import java.util.Comparator;
import java.util.function.Supplier;

/** Ends the sessions and statements that the newest catalog no longer allows. */
final class Revocations {
  static final Duration INTERVAL = Duration.ofSeconds(1);

  private final Services services;
  private final Sessions sessions;

  Revocations(Services services, Sessions sessions) {
    this.services = services;
    this.sessions = sessions;
  }

  /** Goes by the catalog in memory, which {@link CatalogWatch} keeps new. */
  void enforce() {
    enforce(services.catalog().cached());
  }

  void enforce(CatalogSnapshot known) {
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
