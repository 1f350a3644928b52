package dev.lanternfish.store.catalog;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.Requests;
import dev.lanternfish.store.StoreException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Follows the log. Entries count only once the {@link Head}, read after them, shows that they were
 * not pruned, and has been raised over them. Thread-safe.
 */
final class LogReader {
  private static final int ONE_AT_A_TIME = 4;

  private final ObjectStore store;
  private final CatalogLog log;
  private final WritePriority writes;
  private final RoundTrips roundTrips;
  private final AtomicReference<CatalogSnapshot> newest;

  /** The highest that is known. It is noted before a snapshot of its version is handed out. */
  private final AtomicReference<Raise> lastRaise =
      new AtomicReference<>(new Raise(CatalogSnapshot.ABSENT, null));

  private final CompletableFuture<SqlException> successor = new CompletableFuture<>();

  private record Raise(long version, @Nullable Instant at) {}

  LogReader(ObjectStore store, CatalogLog log, WritePriority writes, RoundTrips roundTrips) {
    this.store = store;
    this.log = log;
    this.writes = writes;
    this.roundTrips = roundTrips;
    newest = new AtomicReference<>(log.newestCheckpoint().orElse(CatalogSnapshot.EMPTY));
  }

  CatalogSnapshot cached() {
    return requireNonNull(newest.get());
  }

  /** Returns a version with every commit that was acknowledged before the call. */
  CatalogSnapshot catchUp() {
    CatalogSnapshot start = cached();
    try {
      CatalogSnapshot end = readOn(start);
      Optional<Head> head = end.lastEntry() == null ? Head.read(store) : Optional.of(head());
      if (head.isEmpty()) {
        // Format 1 has no head, and was never pruned.
        return advance(end);
      }
      requireSameLog(head.get(), start, end);

      if (head.get().floor() <= start.version()) {
        boolean behind = end.version() < head.get().version();
        while (end.version() < head.get().version()) {
          end = log.apply(log.require(end.version() + 1), end);
        }
        if (confirmRead(start.version() + 1, end, behind ? head() : head.get())) {
          return cached();
        }
      }
    } catch (SqlException e) {
      if (StoreException.isUnclear(e)) {
        throw e;
      }
      // What is wrong with a pruned entry does not matter.
      if (floor() <= start.version()) {
        if (e.state() == SqlState.DATA_CORRUPTED) {
          log.newestCheckpoint().ifPresent(this::requireOwn);
        }
        throw e;
      }
    }
    reloadCheckpoint();
    return catchUp();
  }

  /** Takes up a version whose last entry was just won. False if that was pruned. */
  boolean confirmWon(CatalogSnapshot next) {
    return confirm(next.version(), next, headBefore(next), head -> raise(head, next));
  }

  /** The same for another's entry. */
  boolean confirmRead(CatalogSnapshot next) {
    return confirmRead(next.version(), next, headBefore(next));
  }

  /** The entry's writer gets the first chance to raise the head. */
  private boolean confirmRead(long firstRead, CatalogSnapshot end, Head seen) {
    Predicate<Head> raise = head -> writes.write(() -> raise(head, end));
    return seen.version() >= end.version()
        ? confirm(firstRead, end, seen, raise)
        : writes.repair(waited -> confirm(firstRead, end, waited ? headBefore(end) : seen, raise));
  }

  /** The head, checked to be of the log that a version is about to be taken from. */
  private Head headBefore(CatalogSnapshot next) {
    CatalogSnapshot known = cached();
    Head head = head();
    requireSameLog(head, known, next);
    return head;
  }

  /**
   * A writer that was paused through a restore has put its entry among another store's, whose nodes
   * would stop there. So it takes away the entries that go on from its own log.
   */
  private void requireSameLog(Head head, CatalogSnapshot known, CatalogSnapshot end) {
    if (head.contradicts(known)) {
      if (log.newestCheckpoint().filter(this::isOfAnotherStore).isPresent()) {
        LongStream.rangeClosed(known.version() + 1, end.version())
            .forEach(number -> store.delete(CatalogLog.entryKey(number)));
      }
      throw replaced();
    }
  }

  private boolean isOfAnotherStore(CatalogSnapshot checkpoint) {
    Optional<StoreIdentity> own = StoreIdentity.of(cached());
    return own.isPresent() && !own.equals(StoreIdentity.of(checkpoint));
  }

  private boolean confirm(long firstRead, CatalogSnapshot end, Head seen, Predicate<Head> raise) {
    for (Head head = seen; head.floor() < firstRead; head = head()) {
      if (head.version() >= end.version() || raise.test(head)) {
        advance(end);
        return true;
      }
    }
    return false;
  }

  private boolean raise(Head head, CatalogSnapshot to) {
    Instant now = Instant.now().truncatedTo(ChronoUnit.MICROS);
    boolean raised = head.raise(store, to, now);
    if (raised) {
      note(new Raise(to.version(), now));
    }
    return raised;
  }

  Head head() {
    Head head = store.require(Head.KEY, () -> roundTrips.measure(() -> Head.read(store)));
    note(new Raise(head.version(), head.raisedAt()));
    return head;
  }

  private void note(Raise raise) {
    lastRaise.accumulateAndGet(raise, (a, b) -> a.version() >= b.version() ? a : b);
  }

  /** Whether a head that has been read is past a snapshot. */
  boolean isBehindHead(CatalogSnapshot snapshot) {
    return requireNonNull(lastRaise.get()).version() > snapshot.version();
  }

  /** The next entry after a snapshot. If the head is past that, the entry will lose its number. */
  Entry entryAfter(CatalogSnapshot base, Change change) {
    Raise last = requireNonNull(lastRaise.get());
    return Entry.of(base, last.version() == base.version() ? last.at() : null, change);
  }

  /** {@link Head#raisedAt} of a version that has been read, and not pruned. */
  Optional<Instant> raisedAt(long version) {
    Raise last = requireNonNull(lastRaise.get());
    return Optional.ofNullable(
        last.version() <= version ? last.at() : log.require(version + 1).previousRaisedAt());
  }

  long floor() {
    return Head.read(store).map(Head::floor).orElse(CatalogSnapshot.ABSENT);
  }

  private CatalogSnapshot readOn(CatalogSnapshot start) {
    for (CatalogSnapshot current = start; ; ) {
      // Far behind, as after a start, it overlaps the round trips.
      long first = current.version() + 1;
      int count =
          store.isRemote() && first - start.version() > ONE_AT_A_TIME ? Requests.AT_ONCE : 1;
      for (Optional<Entry> next :
          Requests.map(LongStream.range(first, first + count).boxed().toList(), log::read)) {
        if (next.isEmpty()) {
          return current;
        }
        current = log.apply(next.get(), current);
      }
    }
  }

  private void reloadCheckpoint() {
    long floor = head().floor();
    CatalogSnapshot found =
        log.newestCheckpoint()
            .filter(checkpoint -> checkpoint.version() >= floor)
            .orElseThrow(
                () ->
                    new SqlException(
                        SqlState.DATA_CORRUPTED,
                        "every checkpoint in \"%s\" is missing or damaged"
                            .formatted(log.checkpointFolder())));
    requireOwn(found);
    // Read for its time, since the checkpoint may be newer than the last head that was.
    var _ = head();
    advance(found);
  }

  private void requireOwn(CatalogSnapshot checkpoint) {
    if (isOfAnotherStore(checkpoint)) {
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
            .formatted(store.uri(Head.KEY)));
  }

  private CatalogSnapshot advance(CatalogSnapshot seen) {
    return newest.accumulateAndGet(seen, (a, b) -> a.version() >= b.version() ? a : b);
  }
}
