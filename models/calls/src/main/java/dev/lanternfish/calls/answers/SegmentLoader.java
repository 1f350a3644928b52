package dev.lanternfish.calls.answers;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lanternfish.calls.answers.SegmentListing.Listed;
import dev.lanternfish.store.ObjectStore;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Brings one shelf's fingerprints from the store into this node's index, reading nothing twice. */
final class SegmentLoader implements ShelfGate.Loader {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentLoader.class);
  private static final int READS_AT_ONCE = 16;

  /** A segment can be merged away between the listing and the read, so a pass may well fail. */
  private static final int QUICK_PASSES = 3;

  private static final int MOST_PASSES = 120;
  private static final Duration REST = Duration.ofSeconds(2);

  private final ObjectStore store;
  private final AnswerIndex index;
  private final long shelf;
  private final SegmentListing listing;
  private final AtomicInteger segmentsLeft = new AtomicInteger();
  private volatile String lastFailure = "";
  private volatile boolean closed;

  SegmentLoader(ObjectStore store, AnswerIndex index, long shelf, SegmentListing listing) {
    this.store = store;
    this.index = index;
    this.shelf = shelf;
    this.listing = listing;
  }

  /** It goes on trying for minutes. What is still unread then is tried by the next load. */
  @Override
  public CompletableFuture<Void> load(BitSet shards) {
    return CompletableFuture.runAsync(() -> loadAll(shards), Thread::startVirtualThread);
  }

  @Override
  public int segmentsLeft() {
    return segmentsLeft.get();
  }

  void close() {
    closed = true;
  }

  private void loadAll(BitSet shards) {
    for (int pass = 1; pass <= MOST_PASSES && !closed && !loadListed(shards); pass++) {
      if (pass == QUICK_PASSES + 1) {
        LOG.warn("cannot yet load all answers in {}: {}", Shelf.prefix(shelf), lastFailure);
      }
      if (pass >= QUICK_PASSES) {
        Uninterruptibles.sleepUninterruptibly(REST);
      }
    }
  }

  /** Says whether it has read all. */
  private synchronized boolean loadListed(BitSet shards) {
    long now = System.currentTimeMillis();
    try {
      List<Listed> unread =
          listing.refresh().stream()
              .filter(each -> each.name().expiresAtMillis() > now)
              .filter(each -> each.name().mayHoldAny(shards))
              .filter(each -> !missing(shards, index.taken(shelf, each.name())).isEmpty())
              .toList();
      segmentsLeft.set(unread.size());
      return !unread.stream()
          .gather(Gatherers.mapConcurrent(READS_AT_ONCE, each -> load(each, shards)))
          .toList()
          .contains(false);
    } catch (RuntimeException e) {
      lastFailure = String.valueOf(e.getMessage());
      return false;
    }
  }

  private boolean load(Listed segment, BitSet shards) {
    if (closed) {
      return false;
    }
    try {
      BitSet taken = index.taken(shelf, segment.name());
      new SegmentReader(store, segment.file())
          .fingerprints(missing(shards, taken), some -> index.add(shelf, segment.name(), some));
      taken.or(shards);
      index.noteTaken(shelf, segment.name(), taken);
      segmentsLeft.decrementAndGet();
      return true;
    } catch (RuntimeException e) {
      lastFailure = String.valueOf(e.getMessage());
      return false;
    }
  }

  static BitSet missing(BitSet wanted, BitSet had) {
    BitSet missing = (BitSet) wanted.clone();
    missing.andNot(had);
    return missing;
  }
}
