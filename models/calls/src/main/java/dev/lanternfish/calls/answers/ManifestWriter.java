package dev.lanternfish.calls.answers;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lanternfish.calls.answers.Manifest.Change;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes one namespace's manifest for all workers, with a group commit. Each round also uploads the
 * few answers that each of them has bought meanwhile, as one segment. So the store's requests
 * follow neither the workers nor the calls. Two writers only race. Methods block.
 */
final class ManifestWriter {
  private static final Logger LOG = LoggerFactory.getLogger(ManifestWriter.class);

  /** Workers send their answers on the full second, so one round waits for all of them. */
  private static final Duration LINGER = Duration.ofMillis(60);

  private static final Duration BETWEEN_ROUNDS = Duration.ofMillis(500);

  /** After so long, a round first looks whether the manifest was deleted or written by another. */
  private static final Duration STILL_NEWEST = Duration.ofMillis(2500);

  private static final Duration BETWEEN_SWEEPS = Duration.ofMinutes(10);

  /** A removed file stays so long, for the workers that have yet to hear of its successors. */
  static final Duration GRACE = Duration.ofSeconds(30);

  /** Longer than owners take between their peeks, so none that has it open still follows it. */
  private static final Duration IDLE = Duration.ofSeconds(12);

  private static final int MOST_VERSIONS = 24;
  private static final int VERSIONS_KEPT = 8;

  /** With more answers than this on its heap, it lets their buyers upload them. */
  private static final long MOST_POOLED_BYTES = 32 << 20;

  /**
   * A version that has a change.
   *
   * @param accepted false if a file that it adds does not exist
   * @param parts the segments that have the pooled answers
   */
  record Receipt(long version, long removals, boolean accepted, List<Pool.Part> parts) {}

  /** A change, or else answers to upload. */
  private record Waiting(
      @Nullable Change change,
      long buyer,
      List<Entry> answers,
      CompletableFuture<Receipt> receipt) {}

  private record Removed(List<String> keys, long version, long atNanos) {}

  final ManifestVersions versions;

  private final ObjectStore store;
  private final long namespace;
  private final Retirements retirements;
  private final Semaphore hurried = new Semaphore(0);
  private final Queue<Removed> toDelete = new ConcurrentLinkedQueue<>();
  private final Queue<Removed> strays = new ConcurrentLinkedQueue<>();
  private final Object sweeping = new Object();

  private List<Waiting> waiting = new ArrayList<>();
  private long pooledBytes;
  private boolean running;
  private boolean wasAway;
  private volatile boolean mayLag;
  private volatile boolean hasHadRound;
  private volatile long roundBeganNanos = System.nanoTime() - GRACE.toNanos();
  private volatile long nextSweepNanos = System.nanoTime();
  private volatile long usedAtNanos;
  private Set<String> reportedMissing = Set.of();

  ManifestWriter(ObjectStore store, long namespace, Retirements retirements) {
    this.store = store;
    this.namespace = namespace;
    this.retirements = retirements;
    versions = new ManifestVersions(store, namespace);
  }

  /** As {@link ManifestVersions#read}, with the files that an earlier writer left unnamed. */
  Manifest read() {
    return sweepIfDue().orElseGet(versions::read);
  }

  /**
   * @param urgent whether rows wait for it
   */
  CompletableFuture<Receipt> enter(Change change, boolean urgent) {
    return enqueue(
        new Waiting(change, Buyers.UNKNOWN, List.of(), new CompletableFuture<>()), urgent);
  }

  /** Uploads the answers with those of other workers, and enters their segments. */
  CompletableFuture<Receipt> pool(long buyer, List<Entry> answers, boolean urgent) {
    return enqueue(new Waiting(null, buyer, answers, new CompletableFuture<>()), urgent);
  }

  private synchronized CompletableFuture<Receipt> enqueue(Waiting next, boolean urgent) {
    long bytes = Entry.size(next.answers());
    if (bytes > 0 && pooledBytes > MOST_POOLED_BYTES) {
      throw new SqlException(
          SqlState.OUT_OF_MEMORY, "this worker pools all the answers that it can");
    }
    pooledBytes += bytes;
    waiting.add(next);
    if (urgent) {
      hurried.release();
    }
    if (!running) {
      running = true;
      Thread.startVirtualThread(this::runRounds);
    }
    return next.receipt();
  }

  private void runRounds() {
    do {
      long rest = roundBeganNanos + BETWEEN_ROUNDS.toNanos() - System.nanoTime();
      var _ =
          Uninterruptibles.tryAcquireUninterruptibly(
              hurried, Duration.ofNanos(Math.max(rest, LINGER.toNanos())));
      List<Waiting> group = takeWaiting();
      try {
        retirements.write(namespace, () -> write(group));
        retirements.requireInUse(namespace);
      } catch (RuntimeException | Error e) {
        group.forEach(each -> each.receipt().completeExceptionally(e));
      }
      release(group);
    } while (goesOn());
  }

  private synchronized List<Waiting> takeWaiting() {
    hurried.drainPermits();
    List<Waiting> group = waiting;
    waiting = new ArrayList<>();
    return group;
  }

  private synchronized void release(List<Waiting> group) {
    group.forEach(each -> pooledBytes -= Entry.size(each.answers()));
  }

  private synchronized boolean goesOn() {
    running = !waiting.isEmpty();
    return running;
  }

  /** Whether it has just had a round. */
  boolean isBusy() {
    return System.nanoTime() - roundBeganNanos < STILL_NEWEST.toNanos();
  }

  void noteUse() {
    usedAtNanos = System.nanoTime();
  }

  long usedAtNanos() {
    return usedAtNanos;
  }

  /** Whether it has nothing left to write or delete, and nobody has needed it lately. */
  synchronized boolean isIdle() {
    return !running
        && toDelete.isEmpty()
        && strays.isEmpty()
        && System.nanoTime() - usedAtNanos > IDLE.toNanos();
  }

  /** Whether it has committed any worker's change. */
  boolean hasHadRound() {
    return hasHadRound;
  }

  private void write(List<Waiting> group) {
    boolean follows = isBusy();
    roundBeganNanos = System.nanoTime();
    long since = versions.lastSeen().map(Manifest::removals).orElse(Manifest.SINCE_UNKNOWN);
    var pool = new Pool(namespace, Lists.transform(group, Waiting::answers));
    Change pooled = Change.of(List.of(), List.of(), since);
    try {
      pooled =
          Change.of(pool.upload(store), List.of(), since)
              .boughtBy(
                  group.stream()
                      .map(each -> Buyers.Purchase.of(each.buyer(), Entry.shardsOf(each.answers())))
                      .toList());
    } catch (RuntimeException e) {
      // The other changes need not fail with them.
      group.stream()
          .filter(each -> each.change() == null)
          .forEach(each -> each.receipt().completeExceptionally(e));
    }
    List<Change> changes = new ArrayList<>(List.of(pooled));
    group.stream().map(Waiting::change).filter(Objects::nonNull).forEach(changes::add);

    ManifestVersions.Committed committed =
        follows ? versions.commitOnLastSeen(changes) : versions.commit(changes);
    Manifest manifest = committed.manifest();
    // Any sooner, a merge could start without this round's segments, and leave them alone for long.
    hasHadRound = true;
    for (int i = 0; i < group.size(); i++) {
      Change change = Objects.requireNonNullElse(group.get(i).change(), pooled);
      boolean accepted = !committed.refused().contains(change);
      if (accepted) {
        deleteLater(change.removed(), manifest);
      }
      group
          .get(i)
          .receipt()
          .complete(
              new Receipt(manifest.version(), manifest.removals(), accepted, pool.partsOf(i)));
    }
  }

  private void deleteLater(List<String> keys, Manifest without) {
    if (!keys.isEmpty()) {
      toDelete.add(new Removed(keys, without.version(), System.nanoTime()));
    }
  }

  /** This worker is the first choice as the writer. One thread calls this and the next method. */
  void holdOffice() {
    if (wasAway) {
      // Another has been the writer, and may have left files unnamed or undeleted.
      wasAway = false;
      nextSweepNanos = System.nanoTime();
    }
    if (sweepIfDue().isEmpty() && mayLag) {
      var _ = versions.read();
      mayLag = false;
    }
  }

  void leaveOffice() {
    wasAway = true;
  }

  /** A worker that could not reach this one may have written a version. */
  void lookAgain() {
    mayLag = true;
  }

  /** Returns the manifest if this call has swept. */
  private Optional<Manifest> sweepIfDue() {
    if (System.nanoTime() - nextSweepNanos < 0 || retirements.isRetired(namespace)) {
      return Optional.empty();
    }
    synchronized (sweeping) {
      if (System.nanoTime() - nextSweepNanos < 0) {
        return Optional.empty();
      }
      var swept = new AtomicReference<@Nullable Manifest>();
      retirements.write(namespace, () -> swept.set(sweep()));
      nextSweepNanos = System.nanoTime() + BETWEEN_SWEEPS.toNanos();
      return Optional.ofNullable(swept.get());
    }
  }

  private Manifest sweep() {
    ManifestVersions.Sweep sweep = versions.sweep();
    Set<String> own = toDelete.stream().flatMap(each -> each.keys().stream()).collect(toSet());
    List<String> others = sweep.leftOver().stream().filter(key -> !own.contains(key)).toList();
    if (!others.isEmpty()) {
      strays.add(new Removed(others, sweep.manifest().version(), System.nanoTime()));
    }
    Set<String> missing =
        sweep.missing().stream().filter(key -> store.stat(key).isEmpty()).collect(toSet());
    for (String key : Sets.difference(missing, reportedMissing)) {
      LOG.warn("answers are missing: {}", StoreException.missing(store.uri(key)).getMessage());
    }
    reportedMissing = missing;
    return sweep.manifest();
  }

  /** The keys of some {@link Strays} whose grace has passed. The next sweep finds what is left. */
  List<String> takeStrays() {
    return strays.peek() instanceof Removed first
            && System.nanoTime() - first.atNanos() > GRACE.toNanos()
        ? strays.remove().keys()
        : List.of();
  }

  /** Deletes the files whose grace has passed, and the old versions. One thread calls it. */
  void deleteWhatIsDue() {
    long now = System.nanoTime();
    List<Removed> due =
        toDelete.stream().takeWhile(each -> now - each.atNanos() > GRACE.toNanos()).toList();
    if (!due.isEmpty()) {
      versions.delete(
          due.stream().flatMap(each -> each.keys().stream()).distinct().toList(),
          due.stream().mapToLong(Removed::version).max().orElseThrow());
      due.forEach(_ -> toDelete.remove());
    }
    if (now - roundBeganNanos > GRACE.toNanos()) {
      versions.keepNewest(1);
    } else if (versions.count() > MOST_VERSIONS) {
      versions.keepNewest(VERSIONS_KEPT);
    }
  }
}
