package dev.lanternfish.store.catalog;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.Requests;
import dev.lanternfish.store.StoreException;
import dev.lanternfish.store.catalog.CatalogLog.OverruledException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Follows the log. Entries count only once the {@link Head}, read after them, shows that they were
 * not pruned, and both its copies have been raised over them. Thread-safe.
 */
final class LogReader {
  private static final int ONE_AT_A_TIME = 4;
  private static final int ROUND_TRIPS_TO_WIN = 4;

  /** A read or commit that is overruled more often has met damage, and no race. */
  static final int MOST_RIVALS = 8;

  final Lineage lineage;

  private final ObjectStore store;
  private final CatalogLog log;
  private final HeadWriter writer;
  private final WritePriority writes;
  private final RoundTrips roundTrips;
  private final AtomicReference<CatalogSnapshot> newest;

  /** The highest that is known. It is noted before a snapshot of its version is handed out. */
  private final AtomicReference<Raise> lastRaise =
      new AtomicReference<>(new Raise(CatalogSnapshot.ABSENT, null));

  /** The highest floor of a head that confirmed a snapshot here. */
  private final AtomicLong confirmedFloor = new AtomicLong();

  private volatile boolean trusting;

  /** When the store last showed this process which version is the newest, or null. */
  private volatile @Nullable Long confirmedAt;

  /** The entry that this process is about to send, or null. */
  private volatile @Nullable Upcoming upcoming;

  private volatile CompletableFuture<?> lastLookAhead = CompletableFuture.completedFuture(null);

  private record Upcoming(long number, CompletableFuture<Boolean> wins) {}

  record Raise(long version, @Nullable Instant at) {}

  /** What a process has seen of the heads. See the fields of the same names. */
  record Progress(Raise lastRaise, long confirmedFloor, long durable) {}

  LogReader(ObjectStore store, CatalogLog log, WritePriority writes, RoundTrips roundTrips) {
    this.store = store;
    this.log = log;
    writer = new HeadWriter(store, writes::noteDurable);
    this.writes = writes;
    this.roundTrips = roundTrips;
    newest = new AtomicReference<>(log.newestCheckpoint().orElse(CatalogSnapshot.EMPTY));
    lineage = new Lineage(store, log, this::cached);
  }

  CatalogSnapshot cached() {
    return requireNonNull(newest.get());
  }

  /** Returns a version with every commit that was acknowledged before the call. */
  CatalogSnapshot catchUp() {
    CatalogSnapshot start = cached();
    if (isStillNewest(start)) {
      return cached();
    }
    try {
      if (followPastRivals(start)) {
        return cached();
      }
    } catch (SqlException e) {
      if (StoreException.isUnclear(e)) {
        throw e;
      }
      // What is wrong with a pruned entry does not matter.
      if (floorOfBoth() <= start.version()) {
        if (e.state() == SqlState.DATA_CORRUPTED) {
          log.newestCheckpoint().ifPresent(lineage::requireOwn);
        }
        throw e;
      }
    }
    reloadCheckpoint();
    return catchUp();
  }

  /**
   * Asks in one round trip. False if anything is new or amiss, which the full read looks into. The
   * heads alone would not do: an entry is dated before they are raised. See {@link Head#raisedAt}.
   */
  private boolean isStillNewest(CatalogSnapshot known) {
    if (!store.isRemote() || !isDurable(known) || isBehindHead(known)) {
      return false;
    }
    try {
      if (upcoming instanceof Upcoming own
          && own.number() == known.version() + 1
          && !own.wins().isDone()) {
        // If that wins, there was no entry when this read began.
        if (headsAt(known).isEmpty()) {
          return false;
        }
        roundTrips.clock().await(own.wins(), roundTrips.times(ROUND_TRIPS_TO_WIN, Duration.ZERO));
        return own.wins().getNow(false) || lookAhead(known).get().isEmpty();
      }
      CompletableFuture<Optional<Entry>> next = lookAhead(known);
      return headsAt(known).isPresent() && next.get().isEmpty();
    } catch (ExecutionException e) {
      return requireClear(SqlException.from(e.getCause() instanceof Throwable cause ? cause : e));
    } catch (SqlException e) {
      return requireClear(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw StoreException.unclear("interrupted while reading the catalog", e);
    }
  }

  private CompletableFuture<Optional<Entry>> lookAhead(CatalogSnapshot known) {
    CompletableFuture<Optional<Entry>> next =
        CompletableFuture.supplyAsync(
            () -> log.read(known.version() + 1), Thread::startVirtualThread);
    lastLookAhead = next;
    return next;
  }

  /** A store that does not answer would not answer the full read either. */
  private static boolean requireClear(SqlException failure) {
    if (StoreException.isUnclear(failure)) {
      throw failure;
    }
    return false;
  }

  /**
   * Reads the heads. Empty unless both name a confirmed version, in which case no later one had
   * been acknowledged or served when the call began.
   */
  Optional<Heads> headsAt(CatalogSnapshot confirmed) {
    Optional<Heads> heads =
        roundTrips
            .measure(() -> Heads.read(store))
            .filter(both -> both.name(confirmed) && isDurable(confirmed));
    if (heads.isPresent()) {
      note(heads.get().head());
      noteConfirmed(heads.get());
    }
    return heads;
  }

  /**
   * Keeps reads off the key of an entry that is about to be sent. A distributed MinIO makes a write
   * sleep for 250 ms or more if it meets one.
   */
  void expectEntry(long number, CompletableFuture<Boolean> wins) {
    upcoming = new Upcoming(number, wins);
  }

  /** Waits briefly for a read of that key. The entry's win proves nothing to a later read. */
  void beforeSending() {
    upcoming = null;
    roundTrips.clock().await(lastLookAhead, roundTrips.times(2, Duration.ZERO));
  }

  /**
   * Takes up a version whose entry was just won, given {@link #headsAt} the one before. Those may
   * have been read before the entry was stored, and a pruned number can be won again. So the main
   * copy is read once more, beside the first swap. False if anything has changed.
   */
  boolean raiseFrom(Heads before, CatalogSnapshot next) {
    Head raise = raiseTo(next);
    Head value = before.head().max(raise);
    CompletableFuture<Boolean> unchanged =
        CompletableFuture.supplyAsync(
                () -> Heads.Copy.read(store, Heads.MAIN).equals(before.main()),
                Thread::startVirtualThread)
            .exceptionally(_ -> false);
    if (!writer.write(before.twin(), value)
        || !unchanged.join()
        || !writer.write(before.main(), value)) {
      return false;
    }
    note(raise);
    noteConfirmed(before);
    advance(next);
    return true;
  }

  /** Takes up a version that a colleague has confirmed. */
  void learn(CatalogSnapshot confirmed, Progress theirs) {
    note(theirs.lastRaise());
    confirmedFloor.accumulateAndGet(theirs.confirmedFloor(), Math::max);
    writes.noteDurable(theirs.durable());
    advance(confirmed);
  }

  Progress progress() {
    return new Progress(
        requireNonNull(lastRaise.get()), confirmedFloor.get(), writes.durableVersion());
  }

  /** Whether the store has lately shown this process a head, and none is known to be past this. */
  boolean isLikelyNewest(CatalogSnapshot known) {
    return isDurable(known)
        && !isBehindHead(known)
        && confirmedAt instanceof Long at
        && roundTrips.clock().nanoTime() - at < roundTrips.patience().toNanos();
  }

  private void noteConfirmed(Heads heads) {
    confirmedFloor.accumulateAndGet(heads.head().floor(), Math::max);
    confirmedAt = roundTrips.clock().nanoTime();
  }

  /** Reads again if an entry turns out to have lost its number to a rival. */
  private boolean followPastRivals(CatalogSnapshot start) {
    for (int rivals = 0; ; rivals++) {
      try {
        return follow(start);
      } catch (OverruledException e) {
        if (!store.canTear() || rivals == MOST_RIVALS) {
          throw e;
        }
        // This puts back the entries that the head leads to.
        lineage.requireLinked(headsBefore(start).head(), start);
      }
    }
  }

  /** Takes up the newest version. False if the entries after the start were pruned. */
  private boolean follow(CatalogSnapshot start) {
    CatalogSnapshot end = readOn(start);
    Optional<Heads> seen = end.lastEntry() == null ? Heads.read(store) : Optional.of(heads());
    if (seen.isEmpty()) {
      if (end.version() == CatalogSnapshot.ABSENT && log.lastListed() != CatalogSnapshot.ABSENT) {
        // The store is not empty, so it has denied its first entry, or lost it.
        log.require(1);
        return follow(start);
      }
      // Format 1 has no head, and was never pruned.
      advance(end);
      return true;
    }
    Heads heads = checked(seen.get(), start, end);
    Head head = heads.head();
    if (head.floor() > start.version()) {
      return false;
    }
    if (end.version() >= head.version()) {
      return confirmRead(start.version() + 1, end, heads);
    }
    while (end.version() < head.version()) {
      end = log.apply(log.require(end.version() + 1), end);
    }
    // Heads that have gone back are not the log's end.
    end = readOn(end);
    return confirmRead(start.version() + 1, end, headsBefore(end));
  }

  /** Takes up a version whose last entry was just won. False if that was pruned. */
  boolean confirmWon(CatalogSnapshot next) {
    return confirm(next.version(), next, headsBefore(next), heads -> stepTowards(next, heads));
  }

  /** The same for another's entry. */
  boolean confirmRead(CatalogSnapshot next) {
    return confirmRead(next.version(), next, headsBefore(next));
  }

  /** The entry's writer gets the first chance to raise the head. */
  private boolean confirmRead(long firstRead, CatalogSnapshot end, Heads seen) {
    Predicate<Heads> step =
        heads -> {
          lineage.requireInPlace(end);
          if (heads.head().version() < end.version()) {
            log.keepSpareOf(end);
          }
          return writes.write(() -> stepTowards(end, heads));
        };
    return lasts(end, seen)
        ? confirm(firstRead, end, seen, step)
        : writes.repair(waited -> confirm(firstRead, end, waited ? headsBefore(end) : seen, step));
  }

  /** The heads, checked to be of the log that a version is about to be taken from. */
  private Heads headsBefore(CatalogSnapshot next) {
    CatalogSnapshot known = cached();
    return checked(heads(), known, next);
  }

  /**
   * Returns both copies, since one alone may be a late write beside another that the store denies.
   * All that one alone proves is that entries were pruned.
   */
  private Heads checked(Heads seen, CatalogSnapshot known, CatalogSnapshot end) {
    Heads heads = seen;
    while (heads.missing().isPresent() && heads.head().floor() <= known.version()) {
      mend(heads.missing().get(), heads.head(), known, end);
      heads = heads();
    }
    lineage.requireSameLog(heads.head(), known, end);
    return heads;
  }

  private void mend(Heads.Copy missing, Head survivor, CatalogSnapshot known, CatalogSnapshot end) {
    lineage.requireInPlace(end);
    try {
      lineage.requireSameLog(survivor, known, end);
      lineage.requireLinked(survivor, end);
    } catch (SqlException unfit) {
      if (StoreException.isUnclear(unfit)
          || store.find(missing.key(), () -> store.cell(missing.key())).isEmpty()) {
        throw unfit;
      }
      return;
    }
    writes.write(() -> writer.create(missing, survivor));
  }

  private boolean confirm(long firstRead, CatalogSnapshot end, Heads seen, Predicate<Heads> step) {
    for (Heads heads = seen; heads.head().floor() < firstRead; heads = headsBefore(end)) {
      if (heads.cover(end.version())) {
        lineage.requireLinked(heads.head(), end);
      }
      if (lasts(end, heads) || step.test(heads)) {
        noteConfirmed(heads);
        advance(end);
        return true;
      }
    }
    return false;
  }

  /**
   * A raise that is only read may have been cut off, and may yet be undone. So it counts once its
   * writer has said that the store acknowledged it, or this process has written it again.
   */
  private boolean lasts(CatalogSnapshot version, Heads heads) {
    return heads.cover(version.version()) && (trusting || isDurable(version));
  }

  private boolean isDurable(CatalogSnapshot version) {
    return !store.canTear() || writes.durableVersion() >= version.version();
  }

  /** Runs a read that writes no raise again. */
  CatalogSnapshot trustingRaises(Supplier<CatalogSnapshot> read) {
    trusting = true;
    try {
      return read.get();
    } finally {
      trusting = false;
    }
  }

  /** True if it raised both copies to the snapshot. Otherwise they must be read again. */
  private boolean stepTowards(CatalogSnapshot to, Heads heads) {
    Head next = raiseTo(to);
    Head value =
        heads.cover(to.version()) ? heads.head().renewed(to.lastEntry()) : heads.head().max(next);
    boolean raised = levelOrRaise(heads, to, value);
    if (raised) {
      note(next);
    }
    return raised;
  }

  private Head raiseTo(CatalogSnapshot to) {
    Raise last = requireNonNull(lastRaise.get());
    Instant at =
        last.version() == to.version() ? last.at() : Instant.now().truncatedTo(ChronoUnit.MICROS);
    return new Head(to.version(), confirmedFloor.get(), to.lastEntry(), at);
  }

  /** Copies that differ are only made equal, once the higher is seen to be of a snapshot's log. */
  private boolean levelOrRaise(Heads heads, CatalogSnapshot known, Head to) {
    Optional<Heads.Copy> lagging = heads.lagging();
    if (lagging.isEmpty()) {
      return writer.raise(heads, to);
    }
    lineage.requireLinked(heads.head(), known);
    writer.write(lagging.get(), heads.head());
    return false;
  }

  void raiseFloor(long floor) {
    while (true) {
      CatalogSnapshot known = catchUp();
      Heads heads = headsBefore(known);
      if (heads.head().floor() >= floor
          || writes.write(() -> levelOrRaise(heads, known, heads.head().withFloorAtLeast(floor)))) {
        return;
      }
    }
  }

  /** See {@link HeadWriter#durableFloor}. */
  long durableFloor() {
    return writer.durableFloor();
  }

  private Heads heads() {
    Heads heads = store.require(Heads.MAIN, () -> roundTrips.measure(() -> Heads.read(store)));
    note(heads.head());
    return heads;
  }

  private void note(Head head) {
    note(new Raise(head.version(), head.raisedAt()));
  }

  private void note(Raise raise) {
    lastRaise.accumulateAndGet(raise, (a, b) -> a.version() > b.version() ? a : b);
  }

  /** Whether a head that has been read is past a snapshot. */
  private boolean isBehindHead(CatalogSnapshot snapshot) {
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
    return Heads.read(store).map(heads -> heads.head().floor()).orElse(CatalogSnapshot.ABSENT);
  }

  /** Waits for a copy that the store may wrongly deny. */
  long floorOfBoth() {
    return store
        .find(Heads.MAIN, () -> Heads.read(store).filter(heads -> heads.missing().isEmpty()))
        .map(heads -> heads.head().floor())
        .orElseGet(this::floor);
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
    long floor = heads().head().floor();
    CatalogSnapshot found =
        log.newestCheckpoint()
            .filter(checkpoint -> checkpoint.version() >= floor)
            .orElseThrow(
                () ->
                    new SqlException(
                        SqlState.DATA_CORRUPTED,
                        "every checkpoint in \"%s\" is missing or damaged"
                            .formatted(log.checkpointFolder())));
    lineage.requireOwn(found);
    // Read for its time, since the checkpoint may be newer than the last head that was.
    var _ = heads();
    advance(found);
  }

  private CatalogSnapshot advance(CatalogSnapshot seen) {
    return newest.accumulateAndGet(seen, (a, b) -> a.version() >= b.version() ? a : b);
  }
}
