package dev.lanternfish.engine.coordination;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.lanternfish.net.Method;
import dev.lanternfish.store.catalog.Catalog;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Guesses, without asking the store, whether the catalog in memory is the newest. The guess misses
 * what a tool has committed in the last second, so it never stands in for a read that must be
 * right.
 */
public final class PeerVersions {
  private static final Method<Boolean, Long> VERSION =
      new Method<>("catalog.version", Boolean.class, Long.class, Duration.ofMillis(300));

  private final Catalog catalog;
  private final Coordinators coordinators;

  public PeerVersions(Catalog catalog, Coordinators coordinators) {
    this.catalog = catalog;
    this.coordinators = coordinators;
    coordinators.answer(VERSION, _ -> catalog.cached().version());
  }

  /** A coordinator that does not answer at once may have committed anything. */
  public CompletableFuture<Boolean> mayBeBehind() {
    if (coordinators.leader().isEmpty() || coordinators.isCutOff()) {
      return completedFuture(true);
    }
    List<CompletableFuture<Long>> versions =
        coordinators.peers().stream()
            .filter(peer -> !peer.equals(coordinators.self()))
            .map(peer -> coordinators.call(peer, VERSION, true))
            .toList();
    return CompletableFuture.allOf(versions.toArray(CompletableFuture<?>[]::new))
        .handle(
            (_, failure) ->
                failure != null
                    || versions.stream()
                        .anyMatch(theirs -> theirs.join() > catalog.cached().version()));
  }
}
