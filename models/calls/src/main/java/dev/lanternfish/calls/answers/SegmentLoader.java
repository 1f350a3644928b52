package dev.lanternfish.calls.answers;

import com.google.common.collect.Lists;
import dev.lanternfish.store.ObjectStore;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Brings one shelf's answers from the store to this node's disk, reading nothing twice. */
final class SegmentLoader implements ShelfGate.Loader {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentLoader.class);
  private static final int READS_AT_ONCE = 16;
  private static final int ENTRIES_PER_PUT = 4096;
  private static final long BYTES_AT_ONCE = 8 << 20;

  /**
   * A segment can be merged away between the listing and the read, and its successor listed next.
   */
  private static final int PASSES = 3;

  private record Read(Segment.Selection selection, List<Entry> entries) {}

  private final ObjectStore store;
  private final LocalAnswers local;
  private final Shelf shelf;
  private final AtomicInteger segmentsLeft = new AtomicInteger();

  SegmentLoader(ObjectStore store, LocalAnswers local, Shelf shelf) {
    this.local = local;
    this.store = store;
    this.shelf = shelf;
  }

  /** What cannot be read is left out, and tried again by the next load. */
  @Override
  public CompletableFuture<Void> load(BitSet shards) {
    return CompletableFuture.runAsync(() -> loadAll(shards), Thread::startVirtualThread);
  }

  @Override
  public int segmentsLeft() {
    return segmentsLeft.get();
  }

  private synchronized void loadAll(BitSet shards) {
    try {
      for (int pass = 0; pass < PASSES; pass++) {
        if (loadListed(shards)) {
          return;
        }
      }
      LOG.warn("some answers in {} could not be read", shelf.prefix());
    } catch (RuntimeException e) {
      LOG.warn("could not load answers from the store: {}", e.getMessage());
    }
  }

  /** The oldest first, which is the order in which a replay asks. */
  private boolean loadListed(BitSet shards) {
    long now = System.currentTimeMillis();
    List<Segment.Name> names =
        store.list(shelf.prefix()).stream()
            .flatMap(file -> Segment.Name.parse(file.key()).stream())
            .filter(name -> name.expiresAtMillis() > now)
            .filter(name -> name.mayHoldAny(shards))
            .filter(name -> !missing(shards, local.taken(shelf, name)).isEmpty())
            .toList();
    segmentsLeft.set(names.size());
    for (List<Segment.Name> batch : Lists.partition(names, READS_AT_ONCE)) {
      loadBatch(batch, shards, now);
    }
    return segmentsLeft.getAndSet(0) == 0;
  }

  /** Round trips are what a load waits for, so many are open at once unless they bring a lot. */
  private void loadBatch(List<Segment.Name> names, BitSet shards, long now) {
    List<Segment.Selection> selections =
        readAll(
                names,
                READS_AT_ONCE,
                name ->
                    Segment.select(store, shelf, name, missing(shards, local.taken(shelf, name))))
            .toList();
    long largest = selections.stream().mapToLong(Segment.Selection::bytes).max().orElse(0);
    int atOnce = Math.clamp(BYTES_AT_ONCE / (largest + 1), 2, READS_AT_ONCE);
    readAll(
            selections,
            atOnce,
            selection -> new Read(selection, Segment.read(store, selection, now)))
        .forEach(this::keep);
  }

  /** In the order given, and without those that fail. */
  private static <T, R> Stream<R> readAll(List<T> sources, int atOnce, Function<T, R> reader) {
    return sources.stream()
        .gather(Gatherers.mapConcurrent(atOnce, source -> tryRead(source, reader)))
        .flatMap(Optional::stream);
  }

  private static <T, R> Optional<R> tryRead(T source, Function<T, R> reader) {
    try {
      return Optional.of(reader.apply(source));
    } catch (RuntimeException e) {
      LOG.debug("could not read a segment: {}", e.getMessage());
      return Optional.empty();
    }
  }

  private void keep(Read read) {
    Lists.partition(read.entries(), ENTRIES_PER_PUT).forEach(this::keepUnlessOlder);
    Segment.Name name = read.selection().name();
    BitSet taken = local.taken(shelf, name);
    taken.or(read.selection().exhausted());
    local.noteTaken(shelf, name, taken);
    segmentsLeft.decrementAndGet();
  }

  /** A statement may have paid for a fresher answer while the load was under way. */
  private void keepUnlessOlder(List<Entry> entries) {
    List<@Nullable Stored> kept = local.get(shelf, Lists.transform(entries, Entry::key));
    local.put(
        IntStream.range(0, entries.size())
            .filter(
                i ->
                    !(kept.get(i) instanceof Stored had)
                        || had.storedAtMillis() < entries.get(i).stored().storedAtMillis())
            .mapToObj(entries::get)
            .toList());
  }

  static BitSet missing(BitSet wanted, BitSet had) {
    BitSet missing = (BitSet) wanted.clone();
    missing.andNot(had);
    return missing;
  }
}
