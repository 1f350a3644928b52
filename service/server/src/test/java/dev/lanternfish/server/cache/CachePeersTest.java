package dev.lanternfish.server.cache;

import static dev.lanternfish.server.cache.CacheRig.SPLITS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.net.RpcServer;
import dev.lanternfish.net.Transport;
import dev.lanternfish.server.cache.CacheRig.Worker;
import dev.lanternfish.store.StoreException;
import dev.lanternfish.tables.spi.Split;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every read here is checked against the rows that were written. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CachePeersTest {
  private static final long AMPLE = 1L << 30;
  private static final int BUDGET = 8 << 20;
  private static final Duration ENDLESS = Duration.ofMinutes(5);
  private static final Duration BRIEF = Duration.ofMillis(100);
  private static final Split LARGE =
      SPLITS.stream().max((a, b) -> Long.compare(a.length(), b.length())).orElseThrow();

  @TempDir Path directory;

  private static void sideBySide(int count, IntConsumer work) {
    IntStream.range(0, count)
        .mapToObj(i -> CompletableFuture.runAsync(() -> work.accept(i), Thread.ofPlatform()::start))
        .toList()
        .forEach(CompletableFuture::join);
  }

  private static <T> T any(List<T> all, Random random) {
    return all.get(random.nextInt(all.size()));
  }

  /** The least budget lets a home serve one request at a time. */
  @ParameterizedTest
  @ValueSource(ints = {BUDGET, 1})
  void manyScansOnManyWorkersFetchTheTableOnceAndSamplesThenFetchNothing(int budget)
      throws IOException {
    try (var rig = new CacheRig(directory, 4, AMPLE, ENDLESS, budget)) {
      rig.workers.forEach(worker -> worker.onRead = _ -> LockSupport.parkNanos(20_000_000));

      sideBySide(8, i -> rig.workers.get(i % 4).scanAll());

      assertThat(rig.bytes.get()).isLessThan(CacheRig.tableBytes() * 6 / 5);
      assertThat(rig.metadataReads).hasValue(0);
      long reads = rig.reads.get();
      Random random = new Random(1);
      for (int i = 0; i < 60; i++) {
        any(rig.workers, random).pick(any(SPLITS, random), random, 1 + random.nextInt(20));
      }
      assertThat(rig.reads).hasValue(reads);
    }
  }

  @Test
  void manyLookUpsInOnePlaceFetchTheWholeParts() throws IOException {
    try (var rig = new CacheRig(directory, 3, AMPLE, ENDLESS, BUDGET)) {
      Random random = new Random(1);
      for (int i = 0; i < 100; i++) {
        any(rig.workers, random).pick(LARGE, random, 1);
      }
      long reads = rig.reads.get();
      rig.workers.getLast().scan(LARGE);

      assertThat(reads).isLessThan(80);
      assertThat(rig.reads).hasValue(reads);
    }
  }

  @Test
  void lookUpsInFarMoreThanTheCachesHoldFetchNoMoreThanWithoutCaches() throws IOException {
    assertThat(bytesOfLookUps(2_500_000, 300)).isLessThan(bytesOfLookUps(0, 300) * 11 / 10);
  }

  @Test
  void aColdLookUpFetchesNoMoreThanWithoutCaches() throws IOException {
    assertThat(bytesOfLookUps(AMPLE, 1)).isLessThanOrEqualTo(bytesOfLookUps(0, 1));
  }

  private long bytesOfLookUps(long diskBytes, int count) throws IOException {
    try (var rig = new CacheRig(directory, 2, diskBytes, ENDLESS, BUDGET)) {
      Random random = new Random(1);
      List<Split> large = SPLITS.stream().filter(split -> split.length() > 2_000_000).toList();
      for (int i = 0; i < count; i++) {
        any(rig.workers, random).pick(any(large, random), random, 1);
      }
      return rig.bytes.get();
    }
  }

  @Test
  void aHomeThatSaysNothingIsDoneWithout() throws IOException {
    try (var rig = new CacheRig(directory, 1, AMPLE, BRIEF, BUDGET);
        var transport = new Transport("frozen", 1);
        var frozen =
            RpcServer.start(
                transport, new RpcServer.Config("frozen", "127.0.0.1", null, 0, "secret"))) {
      frozen.receive(Frames.TOPIC, (_, _) -> {});
      rig.workers.getFirst().peers.shareAmong(List.of(frozen.self()));

      rig.workers.getFirst().scanAll();
    }
  }

  @Test
  void aHomeThatTheStoreDoesNotAnswerIsDoneWithout() throws IOException {
    var answered = new CompletableFuture<Void>();
    try (var rig = new CacheRig(directory, 2, AMPLE, BRIEF, BUDGET)) {
      rig.workers.getLast().onRead = _ -> answered.join();
      rig.workers.getFirst().peers.shareAmong(List.of(rig.workers.getLast().peer()));

      rig.workers.getFirst().scanAll();
    } finally {
      answered.complete(null);
    }
  }

  @Test
  void aHomeThatKnowsItsStoreToBeSilentMakesNoReaderWaitForIt() throws IOException {
    var answered = new CompletableFuture<Void>();
    var asked = new AtomicInteger();
    try (var rig = new CacheRig(directory, 2, AMPLE, BRIEF, BUDGET)) {
      Worker reader = rig.workers.getFirst();
      Worker home = rig.workers.getLast();
      rig.workers.forEach(worker -> worker.peers.shareAmong(List.of(home.peer())));
      home.onRead =
          _ -> {
            asked.incrementAndGet();
            answered.join();
          };
      Thread.startVirtualThread(
          () -> home.storage.store().open(CacheRig.keyOf(LARGE)).readFully(0, new byte[1], 0, 1));
      await()
          .forever()
          .until(() -> asked.get() == 1 && home.storage.storeSilence().compareTo(BRIEF) > 0);

      reader.scanAll();

      assertThat(asked).hasValue(1);
    } finally {
      answered.complete(null);
    }
  }

  @Test
  void damageOnItsWayToTheHomeGivesNoWrongRowAndDoesNotStay() throws IOException {
    try (var rig = new CacheRig(directory, 2, AMPLE, ENDLESS, BUDGET)) {
      Worker reader = rig.workers.getFirst();
      Worker home = rig.workers.getLast();
      rig.workers.forEach(worker -> worker.peers.shareAmong(List.of(home.peer())));
      home.onRead =
          bytes -> {
            for (int i = 0; i < bytes.length; i += 997) {
              bytes[i] ^= 1;
            }
          };
      reader.scanAll();
      home.onRead = _ -> {};

      await()
          .atMost(Duration.ofMinutes(1))
          .until(
              () -> {
                long reads = rig.reads.get();
                reader.scanAll();
                return rig.reads.get() == reads;
              });
    }
  }

  @Test
  void aFetchThatOutlastsAnErasureLeavesNoCopy() throws IOException {
    try (var rig = new CacheRig(directory, 1, AMPLE, ENDLESS, BUDGET)) {
      Worker worker = rig.workers.getFirst();
      Set<String> keys = SPLITS.stream().map(CacheRig::keyOf).collect(Collectors.toSet());
      var first = new AtomicBoolean(true);
      worker.onRead =
          _ -> {
            if (first.getAndSet(false)) {
              worker.cache.erase(keys);
            }
          };

      worker.scanAll();

      assertThat(worker.directory).isEmptyDirectory();
    }
  }

  /** The first two workers read. Their own way to the store is sound, so no read may fail. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void readsAreRightWhateverHappensToTheHomes(int seed) throws IOException {
    try (var rig = new CacheRig(directory, 5, seed == 1 ? AMPLE : 5 << 20, BRIEF, BUDGET)) {
      Random faults = new Random(seed);
      rig.workers.subList(2, 5).forEach(home -> home.onRead = bytes -> spoil(bytes, faults));

      sideBySide(
          4,
          thread -> {
            Random random = new Random(100L * seed + thread);
            for (int step = 0; step < 40; step++) {
              Worker reader = rig.workers.get(thread % 2);
              if (random.nextInt(3) == 0) {
                reader.scan(any(SPLITS, random));
              } else {
                reader.pick(any(SPLITS, random), random, 1 + random.nextInt(40));
              }
              disturb(rig, random);
              if (thread == 0 && step == 25) {
                rig.workers.getLast().kill();
              }
            }
          });
    }
  }

  private static void spoil(byte[] bytes, Random random) {
    switch (random.nextInt(8)) {
      case 0 -> bytes[random.nextInt(bytes.length)] ^= 1;
      case 1 -> bytes[bytes.length - 1 - random.nextInt(Math.min(bytes.length, 60))] ^= 1;
      case 2 -> LockSupport.parkNanos(3 * BRIEF.toNanos());
      case 3 -> throw StoreException.unclear("no answer", new SqlException(SqlState.IO_ERROR, ""));
      default -> {}
    }
  }

  private static void disturb(CacheRig rig, Random random) {
    Worker victim = any(rig.workers, random);
    switch (random.nextInt(8)) {
      case 0 ->
          victim.peers.shareAmong(
              rig.workers.stream().filter(_ -> random.nextBoolean()).map(Worker::peer).toList());
      case 1 -> victim.cache.clear();
      case 2 -> victim.rpc.disconnect(any(rig.workers, random).peer());
      case 3 -> {
        for (File copy : victim.directory.toFile().listFiles()) {
          try (var file = new RandomAccessFile(copy, "rw")) {
            file.seek(random.nextLong(file.length() + 1));
            file.writeInt(random.nextInt());
          } catch (IOException e) {
            throw new AssertionError(e);
          }
        }
      }
      default -> {}
    }
  }
}
