package dev.lanternfish.calls.answers;

import com.google.common.collect.Lists;
import com.google.common.primitives.ImmutableLongArray;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lanternfish.calls.answers.SegmentListing.Listed;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings one namespace's fingerprints from the store into this node's index, reading nothing twice.
 * That is for segments alone. Runs are just listed, and their own indexes are fetched afterwards.
 */
final class SegmentLoader implements NamespaceGate.Loader {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentLoader.class);
  private static final int READS_AT_ONCE = 16;
  private static final int CONTROL_READS = 3;

  /** A segment can be merged away between the listing and the read, so a pass may well fail. */
  private static final int QUICK_PASSES = 3;

  private static final int MOST_PASSES = 120;
  private static final Duration REST = Duration.ofSeconds(2);

  /** Each fingerprint's bits and time, packed, since many reads wait at once. */
  private record Read(Segment.Name segment, ImmutableLongArray pairs) {}

  private final ObjectStore store;
  private final LocalAnswers local;
  private final AnswerIndex index;
  private final RunCache runs;
  private final long namespace;
  private final SegmentListing listing;
  private final AtomicInteger segmentsLeft = new AtomicInteger();

  /** The segments with replacements whose last read failed. */
  private final Map<Segment.Name, SqlException> unreadReplacements = new ConcurrentHashMap<>();

  /** The segments that the store has given in this pass, with damage. */
  private final Set<Segment.Name> damaged = ConcurrentHashMap.newKeySet();

  private volatile String lastFailure = "";
  private volatile boolean closed;

  SegmentLoader(
      ObjectStore store,
      LocalAnswers local,
      RunCache runs,
      long namespace,
      SegmentListing listing) {
    this.runs = runs;
    this.store = store;
    this.local = local;
    this.index = local.index;
    this.namespace = namespace;
    this.listing = listing;
  }

  /** It goes on trying for minutes, and then fails. The next load tries what is still unread. */
  @Override
  public CompletableFuture<Void> load(BitSet shards, Runnable ifSomeAreUnreadable) {
    return CompletableFuture.runAsync(
        () -> loadAll(shards, ifSomeAreUnreadable), Thread::startVirtualThread);
  }

  @Override
  public int segmentsLeft() {
    return segmentsLeft.get();
  }

  @Override
  public Optional<SqlException> unreadReplacement(int shard, Stored stored) {
    return unreadReplacements.entrySet().stream()
        .filter(each -> each.getKey().mayReplace(shard, stored))
        .map(Map.Entry::getValue)
        .findAny();
  }

  void close() {
    closed = true;
  }

  private void loadAll(BitSet shards, Runnable ifSomeAreUnreadable) {
    for (int pass = 1; !closed && !loadInTurn(shards, ifSomeAreUnreadable); pass++) {
      if (pass == MOST_PASSES) {
        throw StoreException.unclear(lastFailure, null);
      }
      if (pass == QUICK_PASSES + 1) {
        LOG.warn(
            "cannot yet load all answers in {}: {}", CacheNamespace.prefix(namespace), lastFailure);
      }
      if (pass >= QUICK_PASSES) {
        Uninterruptibles.sleepUninterruptibly(REST);
      }
    }
    if (!closed) {
      Runs listed = runs.of(namespace);
      Thread.startVirtualThread(() -> listed.warm(shards));
    }
  }

  /** Says whether it has read all. */
  private boolean loadInTurn(BitSet shards, Runnable ifSomeAreUnreadable) {
    synchronized (runs.of(namespace).loading) {
      return loadListed(shards, ifSomeAreUnreadable);
    }
  }

  private boolean loadListed(BitSet shards, Runnable ifSomeAreUnreadable) {
    int generation = index.generation();
    try {
      List<Listed> listed = refresh();
      List<Listed> unread = listed.stream().filter(each -> isUnread(each, shards)).toList();
      segmentsLeft.set(unread.size());
      damaged.clear();
      unreadReplacements.keySet().retainAll(Lists.transform(unread, Listed::name));
      unread.stream()
          .gather(Gatherers.mapConcurrent(READS_AT_ONCE, each -> read(each, shards)))
          .flatMap(Optional::stream)
          .forEach(read -> add(read, shards, generation));
      if (segmentsLeft.get() == 0) {
        return true;
      }
      if (unread.stream().anyMatch(RunListing::isMissing)
          || damaged.containsAll(Lists.transform(unread, Listed::name))
          || givesAny(listed.stream().filter(each -> !isUnread(each, shards)))) {
        ifSomeAreUnreadable.run();
      }
      return false;
    } catch (RuntimeException e) {
      lastFailure = String.valueOf(e.getMessage());
      return false;
    }
  }

  private boolean isUnread(Listed segment, BitSet shards) {
    return segment.name().mayHoldAny(shards)
        && !missing(shards, index.taken(namespace, segment.name())).isEmpty();
  }

  /** A store that lists its files and gives none of them is down, and they are not damaged. */
  private boolean givesAny(Stream<Listed> segments) {
    return segments.limit(CONTROL_READS).anyMatch(each -> read(each, new BitSet()).isPresent());
  }

  private Optional<Read> read(Listed segment, BitSet shards) {
    if (closed) {
      return Optional.empty();
    }
    try {
      if (RunListing.isMissing(segment)) {
        throw StoreException.missing(store.uri(segment.file().key()));
      }
      var pairs = ImmutableLongArray.builder();
      boolean whole =
          new SegmentReader(store, segment.file())
              .fingerprints(
                  missing(shards, index.taken(namespace, segment.name())),
                  some -> some.forEach(each -> pairs.add(each.bits()).add(each.storedAtMillis())));
      if (!whole && segment.name().replaces()) {
        throw StoreException.damaged(store.uri(segment.file().key()), null);
      }
      unreadReplacements.remove(segment.name());
      return Optional.of(new Read(segment.name(), pairs.build().trimmed()));
    } catch (RuntimeException e) {
      lastFailure = String.valueOf(e.getMessage());
      if (SqlException.from(e).state() == SqlState.DATA_CORRUPTED) {
        damaged.add(segment.name());
      }
      if (segment.name().replaces()) {
        unreadReplacements.put(segment.name(), doubt(segment, SqlException.from(e)));
      }
      return Optional.empty();
    }
  }

  private SqlException doubt(Listed segment, SqlException cause) {
    return new SqlException(
        cause.state(),
        ("a stored answer may have been replaced by one in \"%s\", which cannot be read: %s;"
                + " restore the file, ask afresh with model_cache = 'off', or use the older answers"
                + " by deleting the file and the manifest in \"%s\"")
            .formatted(
                store.uri(segment.file().key()),
                cause.getMessage(),
                store.uri(CacheNamespace.runPrefix(namespace))));
  }

  private void add(Read read, BitSet shards, int generation) {
    List<Fingerprint> fingerprints = new ArrayList<>();
    for (int i = 0; i < read.pairs().length(); i += 2) {
      fingerprints.add(new Fingerprint(read.pairs().get(i), read.pairs().get(i + 1)));
    }
    local.add(namespace, read.segment(), fingerprints);
    index.noteTaken(namespace, read.segment(), shards, generation);
    segmentsLeft.decrementAndGet();
  }

  /**
   * Lists the segments and then the runs, which is the way that answers move. The index forgets the
   * series that have moved. A missing segment of replacements is listed too, as one that cannot be
   * read.
   */
  private List<Listed> refresh() {
    Set<Long> moved = new HashSet<>();
    index.taken(namespace).forEach(segment -> moved.add(segment.series()));
    int known = moved.size();
    moved.removeAll(local.spooledSeries());
    List<Listed> listed = listing.refresh();
    listed.forEach(each -> moved.remove(each.name().series()));
    if (2 * moved.size() < known) {
      // Forgetting rewrites the whole table.
      moved.clear();
    } else if (!moved.isEmpty()) {
      // One listing can miss a series whose parts are being joined.
      listed = listing.refresh();
      listed.forEach(each -> moved.remove(each.name().series()));
    }
    List<String> replacements = runs.of(namespace).refresh();
    List<Listed> missing = RunListing.missingSegments(store, namespace, replacements, listed);
    // In loaded shards, only the index keeps the answers that these replaced from being used.
    missing.forEach(each -> moved.remove(each.name().series()));
    if (!moved.isEmpty()) {
      local.forgetSeries(namespace, moved);
    }
    return Stream.concat(listed.stream(), missing.stream()).toList();
  }

  static BitSet missing(BitSet wanted, BitSet had) {
    BitSet missing = (BitSet) wanted.clone();
    missing.andNot(had);
    return missing;
  }
}
