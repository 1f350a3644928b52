package dev.lanternfish.calls.answers;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.cluster.ShardAssignment;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.StoreException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One namespace's files, as the manifest last named them to this node, and the readers of its runs.
 * A missing run fails the look-ups that need it. Any thread may use it.
 *
 * <p>An owner has indexed the segments of its shards. While no other worker adds to those, a run
 * that is merged from segments tells it nothing. So that stays unopened until the index forgets
 * them.
 */
final class Runs implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Runs.class);

  private static final int RUNS_AT_ONCE = 16;

  /**
   * @param byShard the runs that may have each shard, smallest first. Smaller runs are mostly
   *     newer, and a hit in one spares the search of those that are older
   */
  private record View(
      Manifest manifest,
      List<RunReader> runs,
      List<List<RunReader>> byShard,
      ListMultimap<Long, AnswerFile> bySeries) {
    static View of(Manifest manifest, List<RunReader> runs) {
      List<List<RunReader>> byShard =
          Stream.<List<RunReader>>generate(ArrayList::new).limit(ShardAssignment.SHARDS).toList();
      for (RunReader run : runs) {
        run.file.name().possibleShards().stream().forEach(shard -> byShard.get(shard).add(run));
      }
      return new View(
          manifest,
          runs,
          byShard,
          Multimaps.index(manifest.segments(), file -> file.name().series()));
    }
  }

  private static final View EMPTY = View.of(Manifest.first(List.of(), 0), List.of());

  /** Held during a load. A namespace has a loader for each of its gateways. */
  final Object loading = new Object();

  final Losses losses = new Losses();

  private final ObjectStore store;
  private final long namespace;
  private final RunCache cache;
  private final Manifests manifests;
  private final Object refreshing = new Object();
  private final AtomicLong fetches = new AtomicLong();

  private volatile View view = EMPTY;
  private volatile long refreshesBegun;
  private long refreshEnded;
  private Manifest refreshed = EMPTY.manifest();

  /** Rises whenever the runs change, or the way that they are searched. */
  private volatile long changes;

  /** The shards whose segments the index has all taken, with {@link Buyers#stampOfOthers} then. */
  private final Map<Integer, Long> indexedAt = new HashMap<>();

  private int indexGeneration;
  private boolean closed;

  Runs(ObjectStore store, long namespace, RunCache cache, Manifests manifests) {
    this.store = store;
    this.namespace = namespace;
    this.cache = cache;
    this.manifests = manifests;
  }

  /** Takes up a manifest that is read after this call begins, and that callers share. Blocks. */
  @CanIgnoreReturnValue
  Manifest refresh() {
    long before = refreshesBegun;
    synchronized (refreshing) {
      if (refreshEnded <= before) {
        refreshesBegun = refreshesBegun + 1;
        Manifest manifest = manifests.read(namespace);
        synchronized (this) {
          install(manifest, readersOf(manifest));
        }
        refreshed = manifest;
        refreshEnded = refreshesBegun;
      }
      return refreshed;
    }
  }

  /** The manifest as it was last taken up. */
  Manifest manifest() {
    return view.manifest();
  }

  /**
   * Follows the merges of others before their inputs are deleted. What look-ups in these shards
   * will need of the new runs is fetched first, so that none waits. Blocks.
   */
  void follow(BitSet shards) {
    Manifest known = view.manifest();
    if (changes == 0 || !(manifests.peek(namespace, known).orElse(null) instanceof Manifest next)) {
      return;
    }
    if (next.version() <= known.version()) {
      // Its writer lags, or the manifest was deleted and counts from one again.
      refresh();
      return;
    }
    long before;
    List<RunReader> readers;
    List<RunReader> added;
    synchronized (this) {
      if (next.version() <= view.manifest().version()) {
        return;
      }
      before = changes;
      readers = readersOf(next);
      added = readers.stream().filter(run -> !view.runs().contains(run)).toList();
    }
    warm(added, run -> run.unindexed(shards));
    synchronized (this) {
      if (changes == before) {
        install(next, readers);
      } else {
        added.forEach(RunReader::close);
      }
    }
  }

  /** New runs have the answers of the runs that are gone, and else only those of segments. */
  private List<RunReader> readersOf(Manifest manifest) {
    long[] indexedAfter = new long[ShardAssignment.SHARDS];
    BitSet indexed = stillIndexed(manifest);
    Arrays.setAll(
        indexedAfter,
        shard ->
            !indexed.get(shard)
                ? Long.MAX_VALUE
                : view.byShard().get(shard).stream()
                    .filter(run -> !manifest.names(run.file.key()))
                    .mapToLong(run -> run.newestUnindexedMillis(shard))
                    .max()
                    .orElse(Long.MIN_VALUE));
    Map<AnswerFile, RunReader> known = Maps.uniqueIndex(view.runs(), run -> run.file);
    return manifest.runs().stream()
        .sorted(AnswerFile.SMALLEST_FIRST)
        .map(
            file ->
                known.get(file) instanceof RunReader run
                    ? run
                    : new RunReader(store, file, cache, fetches::incrementAndGet, indexedAfter))
        .toList();
  }

  /** The shards to which no other worker has added since their segments were indexed. */
  private BitSet stillIndexed(Manifest manifest) {
    BitSet shards = new BitSet();
    indexedAt.forEach(
        (shard, stamp) ->
            shards.set(shard, stamp == manifest.buyers().stampOfOthers(shard, manifests.buyer())));
    return shards;
  }

  /** Notes that the index has all that the manifest's segments hold in these shards. */
  synchronized void noteIndexed(Manifest manifest, BitSet shards) {
    if (manifest.isWritten() || manifest.files().isEmpty()) {
      shards.stream()
          .forEach(
              shard ->
                  indexedAt.put(shard, manifest.buyers().stampOfOthers(shard, manifests.buyer())));
    }
  }

  /** Those of the shards that were indexed, and to which another worker has added since. */
  synchronized BitSet lapsed(BitSet shards) {
    BitSet lapsed = SegmentLoader.missing(shards, stillIndexed(view.manifest()));
    shards.stream().filter(shard -> !indexedAt.containsKey(shard)).forEach(lapsed::clear);
    return lapsed;
  }

  /** An index that has replaced another has none of its answers. */
  synchronized void useIndex(int generation) {
    if (generation != indexGeneration) {
      indexGeneration = generation;
      indexedAt.clear();
      search(Segment.allShards());
      changes = changes + 1;
    }
  }

  private synchronized void install(Manifest manifest, List<RunReader> readers) {
    Set<RunReader> unused = new HashSet<>(view.runs());
    unused.addAll(readers);
    view = closed ? EMPTY : View.of(manifest, readers);
    view.runs().forEach(unused::remove);
    unused.forEach(RunReader::close);
    changes = changes + 1;
  }

  /** From now on, no look-up in these shards passes over one of today's runs. */
  synchronized void search(BitSet shards) {
    for (RunReader run : view.runs()) {
      if (run.search(shards)) {
        changes = changes + 1;
      }
    }
  }

  /** Fetches what a miss needs. Blocks. What it cannot read now is read when a look-up needs it. */
  void warm(BitSet shards) {
    warm(view.runs(), run -> run.unindexed(shards));
  }

  /** The same, for an index that is about to forget its merged segments. */
  void warmAll(BitSet shards) {
    warm(view.runs(), _ -> shards);
  }

  private static void warm(List<RunReader> runs, Function<RunReader, BitSet> shards) {
    var slots = new Semaphore(RunReader.WARMING_READS);
    Concurrently.forEach(
        runs,
        RunReader.WARMING_READS,
        run -> {
          try {
            run.warm(shards.apply(run), slots);
          } catch (SqlException e) {
            LOG.debug("could not read an index of answers ahead", e);
          }
        });
  }

  /** The key's newest answer after a time, null if there is none, or {@link RunCopy#UNREAD}. */
  @Nullable Entry find(CallKey key, long afterMillis) {
    Entry newest = null;
    for (RunReader run : view.byShard().get(key.shard())) {
      long after = newest == null ? afterMillis : newest.storedAtMillis();
      Entry entry = run.find(key, after);
      if (RunCopy.UNREAD.equals(entry)) {
        return entry;
      } else if (entry != null && entry.storedAtMillis() > after) {
        newest = entry;
      }
    }
    return newest;
  }

  /**
   * For each key, the newest of what is known and what the runs have. If damage may have cost the
   * newest, the key gets {@link Stored#lost}. Blocks, and fails if it cannot tell.
   */
  Map<CallKey, Stored> read(Set<CallKey> keys, Map<CallKey, Stored> known) {
    return read(keys, known, cache.reads);
  }

  /** The same for small statements, whose reads do not queue behind a job's. */
  Map<CallKey, Stored> readForSmall(Set<CallKey> keys) {
    return read(keys, Map.of(), cache.smallReads);
  }

  private Map<CallKey, Stored> read(
      Set<CallKey> keys, Map<CallKey, Stored> known, RunCache.Slots slots) {
    while (true) {
      View tried = view;
      try {
        return read(tried, keys, known, slots);
      } catch (StoreException | MissingRun e) {
        // Only a run that the newest manifest still names is missing.
        refresh();
        if (!view.runs().equals(tried.runs())) {
          continue;
        }
        if (e instanceof MissingRun missing) {
          if (Retirements.isMarked(store, namespace)) {
            return new HashMap<>(known);
          }
          if (!AnswerFile.isMissing(store, missing.key)) {
            throw StoreException.unclear(
                "the store denied that it has " + store.uri(missing.key), null);
          }
        }
        throw e;
      }
    }
  }

  private Map<CallKey, Stored> read(
      View view, Set<CallKey> keys, Map<CallKey, Stored> known, RunCache.Slots slots) {
    ListMultimap<RunReader, CallKey> wanted = ArrayListMultimap.create();
    for (CallKey key : keys) {
      view.byShard().get(key.shard()).stream()
          .filter(run -> run.find(key, Stored.timeOf(known.get(key))) != null)
          .forEach(run -> wanted.put(run, key));
    }
    Map<CallKey, Stored> found = new ConcurrentHashMap<>(known);
    Map<CallKey, Long> lost = new ConcurrentHashMap<>();
    Concurrently.forEach(
        Multimaps.asMap(wanted).entrySet(),
        RUNS_AT_ONCE,
        each ->
            each.getKey()
                .read(
                    each.getValue(),
                    slots,
                    entry -> found.merge(entry.key(), entry.stored(), Stored::orNewer),
                    (key, newestMillis) -> {
                      lost.merge(key, newestMillis, Math::max);
                      losses.noteUnread(
                          key, StoreException.damaged(store.uri(each.getKey().file.key()), null));
                    }));
    lost.forEach(
        (key, newestMillis) -> found.merge(key, Stored.lost(newestMillis), Stored::orNewer));
    return found;
  }

  /** The segments of a series, which since store format 5 is only ever one. */
  List<AnswerFile> segmentsOf(long series) {
    return view.bySeries().get(series);
  }

  /** How many index blocks and pages the store has given. */
  long fetches() {
    return fetches.get();
  }

  List<RunReader> all() {
    return view.runs();
  }

  @Override
  public synchronized void close() {
    closed = true;
    install(EMPTY.manifest(), List.of());
  }
}
