package dev.lanternfish.store.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.Sleeper;
import dev.lanternfish.store.catalog.WritePriority.Notice;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Commits on a store that, like a distributed MinIO, writes a key only while nobody reads it. */
class WritePriorityTest {
  private static final Duration LIMIT = Duration.ofSeconds(30);

  private final Multiset<String> beingRead = ConcurrentHashMultiset.create();
  private final Multiset<String> reads = ConcurrentHashMultiset.create();
  private volatile boolean ended;

  private final InMemoryStore store =
      new InMemoryStore() {
        @Override
        public boolean isRemote() {
          return true;
        }

        @Override
        public Optional<byte[]> get(String key) {
          return read(key, () -> super.get(key));
        }

        @Override
        public Optional<Cell> cell(String key) {
          return read(key, () -> super.cell(key));
        }

        @Override
        public boolean putIfAbsent(String key, byte[] content) {
          awaitNoReader(key);
          return super.putIfAbsent(key, content);
        }

        @Override
        public boolean swap(String key, @Nullable Cell expected, String value) {
          awaitNoReader(key);
          return super.swap(key, expected, value);
        }
      };

  private <T> T read(String key, Supplier<T> read) {
    reads.add(key);
    beingRead.add(key);
    Sleeper.SYSTEM.sleep(Duration.ofMillis(ThreadLocalRandom.current().nextInt(2, 8)));
    beingRead.remove(key);
    return read.get();
  }

  private void awaitNoReader(String key) {
    while (beingRead.contains(key)) {
      Sleeper.SYSTEM.sleep(Duration.ofMillis(20));
    }
  }

  @AfterEach
  void end() {
    ended = true;
  }

  private static long increment(Catalog catalog) {
    return catalog.commit(latest -> Change.NONE.put("n", latest.version())).version();
  }

  private static CompletableFuture<Void> inEach(List<Catalog> catalogs, Consumer<Catalog> work) {
    return CompletableFuture.allOf(
        catalogs.stream()
            .map(
                each ->
                    CompletableFuture.runAsync(() -> work.accept(each), Thread::startVirtualThread))
            .toArray(CompletableFuture<?>[]::new));
  }

  @Test
  void processesThatReadWithoutAPauseStarveNoCommitAndMissNone() {
    var acknowledged = new AtomicLong(increment(new Catalog(store)));
    List<Catalog> all = Stream.generate(() -> new Catalog(store)).limit(16).toList();
    Consumer<Notice> tellAll = notice -> all.forEach(each -> each.writePriority().hear(notice));
    all.forEach(each -> each.writePriority().announceTo(tellAll));
    var readers =
        inEach(
            all,
            catalog -> {
              while (!ended) {
                long before = acknowledged.get();
                assertThat(catalog.snapshot().version()).isGreaterThanOrEqualTo(before);
              }
            });
    await().until(() -> reads.count(Heads.MAIN) > 50);

    var writers =
        inEach(
            all.subList(0, 3),
            catalog -> {
              for (int i = 0; i < 5; i++) {
                acknowledged.accumulateAndGet(increment(catalog), Math::max);
              }
            });

    assertThat(writers).succeedsWithin(LIMIT);
    end();
    assertThat(readers).succeedsWithin(LIMIT);
    assertThat(acknowledged).hasValue(16);
  }

  @Test
  void theHoldOfAWriterThatDiedRunsOutAndAReaderFinishesItsCommit() {
    var catalog = new Catalog(store);
    increment(catalog);
    new CatalogLog(store).putIfAbsent(2, Entry.of(catalog.cached(), Change.NONE.put("n", 2)));
    catalog.writePriority().hear(new Notice(UUID.randomUUID(), false, 0));

    assertThat(catalog.snapshot().version()).isEqualTo(2);
    assertThat(Heads.read(store).orElseThrow().head().version()).isEqualTo(2);
  }

  @Test
  void aHoldWhoseEndIsHeardFirstHoldsNothing() {
    WritePriority priority = new Catalog(store).writePriority();
    UUID hold = UUID.randomUUID();

    priority.hear(new Notice(hold, true, 0));
    priority.hear(new Notice(hold, false, 0));

    assertThat(priority.whenClear()).isDone();
  }

  @Test
  void aCheckOfTheStoreReadsNoKeyThatACommitWrites() {
    var catalog = new Catalog(store);
    increment(catalog);
    reads.clear();

    catalog.checkStore();

    assertThat(reads).containsExactly(CatalogLog.entryKey(1));
    store.list("").forEach(file -> store.delete(file.key()));
    assertThatThrownBy(catalog::checkStore).hasMessageContaining(Heads.MAIN);
  }

  @Test
  void aCheckOfTheStoreFailsForAsLongAsTheHeadThatAReadMissedIsGone() {
    var catalog = new Catalog(store);
    increment(catalog);
    byte[] head = store.get(Heads.MAIN).orElseThrow();
    Heads.KEYS.forEach(store::delete);
    assertThatThrownBy(catalog::snapshot).hasMessageContaining(Heads.MAIN);

    assertThatThrownBy(catalog::checkStore).hasMessageContaining(Heads.MAIN);

    store.put(Heads.MAIN, head);
    catalog.checkStore();
    reads.clear();
    catalog.checkStore();
    assertThat(reads).containsExactly(CatalogLog.entryKey(1));
  }
}
