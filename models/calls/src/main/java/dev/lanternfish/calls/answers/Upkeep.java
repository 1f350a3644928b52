package dev.lanternfish.calls.answers;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lanternfish.net.Timers;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.StoreClock;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What an {@link AnswerStore} does in the background: uploading, compacting, evicting, expiring,
 * erasing.
 */
final class Upkeep implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Upkeep.class);
  private static final Duration UPLOADS = Duration.ofSeconds(1);
  private static final Duration HURRIED_UPLOADS = Duration.ofMillis(100);
  private static final Duration CHECKS = Duration.ofSeconds(5);
  private static final Duration REPAIRS = Duration.ofSeconds(20);
  private static final Duration LONGEST_SERIES = Duration.ofMinutes(10);
  private static final Duration EXPIRY = Duration.ofHours(6);

  /** A node that is stopping waits so long for each segment to reach the store. */
  private static final Duration LAST_UPLOAD = Duration.ofSeconds(5);

  final SegmentWriter writer;
  final Compactor compactor;
  private final AnswerStore.Node node;
  private final RunCache runs;
  private final ObjectStore store;
  private final LocalAnswers local;
  private final Retirements retirements;
  private final Runnable onIndexLost;
  private final ScheduledExecutorService threads =
      Executors.newScheduledThreadPool(
          8, Thread.ofPlatform().name("answers-upkeep").daemon().factory());
  private final AtomicBoolean hurried = new AtomicBoolean();
  private final Set<Long> namespaces = ConcurrentHashMap.newKeySet();
  private final Set<Long> recentlyUsed = ConcurrentHashMap.newKeySet();
  private long nextUploadNanos = System.nanoTime();

  Upkeep(
      ObjectStore store,
      AnswerStore.Node node,
      LocalAnswers local,
      RunCache runs,
      Runnable onIndexLost) {
    this.node = node;
    this.runs = runs;
    this.store = store;
    this.local = local;
    this.onIndexLost = onIndexLost;
    retirements = new Retirements(store);
    compactor = new Compactor(store, node, local, retirements);
    compactor.manifests.registerHandler();
    writer =
        new SegmentWriter(
            store,
            local,
            retirements::isRetired,
            namespace -> retirements.checkLater(List.of(namespace)));
    namespaces.addAll(local.namespaces());
    mayHaveMissedNews();
    every(Duration.ZERO, HURRIED_UPLOADS, this::uploadIfDue);
    every(Duration.ZERO, UPLOADS, () -> local.keepUnderCap(runs));
    every(UPLOADS, UPLOADS, this::recordSegments);
    every(CHECKS, CHECKS, compactor::compact);
    every(CHECKS, CHECKS, runs::lookForMissingFiles);
    every(LONGEST_SERIES, LONGEST_SERIES, local.values::completeAll);
    every(REPAIRS, REPAIRS, this::repairIndex);
    every(Duration.ZERO, CHECKS, this::checkRetirements);
    every(Duration.ofHours(1), EXPIRY, this::expire);
  }

  void noteUse(long namespace) {
    namespaces.add(namespace);
    recentlyUsed.add(namespace);
  }

  void mayHaveMissedNews() {
    retirements.checkLater(namespaces);
    namespaces.forEach(compactor::review);
  }

  void hurry() {
    hurried.set(true);
  }

  private void uploadIfDue() {
    boolean awaited = hurried.getAndSet(false);
    if (awaited || System.nanoTime() - nextUploadNanos >= 0) {
      nextUploadNanos = System.nanoTime() + UPLOADS.toNanos();
      if (writer.upload() && awaited) {
        recordSegments();
      }
    }
  }

  private synchronized void recordSegments() {
    writer.reportLasting(
        (namespace, segments) -> {
          compactor.review(namespace);
          compactor.enter(namespace, segments);
        });
    writer.deleteReplaced(compactor::record);
  }

  /**
   * Completes once the namespace is off this node's disk, and no more of it can reach the store.
   */
  CompletableFuture<Void> retire(long namespace) {
    retirements.retire(namespace);
    return CompletableFuture.runAsync(() -> erase(namespace), Thread::startVirtualThread);
  }

  private void erase(long namespace) {
    namespaces.remove(namespace);
    local.erase(namespace);
    runs.erase(namespace);
    writer.awaitOpenUpload();
    compactor.forget(namespace);
  }

  private void repairIndex() {
    if (local.replaceIndexIfFailed()) {
      try {
        local.indexSpools();
      } finally {
        onIndexLost.run();
      }
    }
  }

  private void checkRetirements() {
    Set<Long> unused = new HashSet<>(namespaces);
    unused.removeIf(recentlyUsed::remove);
    unused.stream().filter(retirements::isRetired).forEach(this::erase);
    retirements.check(this::erase);
  }

  /** In the store, of any node and any namespace. */
  private void expire() {
    mayHaveMissedNews();
    Lifetimes.fetch(node).ifPresent(lifetimes -> expire(lifetimes, Instant.now()));
  }

  /** A clock that is ahead of the store's deletes nothing early. */
  void expire(Lifetimes lifetimes, Instant ownTime) {
    long now = StoreClock.agreedTime(store, ownTime).toEpochMilli();
    local.expire(lifetimes, now);
    deleteExpired(store, lifetimes, now, compactor::record);
    compactor.purge(lifetimes, now);
  }

  /** Those that are missing already leave their manifest too. */
  static void deleteExpired(
      ObjectStore store,
      Lifetimes lifetimes,
      long nowMillis,
      Consumer<ManifestWriter.Change> manifest) {
    Map<Long, List<String>> byNamespace =
        AnswerFiles.FOLDERS.stream()
            .flatMap(folder -> store.list(folder).stream())
            .map(ObjectStore.Listed::key)
            .filter(CacheNamespace.HOLDS_FILE)
            .collect(Collectors.groupingBy(CacheNamespace::ofFile));
    byNamespace.forEach(
        (namespace, listed) -> {
          List<String> expired =
              Stream.concat(listed.stream(), Manifest.newest(store, namespace).files().stream())
                  .filter(key -> Manifest.isExpired(key, lifetimes.of(namespace), nowMillis))
                  .distinct()
                  .toList();
          if (!expired.isEmpty()) {
            manifest.accept(new ManifestWriter.Change(namespace, List.of(), expired));
            store.deleteAll(expired);
          }
        });
  }

  private void every(Duration first, Duration period, Runnable task) {
    Timers.repeat(threads, first, period, guarded(task));
  }

  private static Runnable guarded(Runnable task) {
    return () -> {
      try {
        task.run();
      } catch (RuntimeException e) {
        LOG.debug("the upkeep of answers will be tried again", e);
      }
    };
  }

  /** Uploads for as long as the store takes segments. The rest stays spooled for the next start. */
  @Override
  public void close() {
    compactor.close();
    threads.shutdown();
    local.values.completeAll();
    Thread last =
        Thread.startVirtualThread(
            guarded(
                () -> {
                  if (writer.upload()) {
                    recordSegments();
                  }
                }));
    for (long before = -1; last.isAlive() && writer.segments() > before; ) {
      before = writer.segments();
      Uninterruptibles.joinUninterruptibly(last, LAST_UPLOAD);
    }
    if (local.values.spooledBytes() > 0) {
      LOG.warn("some answers are not in the store yet, and wait in this node's directory");
    }
  }
}
