package dev.lanternfish.store.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.knownbugs.KnownBug;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.Sleeper;
import dev.lanternfish.store.StoreException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class CatalogTest {
  /** Decides the fate of a put-if-absent, given a way to carry it out. */
  private interface Fault {
    boolean on(BooleanSupplier put);
  }

  private static final StoreException TIMEOUT = StoreException.unclear("timed out", null);

  private final Deque<Fault> faults = new ArrayDeque<>();
  private final AtomicInteger reads = new AtomicInteger();
  private long now;
  private long headLockedUntil;
  private final ObjectStore store =
      new InMemoryStore() {
        @Override
        public boolean putIfAbsent(String key, byte[] content) {
          BooleanSupplier put = () -> super.putIfAbsent(key, content);
          return faults.isEmpty() ? put.getAsBoolean() : faults.remove().on(put);
        }

        @Override
        public boolean swap(String key, @Nullable Cell expected, String value) {
          return now < headLockedUntil ? timeOut() : super.swap(key, expected, value);
        }

        @Override
        public Optional<byte[]> get(String key) {
          reads.incrementAndGet();
          return super.get(key);
        }
      };
  private final Catalog catalog =
      new Catalog(
          store,
          new Sleeper() {
            @Override
            public long nanoTime() {
              return now;
            }

            @Override
            public void sleep(Duration duration) {
              now += duration.toNanos();
            }
          });

  private static Change increment(CatalogSnapshot newest) {
    return Change.NONE.put("n", count(newest) + 1);
  }

  private static int count(CatalogSnapshot snapshot) {
    return snapshot.get("n", Integer.class).orElse(0);
  }

  private int storedCount() {
    return count(new Catalog(store).snapshot());
  }

  private static boolean timeOut() {
    throw TIMEOUT;
  }

  private void assertCommitFails(SqlState state) {
    assertThatThrownBy(() -> catalog.commit(CatalogTest::increment))
        .isInstanceOfSatisfying(
            SqlException.class, failure -> assertThat(failure.state()).isEqualTo(state));
  }

  @Test
  void aCommitWhoseReplyWasLostHappensOnce() {
    faults.add(put -> put.getAsBoolean() && timeOut());
    catalog.commit(CatalogTest::increment);
    assertThat(storedCount()).isEqualTo(1);
  }

  @Test
  void aLostRequestThatAnotherWriterOvertakesIsMadeAgain() {
    faults.add(_ -> count(new Catalog(store).commit(CatalogTest::increment)) == 1 && timeOut());
    catalog.commit(CatalogTest::increment);
    assertThat(storedCount()).isEqualTo(2);
  }

  @Test
  void aCommitThatTheStoreHeldUpForLongOutlastsALostRace() {
    faults.add(
        put -> {
          now += Duration.ofSeconds(90).toNanos();
          new Catalog(store).commit(CatalogTest::increment);
          return put.getAsBoolean();
        });
    catalog.commit(CatalogTest::increment);
    assertThat(storedCount()).isEqualTo(2);
  }

  @Test
  void anUnknownOutcomeIsReportedAndSettledByTheNextRead() {
    List<BooleanSupplier> delayed = new ArrayList<>();
    faults.addAll(Collections.<Fault>nCopies(1_000, put -> delayed.add(put) && timeOut()));
    assertCommitFails(SqlState.TRANSACTION_RESOLUTION_UNKNOWN);

    faults.clear();
    assertThat(count(catalog.snapshot())).isZero();
    assertThat(delayed).isNotEmpty().noneMatch(BooleanSupplier::getAsBoolean);
    assertThat(storedCount()).isZero();
  }

  @Test
  void aSuccessorSettlesAnUnknownOutcome() {
    assertSettledAfter(() -> new Catalog(store).settle());
  }

  @Test
  @KnownBug(value = "Z2028", failure = "the commit may or may not have happened")
  void aCommitSucceedsThoughADeadNodeOfTheStoreHoldsTheHeadsLock() {
    catalog.commit(CatalogTest::increment);
    headLockedUntil = Duration.ofSeconds(116).toNanos();

    assertThat(count(catalog.commit(CatalogTest::increment))).isEqualTo(2);
  }

  private void assertSettledAfter(Runnable takeover) {
    List<BooleanSupplier> delayed = new ArrayList<>();
    faults.addAll(Collections.<Fault>nCopies(1_000, put -> delayed.add(put) && timeOut()));
    assertCommitFails(SqlState.TRANSACTION_RESOLUTION_UNKNOWN);
    faults.clear();
    takeover.run();
    var seenByASuccessor = storedCount();

    var _ = delayed.getFirst().getAsBoolean();

    assertThat(storedCount()).isEqualTo(seenByASuccessor);
  }

  @Test
  void aRefusalIsAPlainErrorUnlessAnEarlierAttemptIsInDoubt() {
    Fault full =
        _ -> {
          throw StoreException.refused(SqlState.DISK_FULL, "full", null);
        };
    faults.add(full);
    assertCommitFails(SqlState.DISK_FULL);

    faults.add(put -> put.getAsBoolean() && timeOut());
    faults.add(full);
    catalog.commit(CatalogTest::increment);
    assertThat(storedCount()).isEqualTo(1);
  }

  @Test
  void aTakenNumberThatTheStoreDoesNotReturnIsNeverSkipped() {
    faults.addAll(Collections.<Fault>nCopies(1_000, _ -> false));
    assertCommitFails(SqlState.TRANSACTION_RESOLUTION_UNKNOWN);
    assertThat(store.list("catalog/log/")).isEmpty();
  }

  @Test
  void waitingCommitsShareAnEntryAndFailAlone() throws InterruptedException {
    AtomicInteger refused = new AtomicInteger();
    Runnable atMostFive =
        () -> {
          try {
            catalog.commit(
                newest -> count(newest) < 5 ? increment(newest) : Change.NONE.put("n", timeOut()));
          } catch (StoreException e) {
            refused.incrementAndGet();
          }
        };
    List<Thread> waiters = Stream.generate(() -> new Thread(atMostFive)).limit(10).toList();
    faults.add(
        put -> {
          waiters.forEach(Thread::start);
          await()
              .until(
                  () ->
                      waiters.stream()
                          .allMatch(waiter -> waiter.getState() == Thread.State.WAITING));
          return put.getAsBoolean();
        });
    catalog.commit(CatalogTest::increment);
    for (Thread waiter : waiters) {
      waiter.join();
    }
    assertThat(catalog.snapshot().version()).isEqualTo(2);
    assertThat(storedCount()).isEqualTo(5);
    assertThat(refused).hasValue(6);
  }

  @Test
  void aNewProcessStartsFromACheckpointAndCanStillGoBack() {
    catalog.commit(_ -> Change.NONE.put("gone", "soon"));
    IntStream.range(0, 5 * Catalog.CHECKPOINT_INTERVAL)
        .forEach(_ -> catalog.commit(newest -> increment(newest).delete("gone")));
    reads.set(0);
    assertThat(storedCount()).isEqualTo(5 * Catalog.CHECKPOINT_INTERVAL);
    assertThat(reads).hasValueLessThan(5);
    assertThat(store.list("catalog/checkpoints/")).hasSize(3);

    CatalogSnapshot first = new Catalog(store).snapshotAt(1);
    assertThat(first.list("", String.class)).isEqualTo(Map.of("gone", "soon"));
    assertThat(first.version("gone")).isEqualTo(1);
  }

  @Test
  void aNewerFormatIsRefused() {
    store.put("catalog/log/00000000000000000001.json", "{\"format\": 7}".getBytes(UTF_8));
    assertCommitFails(SqlState.FEATURE_NOT_SUPPORTED);
  }

  @Test
  void aBookmarkedVersionIsReadWithoutTheEntriesSince() {
    InMemoryStore own = new InMemoryStore();
    Catalog writer = new Catalog(own);
    writer.commit(_ -> Change.NONE.put("key", 1));
    writer.commit(_ -> Change.NONE.put("key", 2));
    writer.bookmark(1, _ -> true);
    own.list("catalog/log/").forEach(entry -> own.delete(entry.key()));

    writer.deleteBookmarks(version -> version < 1);
    assertThat(writer.snapshotAt(1).get("key", Integer.class)).contains(1);
    writer.deleteBookmarks(version -> version < 2);
    assertThat(own.list("catalog/bookmarks/")).isEmpty();
  }

  @Test
  void anEmptyEntryStillWritesItsCheckpoint() {
    var objects = new InMemoryStore();
    Catalog reading = new Catalog(objects);
    reading.commit(_ -> Change.NONE.put("key", true));
    while (reading.cached().version() < Catalog.CHECKPOINT_INTERVAL) {
      reading.settle();
    }
    assertThat(objects.list("catalog/checkpoints/")).hasSize(1);
  }

  @Test
  void allWhoReadOrWriteAtOnceAgreeOnWhenEachCommitTookEffect() {
    var objects = new InMemoryStore();
    new Catalog(objects).commit(_ -> Change.NONE.put("key", 0));
    Map<Long, Instant> times = new ConcurrentHashMap<>();
    IntStream.range(0, 4)
        .parallel()
        .forEach(
            _ -> {
              var own = new Catalog(objects);
              for (int round = 0; round < 100; round++) {
                own.commit(newest -> Change.NONE.put("key", newest.version()));
                Instant asked = Instant.now().truncatedTo(ChronoUnit.MICROS);
                long seen = own.snapshot().version();
                Instant time = own.commitAt(seen).time();
                assertThat(time)
                    .isBeforeOrEqualTo(Instant.now())
                    .isEqualTo(times.computeIfAbsent(seen, _ -> time));
                own.settle();
                assertThat(own.commitAt(seen + 1).time()).isAfterOrEqualTo(asked);
              }
            });

    var later = new Catalog(objects);
    later.snapshot();
    times.forEach((version, time) -> assertThat(later.commitAt(version).time()).isEqualTo(time));
  }
}
