package dev.lanternfish.calls.answers;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Maps;
import com.google.common.collect.Table;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.core.ScratchException;
import dev.lanternfish.core.model.AnswerLifetime;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link Place} of every answer that is still in a segment, for the shards that this node has
 * loaded, with a note of which segments they came from. Compaction keeps those few, so it is built
 * anew at each start, and after a failure of the disk. Methods block.
 */
final class AnswerIndex implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(AnswerIndex.class);
  private static final Duration LATELY = Duration.ofMinutes(5);

  private final Path folder;
  private final Map<Long, PlaceTable> tables = new HashMap<>();
  private final Table<Long, Segment.Name, BitSet> taken = HashBasedTable.create();
  private boolean closed;
  private volatile boolean failed;
  private volatile int generation;
  private volatile long replacedAt;

  AnswerIndex(Path folder) {
    this.folder = folder;
  }

  synchronized @Nullable Place get(long namespace, CallKey key) {
    return tables.get(namespace) instanceof PlaceTable table
        ? table.get(Fingerprint.bitsOf(key))
        : null;
  }

  /** The places of those of a page that are wanted, by their positions. */
  synchronized @Nullable Place[] get(long namespace, long[] fingerprints, IntPredicate wanted) {
    @Nullable Place[] places = new Place[fingerprints.length];
    if (tables.get(namespace) instanceof PlaceTable table) {
      table.prefetch(fingerprints, wanted);
      for (int i = 0; i < places.length; i++) {
        places[i] = wanted.test(i) ? table.get(fingerprints[i]) : null;
      }
    }
    return places;
  }

  /** Returns the positions of the entries that it left out, since it knows newer ones. */
  synchronized BitSet put(long namespace, long[] fingerprints, List<Place> places) {
    BitSet outdated = new BitSet();
    if (change(namespace, old -> old.withRoomFor(fingerprints.length))
        instanceof PlaceTable table) {
      table.prefetch(fingerprints, _ -> true);
      for (int i = 0; i < fingerprints.length; i++) {
        long bits = fingerprints[i];
        if (table.get(bits) instanceof Place known
            && known.storedAtMillis() > places.get(i).storedAtMillis()) {
          outdated.set(i);
        } else {
          table.put(bits, places.get(i));
        }
      }
    }
    return outdated;
  }

  /**
   * Adds what a segment has, except where a newer answer is known. One that is known already is
   * forgotten with this segment from now on.
   *
   * @param replaced hears the fingerprints that had an older one
   */
  synchronized void add(
      long namespace, Segment.Name segment, List<Fingerprint> fingerprints, LongConsumer replaced) {
    if (change(namespace, old -> old.withRoomFor(fingerprints.size()))
        instanceof PlaceTable table) {
      for (Fingerprint each : fingerprints) {
        Place known = table.get(each.bits());
        if (known == null || known.storedAtMillis() < each.storedAtMillis()) {
          table.put(
              each.bits(),
              Place.inStore(each.storedAtMillis(), segment.series(), segment.expiresAtMillis()));
          if (known != null) {
            replaced.accept(each.bits());
          }
        } else if (known.storedAtMillis() == each.storedAtMillis()) {
          table.put(each.bits(), known.inSeries(segment.series()));
        }
      }
    }
  }

  /** The shards whose fingerprints were taken from the segment. */
  synchronized BitSet taken(long namespace, Segment.Name segment) {
    return taken.get(namespace, segment) instanceof BitSet shards
        ? (BitSet) shards.clone()
        : new BitSet();
  }

  synchronized Set<Segment.Name> taken(long namespace) {
    return new HashSet<>(taken.row(namespace).keySet());
  }

  /** An index that has replaced the one of that generation does not have them. */
  synchronized void noteTaken(long namespace, Segment.Name segment, BitSet shards, int generation) {
    if (isSound(generation)) {
      taken.row(namespace).computeIfAbsent(segment, _ -> new BitSet()).or(shards);
    }
  }

  synchronized void forgetSeries(long namespace, Set<Long> series) {
    taken.row(namespace).keySet().removeIf(segment -> series.contains(segment.series()));
    change(namespace, table -> table.retaining(place -> !series.contains(place.series())));
  }

  synchronized void expire(Lifetimes lifetimes, long nowMillis) {
    for (long namespace : List.copyOf(taken.rowKeySet())) {
      taken
          .row(namespace)
          .keySet()
          .removeIf(segment -> segment.expiry(lifetimes.of(namespace)) <= nowMillis);
    }
    for (long namespace : namespaces()) {
      AnswerLifetime lifetime = lifetimes.of(namespace);
      change(
          namespace,
          table ->
              table.retaining(
                  place ->
                      lifetime.expiry(place.storedAtMillis(), place.expiresAtMillis())
                          > nowMillis));
    }
  }

  /** The local files that some place points to. */
  synchronized BitSet files() {
    BitSet files = new BitSet();
    tables.values().stream().flatMap(PlaceTable::places).forEach(place -> files.set(place.file()));
    return files;
  }

  synchronized List<Long> namespaces() {
    return List.copyOf(Maps.filterValues(tables, table -> !table.isEmpty()).keySet());
  }

  synchronized void forEachFingerprint(long namespace, LongConsumer action) {
    if (tables.get(namespace) instanceof PlaceTable table) {
      table.fingerprints().forEach(action);
    }
  }

  synchronized void erase(long namespace) {
    try (PlaceTable _ = tables.remove(namespace)) {
      taken.row(namespace).clear();
    }
  }

  synchronized long size(long namespace) {
    return tables.get(namespace) instanceof PlaceTable table ? table.size() : 0;
  }

  synchronized long diskBytes() {
    return tables.values().stream().mapToLong(PlaceTable::diskBytes).sum();
  }

  /** Until it is replaced, a miss here says nothing. */
  boolean hasFailed() {
    return failed;
  }

  /** A disk that is full lets an empty index open, and fails it again once it is loaded. */
  boolean hasFailedLately() {
    return failed || (generation > 0 && System.nanoTime() - replacedAt < LATELY.toNanos());
  }

  /** How often it has been replaced. */
  int generation() {
    return generation;
  }

  /** Whether it is still of that generation, and has all that it was given. */
  boolean isSound(int generation) {
    return !failed && this.generation == generation;
  }

  /** After a failure, starts again with nothing. If it says so, every shard must be loaded anew. */
  synchronized boolean replaceIfFailed() {
    if (!failed) {
      return false;
    }
    clear();
    replacedAt = System.nanoTime();
    generation = generation() + 1;
    failed = false;
    return true;
  }

  /** The namespace's table after the change, or null if the disk refused that. */
  @CanIgnoreReturnValue
  private @Nullable PlaceTable change(long namespace, UnaryOperator<PlaceTable> change) {
    if (closed || failed) {
      return null;
    }
    try {
      PlaceTable table =
          change.apply(
              tables.get(namespace) instanceof PlaceTable old ? old : new PlaceTable(folder, 0));
      tables.put(namespace, table);
      return table;
    } catch (ScratchException e) {
      failed = true;
      // What it has may be replaced by what it could not take.
      clear();
      LOG.warn("the index of answers failed, and will be loaded anew: {}", e.getMessage());
      return null;
    }
  }

  private void clear() {
    tables.values().forEach(PlaceTable::close);
    tables.clear();
    taken.clear();
  }

  @Override
  public synchronized void close() {
    closed = true;
    clear();
  }
}
