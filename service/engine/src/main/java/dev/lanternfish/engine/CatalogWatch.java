package dev.lanternfish.engine;

import dev.lanternfish.engine.coordination.Coordinators;
import dev.lanternfish.engine.coordination.PeerVersions;
import dev.lanternfish.engine.job.Jobs;
import dev.lanternfish.engine.query.Services;
import dev.lanternfish.net.Method;
import dev.lanternfish.net.Peer;
import dev.lanternfish.store.catalog.Catalog;
import dev.lanternfish.store.catalog.CatalogSnapshot;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Keeps a coordinator's jobs and sessions in step with the catalog, for as few reads of the store
 * as will do. It learns of a commit by asking the other coordinators for their versions. One that a
 * tool made reaches it the same way, since the leader reads the catalog every second. See
 * journal/an-idle-cluster.md.
 */
final class CatalogWatch {
  /** How often {@link #follow} and {@link #followWithoutStore} must be called. */
  static final Duration INTERVAL = Jobs.INTERVAL;

  /** While work is under way, a store that has gone silent must be noticed soon. */
  private static final Duration READ_WHEN_BUSY = Duration.ofSeconds(1);

  private static final Duration READ_WHEN_IDLE = Duration.ofSeconds(15);

  /** After so long without the store, the others are asked for what they have committed. */
  private static final Duration SILENCE = Duration.ofSeconds(1);

  /** Takes the asker's version, and answers with nothing unless there is a newer one. */
  private static final Method<Long, CatalogSnapshot.Difference[]> NEWER =
      new Method<>(
          "catalog.newer", Long.class, CatalogSnapshot.Difference[].class, Coordinators.TIMEOUT);

  private final Services services;
  private final Catalog catalog;
  private final Coordinators coordinators;
  private final PeerVersions versions;
  private final Jobs jobs;
  private final Consumer<CatalogSnapshot> revocations;

  /**
   * @param revocations ends what a version, or any later one that is known here, does not allow
   */
  CatalogWatch(
      Services services, PeerVersions versions, Jobs jobs, Consumer<CatalogSnapshot> revocations) {
    this.services = services;
    this.versions = versions;
    this.jobs = jobs;
    this.revocations = revocations;
    catalog = services.catalog();
    coordinators = services.coordinators();
    coordinators.answer(
        NEWER,
        version ->
            Stream.of(catalog.cached())
                .filter(own -> own.version() > version)
                .map(own -> own.since(version))
                .toArray(CatalogSnapshot.Difference[]::new));
  }

  /** Blocks for as long as the store is silent. */
  void follow() {
    if (isReadDue() || versions.mayBeBehind().join()) {
      jobs.reconcile();
    } else {
      jobs.apply();
    }
  }

  private boolean isReadDue() {
    if (jobs.hasOwnWork() || !catalog.silence().isZero()) {
      return true;
    }
    return jobs.anyIsRunning() || services.tracker().anyIsRunning()
        ? !jobs.wasReconciledWithin(READ_WHEN_BUSY)
        : !catalog.wasReadWithin(READ_WHEN_IDLE);
  }

  /**
   * While the store does not answer this coordinator, others may still commit, or have done so just
   * before. What any of them knows stops what it revokes. Once all have answered, nothing else can
   * have been cancelled or revoked, and the jobs' calls go on.
   */
  void followWithoutStore() {
    if (!jobs.awaitsConfirmation() && catalog.silence().compareTo(SILENCE) < 0) {
      return;
    }
    long asked = System.nanoTime();
    CatalogSnapshot own = catalog.cached();
    List<CompletableFuture<CatalogSnapshot>> answers =
        others().map(peer -> enforceNewestOf(peer, own)).toList();
    CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
        .thenRun(
            () ->
                jobs.confirmBy(
                    answers.stream()
                        .map(CompletableFuture::join)
                        .max(Comparator.comparingLong(CatalogSnapshot::version))
                        .orElse(own),
                    asked))
        .exceptionally(_ -> null)
        // One that is frozen must not hold up the next question to the others.
        .completeOnTimeout(null, SILENCE.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  private CompletableFuture<CatalogSnapshot> enforceNewestOf(Peer peer, CatalogSnapshot own) {
    return coordinators
        .call(peer, NEWER, own.version())
        .thenApplyAsync(
            differences -> {
              Optional<CatalogSnapshot> newer = Stream.of(differences).map(own::with).findAny();
              newer.ifPresent(revocations);
              return newer.orElse(own);
            },
            Thread::startVirtualThread);
  }

  private Stream<Peer> others() {
    return coordinators.peers().stream().filter(peer -> !peer.equals(coordinators.self()));
  }
}
