package dev.lanternfish.calls.answers;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.calls.wire.Loop;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds one namespace's look-ups whose answers are only in the store, while those are read.
 * Look-ups of one series share a read. If the store does not answer, other workers try. If they
 * cannot read it either, a small statement's look-ups soon end as unknown, and a large one's after
 * ten minutes. It lives on the loop.
 */
final class ReadThrough {
  private static final Logger LOG = LoggerFactory.getLogger(ReadThrough.class);
  static final Duration ROUND = Duration.ofSeconds(1);
  static final int MOST_ROUNDS_IF_SMALL = 3;
  private static final int MOST_ROUNDS_IF_CERTAIN = 10;
  private static final int MOST_ROUNDS = 600;
  private static final int READS_AT_ONCE = 8;
  private static final int ROUNDS_BEFORE_RELAYING = 2;
  private static final int KEYS_PER_RELAY = 512;

  interface Source {
    /** Those of the keys that the series has. It blocks, and fails if it cannot tell. */
    Map<CallKey, Stored> read(long series, Set<CallKey> keys);
  }

  /** Another worker, which reads for this one. */
  interface Relay {
    CompletableFuture<Map<CallKey, Stored>> read(long series, Set<CallKey> keys);
  }

  private final Loop loop;
  private final Duration round;
  private final Source source;
  private final LongSupplier fetches;
  private final Relay relay;
  private final Consumer<Lookup> again;
  private final Map<Long, List<Lookup>> waiting = new LinkedHashMap<>();
  private final Map<Long, List<Lookup>> reading = new HashMap<>();

  /** The series whose reads have failed in this round. */
  private final Set<Long> resting = new HashSet<>();

  /** The series that another worker is reading. */
  private final Set<Long> relayed = new HashSet<>();

  private long lastFetches;
  private int roundsWithoutOwnRead;
  private int roundsWithoutProgress;
  private boolean counting;

  /**
   * @param fetches rises while a read of many requests makes progress
   * @param again looks on the disk once more
   */
  ReadThrough(
      Loop loop,
      Duration round,
      Source source,
      LongSupplier fetches,
      Relay relay,
      Consumer<Lookup> again) {
    this.loop = loop;
    this.round = round;
    this.source = source;
    this.fetches = fetches;
    this.relay = relay;
    this.again = again;
  }

  /** Stands for a series where only runs are read. There are several, so that reads overlap. */
  static long inRuns(CallKey key) {
    return -1L - key.shard() % READS_AT_ONCE;
  }

  /** Small statements have reads of their own, which never wait for a place. */
  private static long inRuns(Lookup lookup) {
    return inRuns(lookup.key()) - (lookup.isOneOfMany() ? 0 : READS_AT_ONCE);
  }

  static boolean isForSmall(long series) {
    return series < -READS_AT_ONCE;
  }

  static boolean isInRuns(long series) {
    return series < 0;
  }

  /** The read begins at the next {@link #start}. */
  void add(long series, Lookup lookup) {
    waiting
        .computeIfAbsent(isInRuns(series) ? inRuns(lookup) : series, _ -> new ArrayList<>())
        .add(lookup);
  }

  void start() {
    var all = waiting.entrySet().iterator();
    long large = reading.keySet().stream().filter(series -> !isForSmall(series)).count();
    while (all.hasNext()) {
      var next = all.next();
      boolean small = isForSmall(next.getKey());
      if ((small || large < READS_AT_ONCE)
          && !reading.containsKey(next.getKey())
          && !resting.contains(next.getKey())) {
        large += small ? 0 : 1;
        read(next.getKey(), next.getValue());
        all.remove();
      }
    }
    if (!counting && !(waiting.isEmpty() && reading.isEmpty())) {
      counting = true;
      loop.schedule(this::endRound, round.toNanos());
    }
  }

  private void read(long series, List<Lookup> lookups) {
    List<Lookup> unwanted = new ArrayList<>();
    lookups.removeIf(lookup -> !lookup.isWanted() && unwanted.add(lookup));
    if (!unwanted.isEmpty()) {
      loop.execute(() -> unwanted.forEach(Lookup::unknown));
    }
    reading.put(series, lookups);
    Set<CallKey> keys = lookups.stream().map(Lookup::key).collect(toSet());
    CompletableFuture.supplyAsync(() -> source.read(series, keys), Thread::startVirtualThread)
        .whenCompleteAsync((found, failure) -> finish(series, lookups, found, failure), loop);
  }

  private void finish(
      long series, List<Lookup> lookups, Map<CallKey, Stored> found, @Nullable Throwable failure) {
    reading.remove(series);
    if (failure == null) {
      roundsWithoutProgress = 0;
      roundsWithoutOwnRead = 0;
      List<Lookup> later = waiting.remove(series);
      lookups.forEach(lookup -> tell(lookup, found.get(lookup.key())));
      if (later != null) {
        later.forEach(again);
      }
    } else if (SqlException.from(failure) instanceof MissingRun missing) {
      lookups.forEach(lookup -> lookup.unreadable(missing));
    } else if (SqlException.from(failure).state() == SqlState.DATA_CORRUPTED) {
      var error =
          new SqlException(
              SqlState.DATA_CORRUPTED,
              "cannot read stored answers: %s; restore the file, or delete it to buy its answers again"
                  .formatted(SqlException.from(failure).getMessage()));
      lookups.forEach(lookup -> lookup.unreadable(error));
    } else {
      LOG.debug("could not read stored answers", failure);
      resting.add(series);
      lookups.forEach(lookup -> add(series, lookup));
    }
    start();
  }

  private static void tell(Lookup lookup, @Nullable Stored stored) {
    if (stored != null && stored.isLost()) {
      lookup.lost(stored.storedAtMillis());
    } else {
      lookup.found(stored);
    }
  }

  private void endRound() {
    counting = false;
    long fetched = fetches.getAsLong();
    if (fetched != lastFetches && resting.isEmpty()) {
      roundsWithoutProgress = 0;
      roundsWithoutOwnRead = 0;
    }
    lastFetches = fetched;
    resting.clear();
    boolean idle = waiting.isEmpty() && reading.isEmpty();
    roundsWithoutProgress = idle ? 0 : roundsWithoutProgress + 1;
    roundsWithoutOwnRead = idle ? roundsWithoutOwnRead : roundsWithoutOwnRead + 1;
    if (roundsWithoutOwnRead >= ROUNDS_BEFORE_RELAYING) {
      Sets.union(reading.keySet(), waiting.keySet()).forEach(this::relay);
    }
    if (roundsWithoutProgress == MOST_ROUNDS_IF_SMALL + 1) {
      LOG.warn("the store does not give back answers: the statements that need them wait");
    }
    if (roundsWithoutProgress > MOST_ROUNDS_IF_SMALL) {
      List<Lookup> givenUp = new ArrayList<>();
      waiting.values().forEach(lookups -> giveUp(lookups, givenUp));
      reading.values().forEach(lookups -> giveUp(lookups, givenUp));
      waiting.values().removeIf(List::isEmpty);
      givenUp.forEach(Lookup::unknown);
    }
    start();
  }

  /** This node alone may be cut off from the store, and it stays the owner of its shards. */
  private void relay(long series) {
    Set<CallKey> keys =
        lookupsOf(series)
            .flatMap(List::stream)
            .map(Lookup::key)
            .limit(KEYS_PER_RELAY)
            .collect(toSet());
    if (keys.isEmpty() || relayed.size() >= READS_AT_ONCE || !relayed.add(series)) {
      return;
    }
    relay
        .read(series, keys)
        .whenCompleteAsync(
            (found, failure) -> {
              relayed.remove(series);
              if (failure != null) {
                return;
              }
              roundsWithoutProgress = 0;
              List<Lookup> done = new ArrayList<>();
              lookupsOf(series)
                  .forEach(
                      all -> all.removeIf(each -> keys.contains(each.key()) && done.add(each)));
              waiting.values().removeIf(List::isEmpty);
              done.forEach(lookup -> tell(lookup, found.get(lookup.key())));
              relay(series);
            },
            loop);
  }

  private Stream<List<Lookup>> lookupsOf(long series) {
    return Stream.of(reading, waiting).flatMap(bySeries -> Stream.ofNullable(bySeries.get(series)));
  }

  private void giveUp(List<Lookup> lookups, List<Lookup> into) {
    lookups.removeIf(lookup -> roundsWithoutProgress > mostRounds(lookup) && into.add(lookup));
  }

  private static int mostRounds(Lookup lookup) {
    if (lookup.isOneOfMany()) {
      return MOST_ROUNDS;
    }
    return lookup.needsCertainty() ? MOST_ROUNDS_IF_CERTAIN : MOST_ROUNDS_IF_SMALL;
  }
}
