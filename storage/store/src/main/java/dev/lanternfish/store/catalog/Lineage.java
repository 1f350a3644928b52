package dev.lanternfish.store.catalog;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.ObjectStore;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks that what the store shows goes on from the log that this process has followed, and is not
 * of a copy, a restored store or one that has gone back. Thread-safe.
 */
final class Lineage {
  private static final Logger LOG = LoggerFactory.getLogger(Lineage.class);

  /** Each write that is cut off can take a copy back one version. A head further back is stale. */
  private static final int MOST_UNDONE_RAISES = 8;

  private final ObjectStore store;
  private final CatalogLog log;
  private final Supplier<CatalogSnapshot> newest;
  private final CompletableFuture<SqlException> successor = new CompletableFuture<>();

  /**
   * @param newest the newest version that this process has taken up
   */
  Lineage(ObjectStore store, CatalogLog log, Supplier<CatalogSnapshot> newest) {
    this.store = store;
    this.log = log;
    this.newest = newest;
  }

  /** A node's first read comes before anything has told a store from its copy. */
  void requireInPlace(CatalogSnapshot read) {
    StoreIdentity.of(read).ifPresent(own -> Catalogs.requireAt(store, own.location()));
  }

  /**
   * A writer that was paused through a restore has put its entry among another store's, whose nodes
   * would stop there. So it takes away the entries that go on from its own log.
   */
  void requireSameLog(Head head, CatalogSnapshot known, CatalogSnapshot end) {
    if (head.contradicts(known) && !lostOnlyItsLastRaises(head, known)) {
      if (log.newestCheckpoint().filter(this::isOfAnotherStore).isPresent()) {
        LongStream.rangeClosed(known.version() + 1, end.version())
            .forEach(number -> store.delete(CatalogLog.entryKey(number)));
      }
      throw replaced();
    }
  }

  /** A store that was put back or replaced lacks the entries too. */
  private boolean lostOnlyItsLastRaises(Head head, CatalogSnapshot known) {
    long behind = known.version() - head.version();
    if (behind < 1
        || behind > MOST_UNDONE_RAISES
        || log.read(known.version()).filter(it -> it.id().equals(known.lastEntry())).isEmpty()) {
      return false;
    }
    requireLinked(head, known);
    LOG.warn("The head has gone back from version {} to {}", known.version(), head.version());
    return true;
  }

  /** Throws unless the log leads from the earlier of the two to the later. */
  void requireLinked(Head head, CatalogSnapshot snapshot) {
    if (head.version() < snapshot.version()) {
      log.requireChain(head.version(), head.entry(), snapshot.version(), snapshot.lastEntry());
    } else {
      log.requireChain(snapshot.version(), snapshot.lastEntry(), head.version(), head.entry());
    }
  }

  private boolean isOfAnotherStore(CatalogSnapshot checkpoint) {
    Optional<StoreIdentity> own = StoreIdentity.of(newest.get());
    return own.isPresent() && !own.equals(StoreIdentity.of(checkpoint));
  }

  void requireOwn(CatalogSnapshot checkpoint) {
    if (isOfAnotherStore(checkpoint)) {
      successor.complete(replaced());
      throw replaced();
    }
  }

  /** After a failed read. Throws if the place now holds a store in another folder. */
  void requireNoSuccessor() {
    if (store.isRemote() && !RestoredStore.orPlace(store).isAt(store.uri(""))) {
      successor.complete(replaced());
      throw replaced();
    }
  }

  CompletableFuture<SqlException> whenReplaced() {
    return successor.copy();
  }

  private SqlException replaced() {
    return new SqlException(
        SqlState.DATA_CORRUPTED,
        "\"%s\" has gone back, or to another log: the store was replaced while this node ran"
            .formatted(store.uri(Heads.MAIN)));
  }
}
