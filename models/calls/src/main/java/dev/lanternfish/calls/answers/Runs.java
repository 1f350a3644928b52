package dev.lanternfish.calls.answers;

import dev.lanternfish.calls.answers.SegmentListing.Listed;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.StoreException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One namespace's runs, as last listed. A missing one fails the look-ups in its shards. Any thread
 * may use it.
 */
final class Runs implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Runs.class);
  private static final int RUNS_AT_ONCE = 16;

  /** Held during a load. A namespace has a loader for each of its gateways. */
  final Object loading = new Object();

  private final ObjectStore store;
  private final long namespace;
  private final RunCache cache;
  private final Object listing = new Object();
  private final AtomicLong fetches = new AtomicLong();
  private volatile List<RunReader> runs = List.of();
  private final AtomicBoolean changed = new AtomicBoolean();
  private volatile boolean lacksFiles;
  private boolean closed;

  Runs(ObjectStore store, long namespace, RunCache cache) {
    this.store = store;
    this.namespace = namespace;
    this.cache = cache;
  }

  /** Returns the keys of the segments of replacements that should exist. Blocks. */
  List<String> refresh() {
    synchronized (listing) {
      RunListing.Found found = RunListing.find(store, namespace);
      install(found.runs());
      return found.replacements();
    }
  }

  /**
   * Checks a changed listing against the manifest. While a file is missing, it also lists again, to
   * see that file restored. Blocks.
   */
  void lookForMissingFiles() {
    if (!changed.getAndSet(false) && !lacksFiles) {
      return;
    }
    try {
      Optional<SqlException> missing = Manifest.missingFiles(store, namespace);
      if (lacksFiles || missing.isPresent()) {
        refresh();
      }
      if (!lacksFiles) {
        missing.ifPresent(error -> LOG.warn("answers are missing: {}", error.getMessage()));
      }
      lacksFiles = missing.isPresent();
    } catch (RuntimeException e) {
      changed.set(true);
      LOG.debug("missing answers will be looked for again", e);
    }
  }

  /** A file that was restored under its name counts as another. */
  private synchronized void install(List<Listed> listed) {
    Map<Listed, RunReader> old = new HashMap<>();
    runs.forEach(run -> old.put(run.listed, run));
    if (!old.keySet().equals(Set.copyOf(listed))) {
      changed.set(true);
    }
    // Smaller runs are mostly newer, and a hit in one spares the search of those that are older.
    runs =
        listed.stream()
            .filter(_ -> !closed)
            .sorted(Listed.SMALLEST_FIRST)
            .map(
                each ->
                    old.remove(each) instanceof RunReader known
                        ? known
                        : new RunReader(store, each, cache, fetches::incrementAndGet))
            .toList();
    old.values().forEach(RunReader::close);
  }

  /** Blocks. What it cannot read now is read when a look-up needs it. */
  void warm(BitSet shards) {
    for (RunReader run : runs) {
      try {
        run.warm(shards);
      } catch (SqlException e) {
        LOG.debug("could not read an index of answers ahead", e);
      }
    }
  }

  /** The key's newest answer after a time, null if there is none, or {@link RunCopy#UNREAD}. */
  @Nullable Entry find(CallKey key, long afterMillis) {
    Entry newest = null;
    for (RunReader run : runs) {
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
      List<RunReader> tried = runs;
      try {
        return read(tried, keys, known);
      } catch (StoreException | MissingRun e) {
        refresh();
        if (runs.equals(tried)) {
          throw e;
        }
      }
    }
  }

  private static Map<CallKey, Stored> read(
      List<RunReader> runs, Set<CallKey> keys, Map<CallKey, Stored> known) {
    Map<CallKey, Stored> found = new ConcurrentHashMap<>(known);
    Map<CallKey, Long> lost = new ConcurrentHashMap<>();
    Concurrently.forEach(
        runs,
        RUNS_AT_ONCE,
        run -> {
          List<CallKey> wanted =
              keys.stream()
                  .filter(key -> run.find(key, Stored.timeOf(known.get(key))) != null)
                  .toList();
          if (!wanted.isEmpty()) {
            run.read(
                wanted,
                entry -> found.merge(entry.key(), entry.stored(), Stored::orNewer),
                (key, newestMillis) -> lost.merge(key, newestMillis, Math::max));
          }
        });
    lost.forEach(
        (key, newestMillis) -> found.merge(key, Stored.lost(newestMillis), Stored::orNewer));
    return found;
  }

  /** How many index blocks and pages the store has given. */
  long fetches() {
    return fetches.get();
  }

  List<RunReader> all() {
    return runs;
  }

  @Override
  public synchronized void close() {
    closed = true;
    install(List.of());
  }
}
