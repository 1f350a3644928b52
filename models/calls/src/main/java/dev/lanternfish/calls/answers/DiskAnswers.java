package dev.lanternfish.calls.answers;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import dev.lanternfish.calls.answers.LocalAnswers.Found;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.cluster.Resource;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The real {@link AnswerDisk}. One thread applies the loop's writes and reads, in order. */
public final class DiskAnswers implements AnswerDisk {
  private static final Logger LOG = LoggerFactory.getLogger(DiskAnswers.class);

  /** Less than another worker waits for a reply. */
  private static final long READ_FOR_A_PEER_MILLIS = 2000;

  private static final int READS_FOR_PEERS = 16;

  private final AnswerStore.Limits limits;
  private final ObjectStore store;
  private final AnswerStore.Node node;
  private final LocalAnswers local;
  private final RunCache runs;
  final Upkeep upkeep;
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("answers").daemon().factory());
  private final Semaphore readsForPeers = new Semaphore(READS_FOR_PEERS);
  private final AtomicLong unwrittenBytes = new AtomicLong();
  private volatile IntConsumer indexListener = _ -> {};

  /** The index that the loop has loaded its shards into. Only the loop uses it. */
  private int announcedGeneration;

  /** Completes once the index lacks all that was closed. Only the loop uses it. */
  private CompletableFuture<Void> forgotten = CompletableFuture.completedFuture(null);

  public DiskAnswers(
      Path directory, AnswerStore.Limits limits, ObjectStore store, AnswerStore.Node node) {
    this.limits = limits;
    this.store = store;
    this.node = node;
    try {
      local = new LocalAnswers(directory, limits.nativeBytes(), limits.diskBytes());
    } catch (IOException e) {
      throw new SqlException(
          SqlState.IO_ERROR, "cannot keep answers in " + directory + ": " + e.getMessage(), e);
    }
    var retirements = new Retirements(store);
    var manifests = new ManifestWriters(store, node, retirements, limits.namespaces());
    runs = new RunCache(store, manifests, directory, limits.diskBytes() / 2);
    upkeep =
        new Upkeep(
            store,
            node,
            local,
            runs,
            manifests,
            retirements,
            () -> node.loop().execute(this::announceIndex));
    node.membership().watch(Resource.DISK, thread);
  }

  private void announceIndex() {
    int generation = local.index.generation();
    indexListener.accept(generation);
    announcedGeneration = generation;
  }

  @Override
  public Reader open(CacheNamespace namespace, Consumer<Lookup> again) {
    return new NamespaceReader(namespace, again);
  }

  @Override
  public CompletableFuture<Long> spool(long namespace, List<Entry> entries) {
    long bytes = Entry.size(entries);
    unwrittenBytes.addAndGet(bytes);
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            upkeep.noteUse(namespace);
            return upkeep.writer.add(namespace, entries);
          } finally {
            unwrittenBytes.addAndGet(-bytes);
          }
        },
        thread);
  }

  @Override
  public void adopt(Replicas.Held replica) {
    long namespace = replica.namespace().id();
    thread.execute(
        () -> {
          try {
            upkeep.noteAdoption(namespace);
            List<Entry> entries =
                local.unreplaced(namespace, Entry.salvage(replica.records().read()));
            if (!entries.isEmpty()) {
              upkeep.writer.add(namespace, entries);
            }
          } catch (SqlException diskFailed) {
            LOG.warn("could not read back a lost worker's answers: {}", diskFailed.getMessage());
          } finally {
            replica.release();
          }
        });
  }

  @Override
  public CompletableFuture<Void> copy(Forwarder.Answers answers) {
    upkeep.noteUse(answers.namespace());
    return CompletableFuture.runAsync(
        () -> local.copy(answers.namespace(), answers.series(), answers.entries()),
        Thread::startVirtualThread);
  }

  @Override
  public CompletableFuture<List<Known>> read(long namespace, List<CallKey> keys) {
    int generation = announcedGeneration;
    return CompletableFuture.supplyAsync(() -> findHere(namespace, keys, generation), thread)
        .thenCompose(found -> completeFromRuns(namespace, keys, found));
  }

  /** What this node has bought may be in a run already, of which the asker knows nothing. */
  private CompletableFuture<List<Known>> completeFromRuns(
      long namespace, List<CallKey> keys, List<Found> found) {
    Map<CallKey, Stored> known = new HashMap<>();
    Set<CallKey> unread = new HashSet<>();
    for (int i = 0; i < keys.size(); i++) {
      switch (found.get(i)) {
        case Found.Here(Stored stored) -> known.put(keys.get(i), stored);
        case Found.MaybeReplaced(Stored stored) -> {
          known.put(keys.get(i), stored);
          unread.add(keys.get(i));
        }
        case Found.InStore _ -> unread.add(keys.get(i));
        case Found.Nowhere _ -> {}
      }
    }
    List<Known> here =
        keys.stream().map(key -> new Known(known.get(key), !unread.contains(key))).toList();
    // A read outlasts the reply that gave up on it, so without a bound they would pile up.
    if (unread.isEmpty() || !readsForPeers.tryAcquire()) {
      return CompletableFuture.completedFuture(here);
    }
    return CompletableFuture.supplyAsync(
            () -> Maps.filterValues(runs.of(namespace).read(unread, known), each -> !each.isLost()),
            Thread::startVirtualThread)
        .whenComplete((_, _) -> readsForPeers.release())
        .thenApply(all -> keys.stream().map(key -> new Known(all.get(key), true)).toList())
        .completeOnTimeout(here, READ_FOR_A_PEER_MILLIS, TimeUnit.MILLISECONDS)
        .exceptionally(_ -> here);
  }

  /** Looks among the segments' answers and then in the runs, which is the way that answers move. */
  private List<Found> findHere(long namespace, List<CallKey> keys, int generation) {
    List<Found> found = local.get(namespace, keys);
    boolean complete = local.index.isSound(generation);
    Runs compacted = runs.of(namespace);
    for (int i = 0; i < keys.size(); i++) {
      // An index that has failed may lack the replacement of an answer in a run.
      if (found.get(i) instanceof Found.InStore
          || (found.get(i) instanceof Found.Nowhere && !complete)) {
        continue;
      }
      Stored own = found.get(i) instanceof Found.Here here ? here.stored() : null;
      Entry newer = compacted.find(keys.get(i), Stored.timeOf(own));
      if (RunCopy.UNREAD.equals(newer)) {
        found.set(
            i,
            own == null
                ? new Found.InStore(ReadThrough.inRuns(keys.get(i)))
                : new Found.MaybeReplaced(own));
      } else if (newer != null) {
        found.set(i, new Found.Here(newer.stored()));
      }
    }
    return found;
  }

  @Override
  public long uploadedAtNanos() {
    return node.loop().nanos() - (System.nanoTime() - upkeep.writer.uploadedAtNanos());
  }

  @Override
  public void hurry() {
    upkeep.hurry();
  }

  @Override
  public boolean hasRoom() {
    return !local.isSpoolFull()
        && unwrittenBytes.get() + upkeep.writer.heapBytes() < limits.heapBytes();
  }

  @Override
  public boolean isImpaired() {
    return local.index.hasFailedLately() || runs.hasFailedLately();
  }

  @Override
  public boolean isSound(int generation) {
    return local.index.isSound(generation);
  }

  @Override
  public void onIndexReplaced(IntConsumer listener) {
    indexListener = listener;
  }

  @Override
  public boolean tryClose(long namespace) {
    if (!upkeep.tryUnwatch(namespace)) {
      return false;
    }
    Optional<Runs> closed = runs.remove(namespace);
    forgotten =
        CompletableFuture.runAsync(
            () -> {
              local.forget(namespace);
              closed.ifPresent(Runs::close);
            },
            thread);
    return true;
  }

  @Override
  public CompletableFuture<Void> erase(long namespace) {
    return CompletableFuture.completedFuture(namespace).thenComposeAsync(upkeep::retire, thread);
  }

  @Override
  public void checkForErasures() {
    upkeep.mayHaveMissedNews();
  }

  @Override
  public void close() {
    thread.close();
    upkeep.close();
    local.close();
    runs.close();
  }

  private final class NamespaceReader implements Reader {
    private final long id;
    private final SegmentLoader loader;
    private final SeriesReader series;
    private final ReadThrough readThrough;

    /** A load must not take the index of this namespace's last life for its own. */
    private final CompletableFuture<Void> opened = forgotten.exceptionally(_ -> null);

    NamespaceReader(CacheNamespace namespace, Consumer<Lookup> again) {
      id = namespace.id();
      loader = new SegmentLoader(store, local, runs, id);
      upkeep.watch(namespace, loader);
      series = new SeriesReader(store, local, id, runs);
      var relay = new RelayedReads(node.rpc(), node.membership(), namespace);
      readThrough =
          new ReadThrough(
              node.loop(),
              ReadThrough.ROUND,
              this::readStore,
              () -> runs.of(id).fetches(),
              relay,
              again);
    }

    @Override
    public CompletableFuture<Void> load(BitSet shards, Runnable ifSomeAreUnreadable) {
      return upkeep.keepOpenFor(
          id, () -> opened.thenCompose(_ -> loader.load(shards, ifSomeAreUnreadable)));
    }

    @Override
    public int segmentsLeft() {
      return loader.segmentsLeft();
    }

    @Override
    public Optional<SqlException> unreadReplacement(int shard, Stored stored) {
      return loader.unreadReplacement(shard, stored);
    }

    @Override
    public Optional<SqlException> lossOf(CallKey key) {
      return runs.of(id).losses.of(key);
    }

    @Override
    public CompletableFuture<RelayedReads.Found> readFor(RelayedReads.Wanted wanted) {
      Supplier<RelayedReads.Found> read =
          () -> {
            upkeep.noteUse(id);
            runs.of(id).refresh();
            return RelayedReads.serve(wanted, this::readStore);
          };
      return upkeep.keepOpenFor(
          id, () -> opened.thenApplyAsync(_ -> read.get(), Thread::startVirtualThread));
    }

    @Override
    public void lookUp(List<Lookup> lookups) {
      int generation = announcedGeneration;
      List<CallKey> keys = List.copyOf(Lists.transform(lookups, Lookup::key));
      thread.execute(
          () -> {
            upkeep.noteUse(id);
            List<Found> found = findHere(id, keys, generation);
            node.loop().execute(() -> answer(lookups, found));
          });
    }

    @Override
    public CompletableFuture<AnswerPage> find(CallKey[] keys) {
      int generation = announcedGeneration;
      return CompletableFuture.supplyAsync(
          () -> {
            upkeep.noteUse(id);
            var page = new AnswerPage(new Stored[keys.length], new BitSet());
            List<Found> found = findHere(id, Arrays.asList(keys), generation);
            for (int i = 0; i < keys.length; i++) {
              page.answers()[i] = found.get(i) instanceof Found.Here here ? here.stored() : null;
              page.stragglers()
                  .set(i, page.answers()[i] == null && !(found.get(i) instanceof Found.Nowhere));
            }
            return page;
          },
          thread);
    }

    /** Blocks. The index may learn of newer answers meanwhile, and those are then read too. */
    private Map<CallKey, Stored> readStore(long inSeries, Set<CallKey> keys) {
      Map<CallKey, Stored> found = readAsIndexed(inSeries, keys);
      found
          .entrySet()
          .removeIf(each -> local.isReplaced(id, each.getKey(), each.getValue().storedAtMillis()));
      List<CallKey> lacking = List.copyOf(Sets.difference(keys, found.keySet()));
      List<Found> places = local.get(id, lacking);
      SetMultimap<Long, CallKey> moved = HashMultimap.create();
      for (int i = 0; i < lacking.size(); i++) {
        if (places.get(i) instanceof Found.Here(Stored newer)) {
          found.put(lacking.get(i), newer);
        } else if (places.get(i) instanceof Found.InStore(long other) && other != inSeries) {
          moved.put(other, lacking.get(i));
        }
      }
      Multimaps.asMap(moved).forEach((other, some) -> found.putAll(readStore(other, some)));
      return found;
    }

    private Map<CallKey, Stored> readAsIndexed(long inSeries, Set<CallKey> keys) {
      if (ReadThrough.isForSmall(inSeries)) {
        return runs.of(id).readForSmall(keys);
      }
      return ReadThrough.isInRuns(inSeries)
          ? runs.of(id).read(keys, Map.of())
          : series.read(inSeries, keys);
    }

    private void answer(List<Lookup> asked, List<Found> found) {
      for (int i = 0; i < asked.size(); i++) {
        switch (found.get(i)) {
          case Found.Here(Stored stored) -> asked.get(i).found(stored);
          case Found.MaybeReplaced(Stored stored) ->
              readThrough.add(
                  ReadThrough.inRuns(asked.get(i).key()), new NewerOf(asked.get(i), stored));
          case Found.InStore(long inSeries) -> readThrough.add(inSeries, asked.get(i));
          case Found.Nowhere _ when local.index.hasFailed() -> asked.get(i).unknown();
          case Found.Nowhere _ -> asked.get(i).found(null);
        }
      }
      readThrough.start();
    }

    @Override
    public void close() {
      loader.close();
    }
  }
}
