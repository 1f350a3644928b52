package dev.lanternfish.calls.answers;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.cluster.ShardAssignment;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.StoreException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One namespace's files, as the manifest last named them to this node, and the readers of its runs.
 * A missing run fails the look-ups that need it. Any thread may use it.
 *
 * <p>An owner has indexed the segments of its shards, and mostly bought their answers itself. So a
 * run that was merged from segments since its last load tells it nothing, and stays unopened until
 * the index forgets those. See {@link RunReader#indexedAfterMillis}.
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

  private boolean closed;

  Runs(ObjectStore store, long namespace, RunCache cache, Manifests manifests) {
    this.store = store;
    this.namespace = namespace;
    this.cache = cache;
    this.manifests = manifests;
  }

  /**
   * Takes up a manifest that is read after this call begins, and that callers share. All its runs
   * are searched from then on. Blocks.
   */
  @CanIgnoreReturnValue
  Manifest refresh() {
    long before = refreshesBegun;
    synchronized (refreshing) {
      if (refreshEnded <= before) {
        refreshesBegun = refreshesBegun + 1;
        Manifest manifest = manifests.read(namespace);
        synchronized (this) {
          install(manifest, readersOf(view, manifest, Long.MAX_VALUE));
          searchAll();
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
    long before = changes;
    View old = view;
    if (before == 0
        || !(manifests.peek(namespace, old.manifest()).orElse(null) instanceof Manifest next)) {
      return;
    }
    if (next.version() <= old.manifest().version()) {
      // Its writer lags, or the manifest was deleted and counts from one again.
      refresh();
      return;
    }
    // The new runs have the answers of the runs that are gone, and else only those of segments.
    long indexedAfter =
        old.runs().stream()
            .filter(run -> !next.names(run.file.key()))
            .mapToLong(RunReader::newestUnindexedMillis)
            .max()
            .orElse(Long.MIN_VALUE);
    List<RunReader> readers = readersOf(old, next, indexedAfter);
    warm(readers.stream().filter(run -> run.indexedAfterMillis > Long.MIN_VALUE).toList(), shards);
    synchronized (this) {
      if (changes == before) {
        install(next, readers);
      } else {
        Sets.difference(Set.copyOf(readers), Set.copyOf(old.runs())).forEach(RunReader::close);
      }
    }
  }

  private List<RunReader> readersOf(View old, Manifest manifest, long indexedAfterMillis) {
    Map<AnswerFile, RunReader> known = Maps.uniqueIndex(old.runs(), run -> run.file);
    return manifest.runs().stream()
        .sorted(AnswerFile.SMALLEST_FIRST)
        .map(
            file ->
                known.get(file) instanceof RunReader run
                    ? run
                    : new RunReader(
                        store, file, cache, fetches::incrementAndGet, indexedAfterMillis))
        .toList();
  }

  private synchronized void install(Manifest manifest, List<RunReader> readers) {
    Set<RunReader> unused = new HashSet<>(view.runs());
    unused.addAll(readers);
    view = closed ? EMPTY : View.of(manifest, readers);
    view.runs().forEach(unused::remove);
    unused.forEach(RunReader::close);
    changes = changes + 1;
  }

  /** From now on, no look-up passes over a run because the index should have its answers. */
  synchronized void searchAll() {
    for (RunReader run : view.runs()) {
      if (run.indexedAfterMillis != Long.MAX_VALUE) {
        run.indexedAfterMillis = Long.MAX_VALUE;
        changes = changes + 1;
      }
    }
  }

  /** Blocks. What it cannot read now is read when a look-up needs it. */
  void warm(BitSet shards) {
    warm(view.runs(), shards);
  }

  private static void warm(List<RunReader> runs, BitSet shards) {
    var slots = new Semaphore(RunReader.WARMING_READS);
    Concurrently.forEach(
        runs,
        RunReader.WARMING_READS,
        run -> {
          try {
            run.warm(shards, slots);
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
    while (true) {
      View tried = view;
      try {
        return read(tried, keys, known);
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

  private static Map<CallKey, Stored> read(
      View view, Set<CallKey> keys, Map<CallKey, Stored> known) {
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
                    entry -> found.merge(entry.key(), entry.stored(), Stored::orNewer),
                    (key, newestMillis) -> lost.merge(key, newestMillis, Math::max)));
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
