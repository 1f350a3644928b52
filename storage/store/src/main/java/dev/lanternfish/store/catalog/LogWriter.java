package dev.lanternfish.store.catalog;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.Patience;
import dev.lanternfish.store.Sleeper;
import dev.lanternfish.store.StoreException;
import io.micrometer.core.instrument.Metrics;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Appends to the log, with one entry for all the commits that are waiting. Thread-safe. */
final class LogWriter {
  private static final Logger LOG = LoggerFactory.getLogger(Catalog.class);
  private static final int MAX_BATCH = 64;

  private final ObjectStore store;
  private final CatalogLog log;
  private final LogReader reader;
  private final WritePriority writes;
  private final Sleeper sleeper;
  private final Supplier<CatalogSnapshot> read;
  private final UUID writer = UUID.randomUUID();
  private final Queue<Request> waiting = new ConcurrentLinkedQueue<>();
  private final ReentrantLock writing = new ReentrantLock();

  /** Guarded by the writing lock. */
  private final Turns turns;

  private volatile Predicate<CatalogSnapshot> hasOtherWriters = _ -> false;

  /** The number of the last entry that is known to have been sent with no word of its fate. */
  private final AtomicLong undecided = new AtomicLong();

  /** The last number that settling found or made taken. Only repairs use it, one at a time. */
  private long settled;

  /** Whether the thread that holds the writing lock is owed an interrupt. */
  private boolean interrupted;

  LogWriter(
      ObjectStore store,
      CatalogLog log,
      LogReader reader,
      WritePriority writes,
      Sleeper sleeper,
      Supplier<CatalogSnapshot> read) {
    this.store = store;
    this.log = log;
    this.reader = reader;
    this.writes = writes;
    this.sleeper = sleeper;
    this.read = read;
    turns = new Turns(sleeper);
  }

  void takeTurnsIf(Predicate<CatalogSnapshot> hasOtherWriters) {
    this.hasOtherWriters = hasOtherWriters;
  }

  long lastUndecided() {
    return undecided.get();
  }

  void settleBeforeReading(long number) {
    undecided.accumulateAndGet(number, Math::max);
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
    if (won && newest.version() > current.version()) {
      checkpointIfDue(log.apply(empty, current));
    }
    return newest;
  }

  private boolean settleWith(long number, Entry empty) {
    Entry winner = writes.write(() -> decide(number, empty));
    settled = number;
    return winner.id().equals(empty.id());
  }

  /** See {@link Catalog#commit}. */
  CatalogSnapshot commit(Function<CatalogSnapshot, Change> update) {
    Request request = new Request(update, new Patience(sleeper));
    waiting.add(request);
    writing.lock();
    try {
      while (!request.done) {
        if (hasOtherWriters.test(reader.cached())) {
          turns.awaitTurn();
          interrupted |= Thread.interrupted();
        }
        commitBatch(
            Stream.generate(waiting::poll)
                .limit(MAX_BATCH)
                .takeWhile(next -> next != null)
                .toList());
      }
    } finally {
      if (interrupted) {
        interrupted = false;
        Thread.currentThread().interrupt();
      }
      writing.unlock();
    }
    return request.outcome();
  }

  private void commitBatch(List<Request> batch) {
    try {
      CatalogSnapshot result = commitUntilWon(batch);
      batch.forEach(request -> request.result = result);
    } catch (RuntimeException e) {
      batch.forEach(request -> request.failure = e);
    } catch (Error e) {
      // This thread's own commit may still be waiting, and another thread would make it.
      SqlException failure = SqlException.from(e);
      batch.forEach(request -> request.failure = failure);
    } finally {
      batch.forEach(request -> request.done = true);
    }
  }

  private CatalogSnapshot commitUntilWon(List<Request> batch) {
    Patience patience = batch.getFirst().patience;
    for (boolean lost = false; ; lost = true) {
      long start = sleeper.nanoTime();
      CatalogSnapshot base = untilAnswered(patience, lost ? this::afterLostRace : read);
      Change combined = Change.NONE;
      for (Request request : batch) {
        combined = combined.and(request.propose(base.with(combined)));
      }
      if (combined.isEmpty()) {
        return base;
      }
      if (base.lastEntry() == null) {
        untilAnswered(
            patience,
            () ->
                Heads.create(store, new Head(base.version(), CatalogSnapshot.ABSENT, null, null)));
      }
      Entry entry = reader.entryAfter(base, combined.and(StoreIdentity.recordWriter(base, writer)));
      try {
        Race race = writes.write(() -> race(base, entry));
        CatalogSnapshot result =
            race.confirmed() instanceof CatalogSnapshot own
                ? own
                : confirm(base, race.winner(), reader::confirmRead);
        if (entry.id().equals(result.lastEntry())) {
          Metrics.counter("lanternfish.catalog.entries").increment();
          turns.won(start);
          checkpointIfDue(result);
          return result;
        }
      } catch (Error e) {
        settleBeforeReading(base.version() + 1);
        throw unknownOutcome(SqlException.from(e).getMessage(), e);
      }
      Metrics.counter("lanternfish.catalog.lost.races").increment();
      if (patience.isSpent()) {
        throw new Catalog.OutracedException();
      }
    }
  }

  /** The entry that took a number and, if that is ours, the catalog after it. */
  private record Race(Entry winner, @Nullable CatalogSnapshot confirmed) {}

  private Race race(CatalogSnapshot base, Entry entry) {
    Entry winner = decide(base.version() + 1, entry);
    return new Race(
        winner, winner.id().equals(entry.id()) ? confirm(base, winner, reader::confirmWon) : null);
  }

  /** Confirming the winner has just read the head, so the loser saves two round trips. */
  private CatalogSnapshot afterLostRace() {
    CatalogSnapshot known = reader.cached();
    return reader.isBehindHead(known) || known.version() + 1 == undecided.get()
        ? read.get()
        : known;
  }

  /**
   * A number under the floor proves nothing: its first winner may have been this very entry, or
   * another. So the commit is never made again.
   */
  private CatalogSnapshot confirm(
      CatalogSnapshot base, Entry winner, Predicate<CatalogSnapshot> takeUp) {
    try {
      if (takeUp(base, winner, takeUp, LogReader.MOST_RIVALS) instanceof CatalogSnapshot result) {
        return result;
      }
    } catch (SqlException e) {
      throw unknownOutcome(e.getMessage(), e);
    }
    throw unknownOutcome("its coordinator was paused for longer than the log is kept", null);
  }

  /** The catalog after an entry, or after the rival that the head names instead. Null if pruned. */
  private @Nullable CatalogSnapshot takeUp(
      CatalogSnapshot base, Entry entry, Predicate<CatalogSnapshot> confirm, int rivalsLeft) {
    Patience patience = new Patience(sleeper);
    CatalogSnapshot result = log.apply(entry, base);
    try {
      return untilAnswered(patience, () -> confirm.test(result)) ? result : null;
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

  private static SqlException unknownOutcome(@Nullable String reason, @Nullable Throwable cause) {
    return new SqlException(
        SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
        "the commit may or may not have happened: " + reason,
        cause);
  }

  private <T> T untilAnswered(Patience patience, Supplier<T> request) {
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
   */
  private Entry decide(long number, Entry entry) {
    Patience patience = new Patience(sleeper);
    boolean inDoubt = false;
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
      if (!inDoubt || entry.writes().isEmpty()) {
        throw failure;
      }
      if (patience.isSpent()) {
        settleBeforeReading(number);
        throw unknownOutcome(failure.getMessage(), failure);
      }
      pause(patience);
    }
  }

  /** An interrupt would fail each further request to S3, for the whole batch, so it is put off. */
  private void pause(Patience patience) {
    interrupted |= Thread.interrupted();
    patience.pause();
  }

  private void checkpointIfDue(CatalogSnapshot snapshot) {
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

  /** One caller's commit. Its fields are guarded by the writing lock. */
  private static final class Request {
    private final Function<CatalogSnapshot, Change> update;
    private final Patience patience;
    private boolean done;
    private @Nullable CatalogSnapshot result;
    private @Nullable RuntimeException refusal;
    private @Nullable RuntimeException failure;

    Request(Function<CatalogSnapshot, Change> update, Patience patience) {
      this.update = update;
      this.patience = patience;
    }

    /** A refusal stands only if this attempt wins, as it may rest on the batch's other changes. */
    Change propose(CatalogSnapshot current) {
      refusal = null;
      try {
        Change change = update.apply(current);
        SizeLimits.check(current, change);
        return change;
      } catch (RuntimeException e) {
        refusal = e;
        return Change.NONE;
      }
    }

    CatalogSnapshot outcome() {
      if (refusal != null) {
        throw refusal;
      }
      if (result != null) {
        return result;
      }
      throw failure != null
          ? failure
          : new SqlException(
              SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
              "the committing thread died; the commit may or may not have happened");
    }
  }
}
