package dev.lanternfish.calls.answers;

import dev.lanternfish.store.ObjectStore;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Brings one shelf's answers from the store to this node's disk, reading nothing twice. */
final class SegmentLoader implements ShelfGate.Loader {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentLoader.class);
  private static final int READS_AT_ONCE = 3;

  /**
   * A segment can be merged away between the listing and the read, and its successor listed next.
   */
  private static final int PASSES = 3;

  private record Read(Segment.Name name, BitSet taken, Optional<Segment.Contents> contents) {}

  private final ObjectStore store;
  private final LocalAnswers local;
  private final Shelf shelf;
  private final AtomicLong segmentsLoaded = new AtomicLong();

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
  public long progress() {
    return segmentsLoaded.get();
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

  /** The oldest first, so that a newer answer to the same request wins. */
  private boolean loadListed(BitSet shards) {
    long now = System.currentTimeMillis();
    List<Segment.Name> names =
        store.list(shelf.prefix()).stream()
            .flatMap(file -> Segment.Name.parse(file.key()).stream())
            .filter(name -> name.expiresAtMillis() > now)
            .filter(name -> !missing(shards, local.taken(shelf, name)).isEmpty())
            .toList();
    return names.stream()
        .gather(
            Gatherers.mapConcurrent(
                READS_AT_ONCE, name -> read(name, local.taken(shelf, name), shards, now)))
        .map(this::keep)
        .reduce(true, Boolean::logicalAnd);
  }

  private Read read(Segment.Name name, BitSet taken, BitSet shards, long now) {
    try {
      return new Read(
          name, taken, Optional.of(Segment.read(store, shelf, name, missing(shards, taken), now)));
    } catch (RuntimeException e) {
      LOG.debug("could not read segment {}: {}", name, e.getMessage());
      return new Read(name, taken, Optional.empty());
    }
  }

  private boolean keep(Read read) {
    read.contents()
        .ifPresent(
            contents -> {
              local.put(contents.entries());
              segmentsLoaded.incrementAndGet();
              read.taken().or(contents.exhausted());
              local.noteTaken(shelf, read.name(), read.taken());
            });
    return read.contents().isPresent();
  }

  static BitSet missing(BitSet wanted, BitSet had) {
    BitSet missing = (BitSet) wanted.clone();
    missing.andNot(had);
    return missing;
  }
}
