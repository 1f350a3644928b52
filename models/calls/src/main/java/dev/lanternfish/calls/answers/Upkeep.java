package dev.lanternfish.calls.answers;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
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
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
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
  private static final Duration AT_ONCE = Duration.ofMillis(1);
  private static final Duration CHECKS = Duration.ofSeconds(5);
  private static final Duration REPAIRS = Duration.ofSeconds(20);
  private static final Duration LONGEST_SPOOL = Duration.ofMinutes(10);
  private static final Duration EXPIRY = Duration.ofHours(6);

  /** A node that is stopping waits so long for each segment to reach the store. */
  private static final Duration LAST_UPLOAD = Duration.ofSeconds(5);

  final SegmentWriter writer;
  final Compactor compactor;
  private final AnswerStore.Node node;
  private final RunCache runs;
  private final ObjectStore store;
  private final LocalAnswers local;
  private final ManifestWriters manifests;
  private final Retirements retirements;
  private final Runnable onIndexLost;
  private final ScheduledExecutorService threads =
      Executors.newScheduledThreadPool(
          10, Thread.ofPlatform().name("answers-upkeep").daemon().factory());
  private final Semaphore hurried = new Semaphore(0);
  private final Semaphore uploaded = new Semaphore(0);
  private final Map<CacheNamespace, SegmentLoader> watched = new ConcurrentHashMap<>();
  private final Set<CacheNamespace> following = ConcurrentHashMap.newKeySet();

  /** The namespaces whose files are being loaded or read. It guards their leaving the watched. */
  private final Multiset<Long> atWork = HashMultiset.create();

  private final Set<Long> namespaces = ConcurrentHashMap.newKeySet();
  private final Set<Long> recentlyUsed = ConcurrentHashMap.newKeySet();

  Upkeep(
      ObjectStore store,
      AnswerStore.Node node,
      LocalAnswers local,
      RunCache runs,
      ManifestWriters manifests,
      Retirements retirements,
      Runnable onIndexLost) {
    this.node = node;
    this.runs = runs;
    this.store = store;
    this.local = local;
    this.onIndexLost = onIndexLost;
    this.manifests = manifests;
    this.retirements = retirements;
    compactor = new Compactor(store, node, manifests, retirements, runs.folder);
    writer = new SegmentWriter(store, local, manifests, retirements);
    namespaces.addAll(local.namespaces());
    mayHaveMissedNews();
    every(Duration.ZERO, AT_ONCE, this::upload);
    every(Duration.ZERO, AT_ONCE, this::enterUploaded);
    every(Duration.ZERO, UPLOADS, () -> local.keepUnderCap(runs));
    every(UPLOADS, UPLOADS, compactor::review);
    every(UPLOADS, UPLOADS, manifests::forgetIdle);
    every(CHECKS, CHECKS, this::followMerges);
    every(LONGEST_SPOOL, LONGEST_SPOOL, local.values::completeAll);
    every(REPAIRS, REPAIRS, this::repairIndex);
    every(Duration.ZERO, CHECKS, this::checkRetirements);
    every(Duration.ofHours(1), EXPIRY, this::expire);
  }

  void noteUse(long namespace) {
    namespaces.add(namespace);
    recentlyUsed.add(namespace);
  }

  /** Its last buyer may have missed an erasure too. */
  void noteAdoption(long namespace) {
    noteUse(namespace);
    retirements.checkLater(List.of(namespace));
  }

  void watch(CacheNamespace namespace, SegmentLoader loader) {
    watched.put(namespace, loader);
  }

  /** Cancelling the result does not stop the work. */
  <T> CompletableFuture<T> keepOpenFor(long namespace, Supplier<CompletableFuture<T>> work) {
    synchronized (atWork) {
      atWork.add(namespace);
    }
    CompletableFuture<T> done = work.get();
    done.whenComplete((_, _) -> endWork(namespace));
    return done.copy();
  }

  private boolean tryBeginFollowing(CacheNamespace namespace, SegmentLoader loader) {
    synchronized (atWork) {
      return watched.get(namespace) == loader
          && following.add(namespace)
          && atWork.add(namespace.id());
    }
  }

  private void endWork(long namespace) {
    synchronized (atWork) {
      atWork.remove(namespace);
    }
  }

  boolean tryUnwatch(long namespace) {
    synchronized (atWork) {
      if (atWork.contains(namespace)) {
        return false;
      }
      watched.keySet().removeIf(each -> each.id() == namespace);
      return true;
    }
  }

  void mayHaveMissedNews() {
    retirements.checkLater(namespaces);
  }

  int manifestWriters() {
    return manifests.here().size();
  }

  void hurry() {
    hurried.release();
  }

  /** All workers upload on the full second, so that a manifest's writer has one round for them. */
  private void upload() {
    long period = UPLOADS.toMillis();
    boolean urgent = take(hurried, Duration.ofMillis(period - System.currentTimeMillis() % period));
    if (!threads.isShutdown() && writer.upload(urgent) && urgent) {
      writer.enterUploaded(true);
    }
    uploaded.release();
  }

  private void enterUploaded() {
    if (take(uploaded, UPLOADS) && !threads.isShutdown()) {
      writer.enterUploaded(false);
    }
  }

  /** Waits for any permit, and takes all. */
  private static boolean take(Semaphore signal, Duration patience) {
    boolean any = Uninterruptibles.tryAcquireUninterruptibly(signal, patience);
    return signal.drainPermits() > 0 || any;
  }

  /** Each on a thread of its own, since one that fetches a large index must hold up no other. */
  private void followMerges() {
    watched.forEach(
        (namespace, loader) -> {
          if (!retirements.isRetired(namespace.id()) && tryBeginFollowing(namespace, loader)) {
            Thread.startVirtualThread(
                () -> {
                  try {
                    guarded(
                            () ->
                                loader.follow(
                                    namespace.shardsOf(node.rpc().self(), node.membership())))
                        .run();
                  } finally {
                    following.remove(namespace);
                    endWork(namespace.id());
                  }
                });
          }
        });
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
    watched.keySet().removeIf(each -> each.id() == namespace);
    retirements.awaitWrites(namespace);
    manifests.forget(namespace);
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
    removeExpired(
        store,
        lifetimes,
        now,
        (namespace, change) -> {
          if (!retirements.isRetired(namespace)) {
            var _ = manifests.enter(namespace, change, false);
          }
        });
    compactor.purge(lifetimes, now);
  }

  /**
   * Hands over the changes that take expired files out of their manifests, whose writers then
   * delete them. Files that are missing or were never named count too.
   */
  static void removeExpired(
      ObjectStore store,
      Lifetimes lifetimes,
      long nowMillis,
      BiConsumer<Long, Manifest.Change> manifest) {
    Map<Long, List<String>> byNamespace =
        AnswerFiles.FOLDERS.stream()
            .flatMap(folder -> store.list(folder).stream())
            .map(ObjectStore.Listed::key)
            .filter(CacheNamespace.HOLDS_FILE)
            .collect(Collectors.groupingBy(CacheNamespace::ofFile));
    byNamespace.forEach(
        (namespace, listed) -> {
          Set<String> named = new ManifestVersions(store, namespace).read().files().keySet();
          List<String> expired =
              Stream.concat(listed.stream(), named.stream())
                  .distinct()
                  .filter(
                      key ->
                          Segment.Name.parse(key)
                              .filter(name -> name.expiry(lifetimes.of(namespace)) <= nowMillis)
                              .isPresent())
                  .toList();
          if (!expired.isEmpty()) {
            manifest.accept(
                namespace, Manifest.Change.of(List.of(), expired, Manifest.SINCE_UNKNOWN));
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
    manifests.close();
    threads.shutdown();
    local.values.completeAll();
    Thread last =
        Thread.startVirtualThread(
            guarded(
                () -> {
                  if (writer.upload(true)) {
                    writer.enterUploaded(true);
                    // This one only releases the spool.
                    var _ = writer.upload(true);
                  }
                }));
    for (long before = -1; last.isAlive() && writer.progress() > before; ) {
      before = writer.progress();
      Uninterruptibles.joinUninterruptibly(last, LAST_UPLOAD);
    }
    if (local.values.spooledBytes() > 0) {
      LOG.warn("some answers are not in the store yet, and wait in this node's directory");
    }
  }
}
