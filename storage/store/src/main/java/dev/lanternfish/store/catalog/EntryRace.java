package dev.lanternfish.store.catalog;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.RetryDeadline;
import dev.lanternfish.store.Sleeper;
import dev.lanternfish.store.StoreException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends an entry for the log's next number, and finds out which entry has it. Thread-safe. */
final class EntryRace {
  private static final Logger LOG = LoggerFactory.getLogger(Catalog.class);

  /** Set while a thread commits, to whether it is owed an interrupt. */
  private static final ScopedValue<boolean[]> INTERRUPTED = ScopedValue.newInstance();

  private final ObjectStore store;
  private final CatalogLog log;
  private final LogReader reader;
  private final SharedReads<CatalogSnapshot> reads;
  private final WritePriority writes;
  private final Sleeper sleeper;

  /** The number of the last entry that is known to have been sent with no word of its fate. */
  private final AtomicLong undecided = new AtomicLong();

  /** The last number that settling found or made taken. Only repairs use it, one at a time. */
  private long settled;

  EntryRace(
      ObjectStore store,
      CatalogLog log,
      LogReader reader,
      SharedReads<CatalogSnapshot> reads,
      WritePriority writes,
      Sleeper sleeper) {
    this.store = store;
    this.log = log;
    this.reader = reader;
    this.reads = reads;
    this.writes = writes;
    this.sleeper = sleeper;
  }

  long lastUndecided() {
    return undecided.get();
  }

  void settleBeforeReading(long number) {
    undecided.accumulateAndGet(number, Math::max);
  }

  /** Whether an entry that is in doubt could still follow a version. */
  boolean isUnsettled(CatalogSnapshot version) {
    return version.version() + 1 == undecided.get();
  }

  /** Writes an empty entry, unless another comes first, and returns the newest catalog. */
  CatalogSnapshot takeNextNumber(CatalogSnapshot current) {
    Entry empty = reader.entryAfter(current, Change.NONE);
    long number = current.version() + 1;
    boolean won =
        writes.repair(
            _ ->
                settled < number
                    && reader.cached().version() < number
                    && settleWith(number, empty));
    CatalogSnapshot newest = reader.catchUp();
    // The number is taken, but the store may deny an entry that no head names yet.
    for (RetryDeadline patience = new RetryDeadline(sleeper);
        newest.version() < number;
        newest = reader.catchUp()) {
      if (patience.isSpent()) {
        throw unreadable(number);
      }
      pause(patience);
    }
    if (won) {
      checkpointIfDue(log.apply(empty, current));
    }
    return newest;
  }

  private boolean settleWith(long number, Entry empty) {
    Entry winner = writes.write(() -> decide(number, empty, false));
    settled = number;
    return winner.id().equals(empty.id());
  }

  /** A confirmed version, and its entry. */
  record Won(Entry entry, CatalogSnapshot catalog) {}

  /**
   * Returns what follows the base, which may be a rival's entry.
   *
   * @param wins is completed as soon as it is known whether the entry has its number
   * @throws SqlException 08007 if that is unknown. After any other, the entry was not stored
   */
  Won race(CatalogSnapshot base, Entry entry, CompletableFuture<Boolean> wins) {
    record Race(Entry winner, @Nullable Won own) {}
    try {
      Race race =
          writes.write(
              () -> {
                reader.beforeSending();
                Supplier<Optional<Heads>> beside = readHeadsBeside(base, wins);
                Entry winner = decide(base.version() + 1, entry, false);
                boolean own = winner.id().equals(entry.id());
                wins.complete(own);
                return new Race(winner, own ? confirmOwn(base, entry, beside.get()) : null);
              });
      return race.own != null ? race.own : confirm(base, race.winner, reader::confirmRead);
    } catch (SqlException e) {
      throw e;
    } catch (RuntimeException | Error e) {
      settleBeforeReading(base.version() + 1);
      throw unknownOutcome(SqlException.from(e).getMessage(), e);
    }
  }

  /**
   * Starts to read the heads. The result is empty unless both name the base. That also serves the
   * reads that are waiting, once the entry has won and so shown that no rival's was there.
   */
  private Supplier<Optional<Heads>> readHeadsBeside(
      CatalogSnapshot base, CompletableFuture<Boolean> wins) {
    if (!store.isRemote()) {
      return Optional::empty;
    }
    var fresh = new CompletableFuture<Optional<CatalogSnapshot>>();
    reads.serveWaitingWith(fresh);
    CompletableFuture<Optional<Heads>> heads =
        CompletableFuture.supplyAsync(() -> reader.headsAt(base), Thread::startVirtualThread)
            .exceptionally(_ -> Optional.empty());
    var _ =
        heads.thenAcceptBoth(
            wins,
            (at, won) -> fresh.complete(at.map(_ -> base).filter(_ -> won && !isUnsettled(base))));
    return heads::join;
  }

  private Won confirmOwn(CatalogSnapshot base, Entry entry, Optional<Heads> atBase) {
    CatalogSnapshot next = log.apply(entry, base);
    try {
      if (atBase.isPresent() && reader.raiseFrom(atBase.get(), next)) {
        return new Won(entry, next);
      }
    } catch (SqlException _) {
      // The longer way meets the same trouble if it lasts, and knows what it means.
    }
    return confirm(base, entry, reader::confirmWon);
  }

  /**
   * Returns what follows a base, for which another process may have sent an entry with commits of
   * this one. An empty entry races for the number, so that the other cannot land later.
   *
   * @throws SqlException 08007 if that stays unknown
   */
  Won settle(CatalogSnapshot base) {
    long number = base.version() + 1;
    Entry empty = reader.entryAfter(base, Change.NONE);
    try {
      Entry winner = writes.write(() -> decide(number, empty, true));
      boolean own = winner.id().equals(empty.id());
      Won won =
          own
              ? writes.write(() -> confirm(base, winner, reader::confirmWon))
              : confirm(base, winner, reader::confirmRead);
      if (won.entry.id().equals(empty.id())) {
        checkpointIfDue(won.catalog);
      }
      return won;
    } catch (RuntimeException | Error e) {
      settleBeforeReading(number);
      throw e;
    }
  }

  /**
   * A number under the floor proves nothing: its first winner may have been this very entry, or
   * another. So the commit is never made again.
   */
  private Won confirm(CatalogSnapshot base, Entry winner, Predicate<CatalogSnapshot> takeUp) {
    try {
      if (takeUp(base, winner, takeUp, LogReader.MOST_RIVALS) instanceof Won result) {
        return result;
      }
    } catch (SqlException e) {
      settleBeforeReading(base.version() + 1);
      throw unknownOutcome(e.getMessage(), e);
    }
    throw unknownOutcome("its coordinator was paused for longer than the log is kept", null);
  }

  /** An entry, or the rival that the head names instead. Null if pruned. */
  private @Nullable Won takeUp(
      CatalogSnapshot base, Entry entry, Predicate<CatalogSnapshot> confirm, int rivalsLeft) {
    RetryDeadline patience = new RetryDeadline(sleeper);
    CatalogSnapshot result = log.apply(entry, base);
    try {
      return untilAnswered(patience, () -> confirm.test(result)) ? new Won(entry, result) : null;
    } catch (CatalogLog.OverruledException e) {
      if (rivalsLeft == 0) {
        throw e;
      }
      Entry rival = untilAnswered(patience, () -> log.require(result.version(), e.other));
      return takeUp(base, rival, reader::confirmRead, rivalsLeft - 1);
    } catch (StoreException e) {
      if (e.state() == SqlState.UNDEFINED_FILE && reader.floorOfBoth() >= result.version()) {
        return null;
      }
      throw e;
    }
  }

  static SqlException unknownOutcome(@Nullable String reason, @Nullable Throwable cause) {
    return new SqlException(
        SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
        "the commit may or may not have happened: " + reason,
        cause);
  }

  static <T> T untilAnswered(RetryDeadline patience, Supplier<T> request) {
    while (true) {
      try {
        return request.get();
      } catch (StoreException e) {
        if (!e.isUnclear() || patience.isSpent()) {
          throw e;
        }
        pause(patience);
      }
    }
  }

  /**
   * Returns the entry that holds a number, ours or another's. A lost reply leaves the put in doubt,
   * and a missing key proves nothing while it may still land, so the same bytes are sent again.
   *
   * @param awaited whether another's entry for the number may hold commits of this process
   */
  private Entry decide(long number, Entry entry, boolean awaited) {
    RetryDeadline patience = new RetryDeadline(sleeper);
    boolean inDoubt = awaited;
    while (true) {
      SqlException failure;
      try {
        if (log.putIfAbsent(number, entry)) {
          return entry;
        }
        inDoubt = true;
        Entry found =
            store
                .find(CatalogLog.entryKey(number), () -> log.read(number))
                .orElseThrow(() -> unreadable(number));
        if (found.id().equals(entry.id())) {
          log.keepSpare(number, entry);
        }
        return found;
      } catch (RuntimeException e) {
        inDoubt |= !(e instanceof StoreException refusal) || refusal.isUnclear();
        failure = SqlException.from(e);
      }
      // An empty entry is nobody's commit, so nobody is told that its outcome is unknown.
      if (!inDoubt || (entry.writes().isEmpty() && !awaited)) {
        throw failure;
      }
      if (patience.isSpent()) {
        settleBeforeReading(number);
        throw unknownOutcome(failure.getMessage(), failure);
      }
      pause(patience);
    }
  }

  /** An interrupt would fail each further request to S3, for the whole entry, so it is put off. */
  static void puttingOffInterrupts(Runnable commit) {
    boolean[] interrupted = {false};
    try {
      ScopedValue.where(INTERRUPTED, interrupted).run(commit);
    } finally {
      if (interrupted[0]) {
        Thread.currentThread().interrupt();
      }
    }
  }

  static void putOffInterrupt() {
    if (INTERRUPTED.isBound()) {
      INTERRUPTED.get()[0] |= Thread.interrupted();
    }
  }

  private static void pause(RetryDeadline patience) {
    putOffInterrupt();
    patience.pause();
  }

  void checkpointIfDue(CatalogSnapshot snapshot) {
    if (snapshot.version() % Catalog.CHECKPOINT_INTERVAL == 0) {
      try {
        log.checkpoint(snapshot);
      } catch (RuntimeException | Error e) {
        // The commit has happened, even if the heap has no room for a copy of the catalog.
        LOG.warn("Could not write catalog checkpoint {}", snapshot.version(), e);
      }
    }
  }

  private static StoreException unreadable(long number) {
    return StoreException.unclear("the store does not return catalog entry " + number, null);
  }
}
