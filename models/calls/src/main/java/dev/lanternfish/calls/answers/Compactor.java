package dev.lanternfish.calls.answers;

import com.google.common.util.concurrent.Striped;
import dev.lanternfish.calls.answers.SegmentListing.Listed;
import dev.lanternfish.cluster.Member;
import dev.lanternfish.cluster.Membership;
import dev.lanternfish.cluster.ShardAssignment;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.AnswerLifetime;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One worker's share of compacting the store's answers and deleting expired ones. Methods block.
 */
final class Compactor {
  private static final Logger LOG = LoggerFactory.getLogger(Compactor.class);

  /** A run's upload that began so long ago has lost its writer. */
  private static final Duration ABANDONED = Duration.ofDays(1);

  /** How long a file that could not be read is left out, so that the others are still merged. */
  private static final Duration SET_ASIDE = Duration.ofHours(1);

  final ManifestWriter manifests;
  private final ObjectStore store;
  private final AnswerStore.Node node;
  private final Membership membership;
  private final LocalAnswers local;
  private final Retirements retirements;
  private final CompactionPolicy policy = CompactionPolicy.DEFAULT;
  private final Map<Long, Watched> watched = new ConcurrentHashMap<>();
  private final Map<String, Long> unreadableAtMillis = new ConcurrentHashMap<>();
  private final Striped<ReadWriteLock> merging = Striped.lazyWeakReadWriteLock(1 << 16);

  /** Apart from {@link #merging}, which a merge holds while another thread writes its manifest. */
  private final Striped<ReadWriteLock> writingManifest = Striped.lazyWeakReadWriteLock(1 << 16);

  private volatile boolean closed;

  private static final class Watched {
    final CacheNamespace namespace;
    final SegmentLoader loader;

    /** An idle namespace is not listed. */
    final AtomicLong dueAtMillis = new AtomicLong();

    /** A restored store has runs, but no manifest of them. */
    volatile boolean runsEntered;

    Watched(CacheNamespace namespace, SegmentLoader loader) {
      this.namespace = namespace;
      this.loader = loader;
    }
  }

  Compactor(ObjectStore store, AnswerStore.Node node, LocalAnswers local, Retirements retirements) {
    this.store = store;
    this.node = node;
    this.membership = node.membership();
    this.local = local;
    this.retirements = retirements;
    manifests = new ManifestWriter(node.rpc(), membership, this::writeManifest);
  }

  void watch(CacheNamespace namespace, SegmentLoader loader) {
    watched.put(namespace.id(), new Watched(namespace, loader));
  }

  /** Its files or its owners have changed. */
  void review(long namespace) {
    if (watched.get(namespace) instanceof Watched each) {
      each.dueAtMillis.set(0);
    }
  }

  /** Takes a namespace that was retired. Once this returns, nothing more is written for it. */
  void forget(long namespace) {
    watched.remove(namespace);
    for (Striped<ReadWriteLock> locks : List.of(merging, writingManifest)) {
      Lock lock = locks.get(namespace).writeLock();
      lock.lock();
      lock.unlock();
    }
  }

  /** Namespaces take turns until none has anything to merge. */
  void compact() {
    for (boolean any = true; any && !closed; ) {
      any = false;
      for (Watched each : watched.values()) {
        try {
          any |= each.dueAtMillis.get() <= System.currentTimeMillis() && compact(each);
        } catch (RuntimeException e) {
          each.dueAtMillis.set(0);
          LOG.debug("a compaction of answers will be tried again", e);
        }
      }
    }
  }

  private boolean compact(Watched each) {
    each.dueAtMillis.set(Long.MAX_VALUE);
    long id = each.namespace.id();
    long now = System.currentTimeMillis();
    BitSet owned = each.namespace.shardsOf(membership.self().peer(), membership);
    ShardAssignment assignment = each.namespace.assignment(membership).orElse(null);
    if (assignment == null || owned.isEmpty() || retirements.isRetired(id)) {
      return false;
    }
    List<Listed> files = new ArrayList<>(SegmentListing.list(store, CacheNamespace.prefix(id)));
    if (!files.isEmpty()) {
      each.dueAtMillis.accumulateAndGet(now + policy.patience().toMillis(), Math::min);
    }
    List<Listed> runs = SegmentListing.list(store, CacheNamespace.runPrefix(id));
    if (!each.runsEntered && !runs.isEmpty()) {
      enter(id, Listed.keys(runs));
    }
    each.runsEntered = true;
    files.addAll(runs);
    Set<Long> growing = local.spooledSeries();
    unreadableAtMillis.values().removeIf(at -> now - at > SET_ASIDE.toMillis());
    files.removeIf(
        file ->
            growing.contains(file.name().series())
                || unreadableAtMillis.containsKey(file.file().key()));
    List<Listed> inputs = policy.choose(files, owned, now);
    if (inputs.isEmpty()) {
      return false;
    }
    // A worker whose clock is ahead of the store's must not drop answers early.
    long storeMillis =
        files.stream().mapToLong(file -> file.file().modified().toEpochMilli()).max().orElseThrow();
    AnswerLifetime lifetime = Lifetimes.fetch(node).map(all -> all.of(id)).orElse(null);
    merge(id, inputs, assignment::owner, lifetime, Math.min(now, storeMillis));
    each.dueAtMillis.set(0);
    each.loader.load(owned);
    return true;
  }

  private void merge(
      long namespace,
      List<Listed> inputs,
      IntFunction<?> owners,
      @Nullable AnswerLifetime lifetime,
      long nowMillis) {
    var compaction =
        new RunMerge(
            store,
            namespace,
            inputs,
            nowMillis,
            lifetime,
            () -> closed || retirements.isRetired(namespace));
    try {
      write(merging, namespace, () -> compaction.run(owners, manifests::update));
    } catch (SqlException e) {
      for (String key : Listed.keys(inputs)) {
        boolean named = String.valueOf(e.getMessage()).contains(key);
        if (named && e.state() != SqlState.UNDEFINED_FILE && !StoreException.isUnclear(e)) {
          unreadableAtMillis.put(key, nowMillis);
          LOG.warn("a file of answers is left as it is: {}", e.getMessage());
        }
      }
      throw e;
    }
  }

  /** Enters finished segments or runs in their namespace's manifest. */
  void enter(long namespace, List<String> files) {
    record(new ManifestWriter.Change(namespace, files, List.of()));
  }

  void record(ManifestWriter.Change change) {
    if (closed) {
      // A worker that is stopping has no network any more.
      writeManifest(change);
    } else if (!retirements.isRetired(change.namespace())) {
      manifests.update(change);
    }
  }

  private void writeManifest(ManifestWriter.Change change) {
    long id = change.namespace();
    write(
        writingManifest,
        id,
        () ->
            Manifest.update(
                store, id, change.added(), change.removed(), System.currentTimeMillis()));
  }

  private void write(Striped<ReadWriteLock> locks, long namespace, Runnable work) {
    Lock lock = locks.get(namespace).readLock();
    lock.lock();
    try {
      if (!retirements.isRetired(namespace)) {
        work.run();
      }
    } finally {
      lock.unlock();
      retirements.checkLater(List.of(namespace));
    }
  }

  /** Rewrites this worker's share of the runs, of any namespace, that have expired answers. */
  void purge(Lifetimes lifetimes, long nowMillis) {
    long abandoned = nowMillis - ABANDONED.toMillis();
    store.discardUploads(
        CacheNamespace.RUNS,
        key ->
            Segment.Name.parse(key).filter(name -> name.createdAtMillis() < abandoned).isPresent());
    var shares =
        new ShardAssignment(membership.activeWorkers().stream().map(Member::peer).toList());
    for (Listed run : SegmentListing.list(store, CacheNamespace.RUNS)) {
      try {
        long namespace = CacheNamespace.ofFile(run.file().key());
        AnswerLifetime lifetime = lifetimes.of(namespace);
        if (shares
                .owner(ShardAssignment.shardOf(run.name().series()))
                .equals(membership.self().peer())
            && lifetime.mayHaveExpired(
                RunDirectory.read(store, run.file()).firstExpiryMillis, nowMillis)) {
          merge(namespace, List.of(run), _ -> 0, lifetime, nowMillis);
        }
      } catch (RuntimeException e) {
        LOG.debug("expired answers stay in {} for now", run.file().key(), e);
      }
    }
    // Copies of files that are gone leave this node's disk.
    watched.values().forEach(each -> each.loader.load(new BitSet()));
  }

  void close() {
    closed = true;
  }
}
