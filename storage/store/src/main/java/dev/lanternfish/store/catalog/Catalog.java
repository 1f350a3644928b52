package dev.lanternfish.store.catalog;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.CancellableRequest;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.Requests;
import dev.lanternfish.store.RetryDeadline;
import dev.lanternfish.store.Sleeper;
import dev.lanternfish.store.StoreException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A map from key to JSON that any number of processes share through a store. A commit is a
 * put-if-absent of the log's next number, so commits are serial, atomic and durable.
 *
 * <p>Thread-safe. One committing thread writes a single entry for all who are waiting, also in the
 * processes that have {@linkplain #join joined} this one.
 */
public final class Catalog {
  static final int CHECKPOINT_INTERVAL = 100;
  private static final int ENTRIES_IN_MEMORY = 32;

  private final ObjectStore store;
  private final CatalogLog log;
  private final LogReader reader;
  private final RoundTrips roundTrips;
  private final EntryRace races;
  private final Turns turns;
  private final LogWriter writer;
  private final CommitQueue commits;
  private final Reports reports;
  private final SharedReads<CatalogSnapshot> reads;
  private final WritePriority writes;
  private final Sleeper sleeper;
  private final Migration migration;

  /** Null unless this process has colleagues. */
  private volatile @Nullable Follower follower;

  /** When the first read began that has had no answer since, or null. */
  private volatile @Nullable Long unansweredSince;

  /** When a read was last answered, or null. */
  private volatile @Nullable Long answeredAt;

  /** When the store itself last answered a read or a check, or null. */
  private volatile @Nullable Long reachedAt;

  /** Whether the store's last clear answer to a read was that the catalog is missing or damaged. */
  private volatile boolean unreadable;

  /** Reads the newest checkpoint. An empty store is an empty catalog; see {@link Catalogs}. */
  public Catalog(ObjectStore store, Sleeper sleeper, Migration migration) {
    this.store = store;
    this.log = new CatalogLog(store);
    roundTrips = new RoundTrips(sleeper);
    writes = new WritePriority(store.isRemote(), roundTrips);
    reader = new LogReader(store, log, writes, roundTrips);
    reads = new SharedReads<>(this::readAndSettle, writes, roundTrips);
    this.sleeper = sleeper;
    this.migration = migration;
    races = new EntryRace(store, log, reader, reads, writes, sleeper);
    turns = new Turns(sleeper);
    writer = new LogWriter(store, reader, races, turns, sleeper, this::readStore);
    commits = new CommitQueue(reader, writer, sleeper, this::snapshot);
    reports = new Reports(log, reader, roundTrips);
  }

  public Catalog(ObjectStore store, Sleeper sleeper) {
    this(store, sleeper, Migration.NONE);
  }

  public Catalog(ObjectStore store) {
    this(store, Sleeper.SYSTEM);
  }

  /**
   * From now on, this process takes turns at committing whenever the catalog shows other writers.
   */
  public void takeTurnsIf(Predicate<CatalogSnapshot> hasOtherWriters) {
    turns.takeIf(hasOtherWriters);
  }

  /**
   * From now on, this process commits through a leader while one answers in time, and on a remote
   * store reads through it. It does the same for those who take it for theirs.
   */
  public void join(Colleagues colleagues) {
    log.recent().startKeeping();
    colleagues.answer(
        Messages.WRITING,
        (_, notice) -> {
          turns.noteRival();
          writes.hear(notice);
          return true;
        });
    writes.announceTo(
        notice -> {
          for (Colleagues.Colleague other : colleagues.others()) {
            var _ = other.call(Messages.WRITING, notice);
          }
        });
    var watch = new Watch(roundTrips);
    new Leader(writer, reports, watch, sleeper).serve(colleagues, store, this::readStore);
    var joined = new Follower(colleagues, log, reader, races, reports, roundTrips, watch);
    joined.listen(turns::noteRival);
    commits.forwardWith(joined);
    follower = joined;
  }

  /** Says how {@link #add} makes values, and which files travel with them. Precedes any join. */
  public void extendWith(Combiner combiner, Attachments attachments) {
    writer.combineWith(combiner);
    reports.attach(attachments);
  }

  WritePriority writePriority() {
    return writes;
  }

  /** Of a catalog that {@link Catalogs} has opened. */
  public StoreIdentity identity() {
    return StoreIdentity.of(cached()).orElseThrow();
  }

  /** The catalog with every commit acknowledged so far, by any process. Costs a round trip. */
  public CatalogSnapshot snapshot() {
    noteAsked();
    // A local store answers sooner than a leader does.
    if (store.isRemote() && follower instanceof Follower via && via.read().isPresent()) {
      noteAnswered();
      CatalogSnapshot current = cached();
      if (!races.isUnsettled(current)) {
        return current;
      }
    }
    return readStore();
  }

  private CatalogSnapshot readStore() {
    noteAsked();
    CatalogSnapshot read = reads.get();
    reachedAt = sleeper.nanoTime();
    noteAnswered();
    return read;
  }

  private void noteAsked() {
    if (unansweredSince == null) {
      unansweredSince = sleeper.nanoTime();
    }
  }

  private void noteAnswered() {
    unreadable = false;
    unansweredSince = null;
    answeredAt = sleeper.nanoTime();
  }

  /** For opening, before any other thread has this. A later read may miss its last commit. */
  CatalogSnapshot peek() {
    return reader.trustingRaises(this::snapshot);
  }

  private CatalogSnapshot readAndSettle() {
    CatalogSnapshot current;
    try {
      current = reader.catchUp();
    } catch (SqlException e) {
      if (!StoreException.isUnclear(e)) {
        unreadable = true;
        reader.lineage.requireNoSuccessor();
      }
      throw e;
    }
    reachedAt = sleeper.nanoTime();
    noteAnswered();
    // The lost entry could still land after this read had missed it. Take its number first.
    return races.isUnsettled(current) ? races.takeNextNumber(current) : current;
  }

  /** The number of the last entry whose outcome was unknown, for other processes to settle. */
  public long lastUndecided() {
    return races.lastUndecided();
  }

  /**
   * From now on, no snapshot stops just short of this entry. An earlier number is taken by then.
   */
  public void settleBeforeReading(long number) {
    races.settleBeforeReading(number);
  }

  /** Makes sure that any commit which is now on its way has either landed, or lost its number. */
  public void settle() {
    var _ = settleAfter(snapshot());
  }

  /** The same, right after a read. Returns the newest catalog. */
  public CatalogSnapshot settleAfter(CatalogSnapshot read) {
    if (follower == null) {
      return races.takeNextNumber(read);
    } else if (cached().version() > read.version()) {
      return cached();
    }
    // Any entry settles, and an empty one that raced the leader's could cost that its number.
    try {
      var _ = CancellableRequest.never(() -> commits.commit(null, Batch.Member.settling(read)));
    } catch (SqlException e) {
      // An empty entry is nobody's commit.
      throw e instanceof OutracedException || e.state() == SqlState.TRANSACTION_RESOLUTION_UNKNOWN
          ? StoreException.unclear("the store does not answer a write of the catalog", e)
          : e;
    }
    return cached();
  }

  /**
   * Throws unless the store answers, and still holds a catalog. Every node asks, and a remote
   * store's readers hold up its writers. So there it reads the first entry, which outlasts pruning,
   * and stays away from the keys that commits write, unless the last read of those failed.
   */
  public void checkStore() {
    if (unreadable) {
      var _ = snapshot();
    }
    if (!(store.isRemote() && store.get(CatalogLog.entryKey(1)).isPresent())
        && Heads.read(store).isEmpty()) {
      throw StoreException.missing(store.uri(Heads.MAIN));
    }
    reachedAt = sleeper.nanoTime();
  }

  /** Completes when a read has found that another store was restored in this one's place. */
  public CompletableFuture<SqlException> whenReplaced() {
    return reader.lineage.whenReplaced();
  }

  /** For how long every {@link #snapshot} has waited or failed. */
  public Duration silence() {
    return unansweredSince instanceof Long since
        ? Duration.ofNanos(sleeper.nanoTime() - since)
        : Duration.ZERO;
  }

  /** Whether any {@link #snapshot} has been answered in the last while. */
  public boolean wasReadWithin(Duration time) {
    return answeredAt instanceof Long at && sleeper.nanoTime() - at < time.toNanos();
  }

  /** The same for the store's own answers, those to {@link #checkStore} too, and no leader's. */
  public boolean reachedStoreWithin(Duration time) {
    return reachedAt instanceof Long at && sleeper.nanoTime() - at < time.toNanos();
  }

  /** The newest version that this process has seen, without asking the store. */
  public CatalogSnapshot cached() {
    return reader.cached();
  }

  /**
   * Stores some keys of a version. From then on {@link #snapshotAt} finds the keys of all its
   * bookmarks, even after pruning, and no others. Returns the bookmark's id.
   */
  @CanIgnoreReturnValue
  public UUID bookmark(long version, Predicate<String> keys) {
    CatalogSnapshot whole = walkBackTo(version);
    CatalogSnapshot part = whole.retaining(keys, whole);
    return CancellableRequest.await(() -> log.bookmark(part));
  }

  /** Fails with the name of a needed bookmark that is missing or damaged. */
  public void verifyBookmarks(long version, List<PinnedSnapshot> needed) {
    var _ = log.requireBookmarks(version, needed);
  }

  public void deleteBookmarks(LongPredicate versions) {
    log.deleteBookmarks(versions);
  }

  /**
   * The catalog at an earlier version, in the store's present format. Without all the needed
   * bookmarks, it costs a read for each commit since, and fails once those are pruned.
   */
  public CatalogSnapshot snapshotAt(long version, List<PinnedSnapshot> needed) {
    CatalogSnapshot old =
        log.bookmarked(version, needed)
            .orElseGet(
                () ->
                    version < reader.floor()
                        ? log.requireBookmarks(version, needed)
                        : walkBackTo(version));
    return StoreFormat.isOld(cached())
        ? old
        : old.with(StoreFormat.upgrade(old, identity().put(), migration));
  }

  public CatalogSnapshot snapshotAt(long version) {
    return snapshotAt(version, List.of());
  }

  private CatalogSnapshot walkBackTo(long version) {
    CatalogSnapshot current = snapshot();
    while (current.version() > version) {
      current = log.require(current.version(), current.lastEntry()).undoFrom(current);
    }
    return current;
  }

  /**
   * The version that was the newest at a time, or else the oldest kept. An entry counts as that old
   * only if both the coordinators' clocks and the store's say so.
   */
  public long versionAt(Instant time) {
    long high = snapshot().version();
    long low = reader.floor();
    while (low < high) {
      long middle = high - (high - low) / 2;
      if (log.writtenAt(middle).isAfter(time) || commitAt(middle).time().isAfter(time)) {
        high = middle - 1;
      } else {
        low = middle;
      }
    }
    return low;
  }

  /** The commit that made a version, which must not have been pruned. */
  public Commit commitAt(long version) {
    return new Commit(log, reader, version, log.require(version));
  }

  /** What the commits after a version, up to a snapshot, replaced under keys with a prefix. */
  public <T> List<Replaced<T>> replacedSince(
      long version, CatalogSnapshot upTo, String prefix, Class<T> type) {
    List<Replaced<T>> replaced = new ArrayList<>();
    forEachCommitSince(version, upTo, commit -> replaced.addAll(commit.replaced(prefix, type)));
    return replaced;
  }

  /** Visits the commits after a version, up to a snapshot, newest first. */
  public void forEachCommitSince(long version, CatalogSnapshot upTo, Consumer<Commit> action) {
    UUID id = upTo.lastEntry();
    for (long number = upTo.version(); number > version; ) {
      List<Long> numbers =
          LongStream.iterate(number, n -> n > version, n -> n - 1)
              .limit(ENTRIES_IN_MEMORY)
              .boxed()
              .toList();
      for (Entry found : Requests.map(numbers, log::require)) {
        Entry entry = log.withId(number, found, id);
        action.accept(new Commit(log, reader, number--, entry));
        id = entry.previous();
      }
    }
  }

  /** Deletes the entries that are needed neither to start a node nor to go back to a version. */
  public void pruneBefore(long version) {
    long floor = Math.min(version, log.oldestCheckpoint());
    reader.raiseFloor(floor);
    if (reader.durableFloor() < floor) {
      // Another process wrote that floor to a copy. An entry makes this one write both.
      var _ = races.takeNextNumber(snapshot());
    }
    log.deleteUpTo(Math.min(floor, reader.durableFloor()), StoreIdentity.recordedAt(cached()));
  }

  /**
   * Commits the change that a function makes of the newest catalog, with no other commit between.
   * The function checks its conditions and throws, or returns {@link Change#NONE}, if they fail. It
   * runs again whenever another process commits first, maybe on another thread, and must not
   * commit.
   *
   * @return the catalog right after the commit
   * @throws SqlException 08007 if the store did not say in time whether the change was committed;
   *     after any other exception it was not, and never will be
   */
  public CatalogSnapshot commit(Function<CatalogSnapshot, Change> update) {
    // This thread may write the entry of other commits too.
    return CancellableRequest.never(() -> commits.commit(null, new Batch.Member(update, null)));
  }

  /**
   * Commits an addition to a key's value. The {@link Combiner} makes one new value of all that wait
   * together, in any process. Otherwise this is as {@link #commit}.
   *
   * @param addition is sent as JSON
   * @param rest gives the commit's changes of other keys, or throws to refuse it. It sees all that
   *     comes before in the entry except additions, so it must not depend on those
   */
  public CatalogSnapshot add(String key, Object addition, Function<CatalogSnapshot, Change> rest) {
    var member = new Batch.Member(rest, Json.MAPPER.valueToTree(addition));
    return CancellableRequest.never(() -> commits.commit(key, member));
  }

  /** A commit lost every race for the log's next number, though it conflicted with nothing. */
  public static final class OutracedException extends SqlException {
    OutracedException() {
      super(
          SqlState.SERIALIZATION_FAILURE,
          "could not commit within %d s: other commits kept coming first"
              .formatted(RetryDeadline.LIMIT.toSeconds()));
    }
  }
}
