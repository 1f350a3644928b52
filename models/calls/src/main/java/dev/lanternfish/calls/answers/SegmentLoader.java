package dev.lanternfish.calls.answers;

import com.google.common.collect.Lists;
import com.google.common.primitives.ImmutableLongArray;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings one namespace's fingerprints from the store into this node's index, reading nothing twice.
 * That is for segments alone. Runs are just noted, and their own indexes are fetched afterwards.
 */
final class SegmentLoader implements NamespaceGate.Loader {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentLoader.class);
  private static final int READS_AT_ONCE = 16;
  private static final int CONTROL_READS = 3;

  /**
   * A segment can be merged away between the manifest's read and its own, so a pass may well fail.
   */
  private static final int QUICK_PASSES = 3;

  private static final int MOST_PASSES = 120;
  private static final Duration REST = Duration.ofSeconds(2);

  /** The index keeps merged answers so long, since their runs need not be read meanwhile. */
  private static final Duration REMEMBERED = Duration.ofMinutes(10);

  private static final long MOST_REMEMBERED = 1 << 20;

  /**
   * @param pairs each fingerprint's bits and time, packed, since many reads wait at once
   * @param answers their answers if those are few, so that no look-up reads the segment again
   * @param isWhole false if damage may have cost some
   */
  private record Read(
      AnswerFile file, ImmutableLongArray pairs, List<Entry> answers, boolean isWhole) {}

  private final ObjectStore store;
  private final LocalAnswers local;
  private final AnswerIndex index;
  private final RunCache runs;
  private final long namespace;
  private final AtomicInteger segmentsLeft = new AtomicInteger();

  /** The segments with replacements whose last read failed. */
  private final Map<Segment.Name, SqlException> unreadReplacements = new ConcurrentHashMap<>();

  /** The segments that the store has given in this pass, with damage. */
  private final Set<Segment.Name> damaged = ConcurrentHashMap.newKeySet();

  /** The named segments that the store has lacked in this pass. */
  private final Set<AnswerFile> absent = ConcurrentHashMap.newKeySet();

  private final Set<String> reported = ConcurrentHashMap.newKeySet();

  private final BitSet waitingShards = new BitSet();
  private @Nullable CompletableFuture<Boolean> nextPass;

  private volatile String lastFailure = "";
  private volatile boolean closed;

  SegmentLoader(ObjectStore store, LocalAnswers local, RunCache runs, long namespace) {
    this.runs = runs;
    this.store = store;
    this.local = local;
    this.index = local.index;
    this.namespace = namespace;
  }

  /** It goes on trying for minutes, and then fails. The next load tries what is still unread. */
  @Override
  public CompletableFuture<Void> load(BitSet shards, Runnable ifSomeAreUnreadable) {
    return joinNextPass(shards)
        .thenCompose(
            done ->
                done
                    ? CompletableFuture.completedFuture(null)
                    : CompletableFuture.runAsync(
                        () -> loadAll(shards, ifSomeAreUnreadable), Thread::startVirtualThread));
  }

  /** The loads that wait for their turn share their first pass, which is mostly the only one. */
  private synchronized CompletableFuture<Boolean> joinNextPass(BitSet shards) {
    waitingShards.or(shards);
    if (nextPass == null) {
      nextPass = CompletableFuture.supplyAsync(this::runSharedPass, Thread::startVirtualThread);
    }
    return nextPass;
  }

  private boolean runSharedPass() {
    synchronized (runs.of(namespace).loading) {
      BitSet shards = takeWaitingShards();
      boolean done = closed || loadListed(shards, () -> {});
      if (done) {
        warmLater(shards);
      }
      return done;
    }
  }

  private synchronized BitSet takeWaitingShards() {
    BitSet shards = (BitSet) waitingShards.clone();
    waitingShards.clear();
    nextPass = null;
    return shards;
  }

  @Override
  public int segmentsLeft() {
    return segmentsLeft.get();
  }

  @Override
  public Optional<SqlException> unreadReplacement(int shard, Stored stored) {
    return unreadReplacements.entrySet().stream()
        .filter(each -> each.getKey().mayReplace(shard, stored))
        .map(Map.Entry::getValue)
        .findAny();
  }

  /** Keeps up with the merges, as the owner of these shards. Blocks. */
  void follow(BitSet owned) {
    Runs files = runs.of(namespace);
    files.follow(owned);
    BitSet lapsed = files.lapsed(owned);
    if (!lapsed.isEmpty()) {
      var _ = loadInTurn(lapsed, () -> {});
    }
    Set<Segment.Name> taken = index.taken(namespace);
    Set<Long> moved = movedSeries(taken, files.manifest());
    long longAgo = System.currentTimeMillis() - REMEMBERED.toMillis();
    if (!moved.isEmpty()
        && (index.size(namespace) > MOST_REMEMBERED
            || taken.stream()
                .anyMatch(
                    name -> moved.contains(name.series()) && name.createdAtMillis() < longAgo))) {
      files.warmAll(owned);
      forgetMoved();
    }
  }

  void close() {
    closed = true;
  }

  private void loadAll(BitSet shards, Runnable ifSomeAreUnreadable) {
    for (int pass = 1; !closed && !loadInTurn(shards, ifSomeAreUnreadable); pass++) {
      if (pass == MOST_PASSES) {
        throw StoreException.unclear(lastFailure, null);
      }
      if (pass == QUICK_PASSES + 1) {
        LOG.warn(
            "cannot yet load all answers in {}: {}", CacheNamespace.prefix(namespace), lastFailure);
      }
      if (pass >= QUICK_PASSES) {
        Uninterruptibles.sleepUninterruptibly(REST);
      }
    }
    warmLater(shards);
  }

  private void warmLater(BitSet shards) {
    if (!closed) {
      Runs listed = runs.of(namespace);
      Thread.startVirtualThread(() -> listed.warm(shards));
    }
  }

  /** Says whether it has read all. */
  private boolean loadInTurn(BitSet shards, Runnable ifSomeAreUnreadable) {
    synchronized (runs.of(namespace).loading) {
      return loadListed(shards, ifSomeAreUnreadable);
    }
  }

  private boolean loadListed(BitSet shards, Runnable ifSomeAreUnreadable) {
    int generation = index.generation();
    try {
      Runs files = runs.of(namespace);
      files.useIndex(generation);
      Manifest manifest = files.refresh();
      List<AnswerFile> listed = manifest.segments();
      List<AnswerFile> unread = listed.stream().filter(each -> isUnread(each, shards)).toList();
      segmentsLeft.set(unread.size());
      damaged.clear();
      absent.clear();
      unreadReplacements.keySet().retainAll(Lists.transform(unread, AnswerFile::name));
      files.losses.retain(Set.copyOf(Lists.transform(listed, AnswerFile::name)));
      unread.stream()
          .gather(Gatherers.mapConcurrent(READS_AT_ONCE, each -> read(each, shards)))
          .flatMap(Optional::stream)
          .forEach(read -> add(read, shards, generation));
      boolean lacksReplacements = !absent.isEmpty() && passOverMissing(shards);
      if (segmentsLeft.get() == 0) {
        if (absent.isEmpty()) {
          files.noteIndexed(manifest, shards);
        }
        return true;
      }
      if (lacksReplacements
          || damaged.containsAll(Lists.transform(unread, AnswerFile::name))
          || givesAny(listed.stream().filter(each -> !isUnread(each, shards)))) {
        ifSomeAreUnreadable.run();
      }
      return false;
    } catch (RuntimeException e) {
      lastFailure = String.valueOf(e.getMessage());
      return false;
    }
  }

  /**
   * Goes on without the missing segments of new answers, and notes them as {@link Losses}. Says
   * whether one of replacements is missing too. Only a file that the newest manifest still names is
   * missing.
   */
  private boolean passOverMissing(BitSet shards) {
    Manifest manifest = runs.of(namespace).refresh();
    if (Retirements.isMarked(store, namespace)) {
      segmentsLeft.addAndGet(-absent.size());
      return false;
    }
    boolean lacksReplacements = false;
    for (AnswerFile segment : absent) {
      if (manifest.names(segment.key()) && AnswerFile.isMissing(store, segment.key())) {
        if (segment.name().replaces()) {
          lacksReplacements = true;
        } else {
          segmentsLeft.decrementAndGet();
        }
        SqlException loss = StoreException.missing(store.uri(segment.key()));
        noteLoss(segment, shards, loss);
        if (reported.add(segment.key())) {
          LOG.warn("answers are missing: {}", loss.getMessage());
        }
      }
    }
    return lacksReplacements;
  }

  private void noteLoss(AnswerFile segment, BitSet shards, SqlException cause) {
    BitSet unread = missing(shards, index.taken(namespace, segment.name()));
    runs.of(namespace).losses.noteUnindexed(segment.name(), unread, cause);
  }

  private boolean isUnread(AnswerFile segment, BitSet shards) {
    return segment.name().mayHoldAny(shards)
        && !missing(shards, index.taken(namespace, segment.name())).isEmpty();
  }

  /** A store that lists its files and gives none of them is down, and they are not damaged. */
  private boolean givesAny(Stream<AnswerFile> segments) {
    return segments.limit(CONTROL_READS).anyMatch(each -> read(each, new BitSet()).isPresent());
  }

  private Optional<Read> read(AnswerFile segment, BitSet shards) {
    if (closed) {
      return Optional.empty();
    }
    try {
      BitSet wanted = missing(shards, index.taken(namespace, segment.name()));
      Optional<Read> read =
          segment.read(
              store,
              file -> read(new SegmentReader(store, file, wanted, Fetch.SEGMENT), segment, wanted));
      if (read.isEmpty()) {
        throw StoreException.damaged(store.uri(segment.key()), null);
      }
      unreadReplacements.remove(segment.name());
      return read;
    } catch (RuntimeException e) {
      lastFailure = String.valueOf(e.getMessage());
      if (SqlException.from(e).state() == SqlState.DATA_CORRUPTED) {
        damaged.add(segment.name());
        noteLoss(segment, shards, SqlException.from(e));
      } else if (SqlException.from(e).state() == SqlState.UNDEFINED_FILE && !shards.isEmpty()) {
        absent.add(segment);
      }
      if (segment.name().replaces()) {
        unreadReplacements.put(segment.name(), doubt(segment, SqlException.from(e)));
      }
      return Optional.empty();
    }
  }

  /** Empty if damage may have cost a replacement. */
  private static Optional<Read> read(SegmentReader reader, AnswerFile segment, BitSet wanted) {
    var pairs = ImmutableLongArray.builder();
    Consumer<List<Fingerprint>> pack =
        some -> some.forEach(each -> pairs.add(each.bits()).add(each.storedAtMillis()));
    Optional<List<Entry>> answers = reader.entriesIfFew(wanted);
    answers.ifPresent(few -> pack.accept(Lists.transform(few, Fingerprint::of)));
    boolean isWhole = answers.isPresent() || reader.fingerprints(wanted, pack);
    if (!isWhole && segment.name().replaces()) {
      return Optional.empty();
    }
    return Optional.of(
        new Read(segment, pairs.build().trimmed(), answers.orElse(List.of()), isWhole));
  }

  private SqlException doubt(AnswerFile segment, SqlException cause) {
    return new SqlException(
        cause.state(),
        ("a stored answer may have been replaced by one in \"%s\", which cannot be read: %s;"
                + " restore the file, ask afresh with model_cache = 'off', or use the older answers"
                + " by deleting the file and every .manifest in \"%s\"")
            .formatted(
                store.uri(segment.key()),
                cause.getMessage(),
                store.uri(CacheNamespace.runPrefix(namespace))));
  }

  private void add(Read read, BitSet shards, int generation) {
    List<Fingerprint> fingerprints = new ArrayList<>();
    for (int i = 0; i < read.pairs().length(); i += 2) {
      fingerprints.add(new Fingerprint(read.pairs().get(i), read.pairs().get(i + 1)));
    }
    Segment.Name segment = read.file().name();
    local.add(namespace, segment, fingerprints);
    local.restore(namespace, segment.series(), read.answers());
    if (read.isWhole()) {
      index.noteTaken(namespace, segment, shards, generation);
      runs.of(namespace).losses.noteIndexed(segment, shards);
    } else {
      // Every load reads it again, so the loss is known after a restart, and ends with a repair.
      noteLoss(read.file(), shards, StoreException.damaged(store.uri(read.file().key()), null));
    }
    segmentsLeft.decrementAndGet();
  }

  /**
   * Has the index forget the series that have moved into runs, once look-ups search those. A
   * missing segment is still named, and so is not taken for one of them.
   */
  void forgetMoved() {
    Runs files = runs.of(namespace);
    synchronized (files.loading) {
      Set<Segment.Name> taken = index.taken(namespace);
      Set<Long> moved = movedSeries(taken, files.refresh());
      if (!moved.isEmpty()) {
        files.search(Segment.allShards());
        local.forgetSeries(namespace, moved);
      }
    }
  }

  /** None while they are the fewer, since forgetting rewrites the whole table. */
  private static Set<Long> movedSeries(Set<Segment.Name> taken, Manifest manifest) {
    Set<Long> moved =
        taken.stream().map(Segment.Name::series).collect(Collectors.toCollection(HashSet::new));
    int known = moved.size();
    manifest.segments().forEach(segment -> moved.remove(segment.name().series()));
    return 2 * moved.size() < known ? Set.of() : moved;
  }

  static BitSet missing(BitSet wanted, BitSet had) {
    BitSet missing = (BitSet) wanted.clone();
    missing.andNot(had);
    return missing;
  }
}
