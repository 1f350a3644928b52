package dev.lanternfish.calls.answers;

import static dev.lanternfish.calls.answers.Samples.DAY;
import static dev.lanternfish.calls.answers.Samples.NAMESPACE;
import static dev.lanternfish.calls.answers.Samples.NOW;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Lists;
import com.google.common.reflect.Reflection;
import dev.lanternfish.core.model.AnswerLifetime;
import dev.lanternfish.knownbugs.KnownBug;
import dev.lanternfish.net.Peer;
import dev.lanternfish.store.DirectoryStore;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.StoreException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.RocksDB;

class AnswerStoreTest {
  private static final long SMALL_DISK = 4 << 20;
  private static final long LARGE_DISK = 1 << 30;
  private static final int VECTOR = 6144;

  private final Samples samples = new Samples();
  private final WatchedStore store = new WatchedStore();
  private final DirectManifests manifests = new DirectManifests(store);
  @TempDir private Path root;

  @Test
  void moreAnswersThanFitOnTheDiskAreAllFoundAlsoAfterAWipe() throws IOException {
    List<Entry> entries = samples.entries(8000, VECTOR);
    try (Worker worker = start("a", SMALL_DISK)) {
      Lists.partition(entries, 100).forEach(worker::put);
      assertThat(worker.find(entries)).isEqualTo(entries);
    }
    assertThat(valueBytes("a")).isLessThanOrEqualTo(SMALL_DISK);
    try (Worker restarted = start("a", SMALL_DISK);
        Worker wiped = start("b", SMALL_DISK)) {
      assertThat(restarted.find(entries)).isEqualTo(entries);
      assertThat(wiped.find(entries)).isEqualTo(entries);
    }
  }

  @Test
  void aPageSettlesKeysOnlyOnceTheirShardsAreLoaded() {
    try (Worker worker = start("a", LARGE_DISK)) {
      List<Entry> entries = samples.entries(2, 10);
      assertThat(worker.findPage(entries).stragglers().cardinality()).isEqualTo(2);
      worker.find(entries);
      worker.put(entries.subList(0, 1));

      AnswerPage page = worker.findPage(entries);

      assertThat(page.stragglers().isEmpty()).isTrue();
      assertThat(page.answers()[0].value()).isEqualTo(entries.getFirst().stored().value());
      assertThat(page.answers()[1]).isNull();
    }
  }

  @Test
  void anOwnerCompactsSegmentsWhileItAndAnotherWorkerGoOnAnswering() {
    List<Entry> entries = new ArrayList<>(samples.entries(900, 100));
    Lists.partition(entries, 100).forEach(store::addSegment);
    try (Worker owner = start("a", LARGE_DISK);
        Worker rival = start("b", LARGE_DISK)) {
      assertThat(owner.find(entries)).isEqualTo(entries);
      rival.find(samples.entries(1, 1));
      // Merges begin once an answer is added.
      entries.addAll(owner.put(samples.entries(1, 100)));
      eventually(
          () -> {
            assertThat(owner.find(entries)).isEqualTo(entries);
            return store.list(CacheNamespace.ROOT).isEmpty();
          });
      assertThat(rival.find(entries)).isEqualTo(entries);

      entries.set(0, replacing(entries.getFirst()));
      owner.put(entries.subList(0, 1));
      assertThat(owner.find(entries)).isEqualTo(entries);
    }
    assertThat(foundByANewWorker(entries)).isEqualTo(entries);

    AnswerStore.retire(store, NAMESPACE, () -> {});
    assertThat(store.list("answers/")).isEmpty();
  }

  @Test
  void aSmallStatementDoesNotPayWhileASlowStoreGivesPages() {
    List<Entry> entries = inARun(samples.entries(5000, 1));
    store.readTime = Duration.ofMillis(450);
    try (Worker worker = start("a", LARGE_DISK)) {
      assertThat(worker.find(entries.subList(0, 1000), false).join()).hasSize(1000);
    }
  }

  @Test
  void aSmallStatementFindsAnswersWhileAnEarlierReleasesSegmentsLoad() throws Exception {
    RocksDB.open(Files.createDirectories(root.resolve("a/v1")).toString()).close();
    List<Entry> entries = samples.entries(200, 10);
    Lists.partition(entries, 2).forEach(store::addSegment);
    store.readTime = Duration.ofMillis(450);
    try (Worker upgraded = start("a", LARGE_DISK)) {
      int found = upgraded.find(entries, false).join().size();
      store.readTime = Duration.ZERO;
      assertThat(found).isEqualTo(entries.size());
    }
  }

  @Test
  void aRunsAnswerReplacesAnOlderOneInASegment() {
    List<Entry> old = samples.entries(50, 100);
    List<Entry> fresh = inARun(old.stream().map(AnswerStoreTest::replacing).toList());
    try (Worker late = start("a", LARGE_DISK)) {
      late.put(old);
      assertThat(late.find(fresh)).isEqualTo(fresh);
    }
    assertThat(foundByANewWorker(fresh)).isEqualTo(fresh);
  }

  @Test
  void aSegmentsAnswerDoesNotStandInForADamagedReplacementInARun() {
    List<Entry> old = samples.entries(20, 100);
    List<Entry> fresh = inARun(old.stream().map(AnswerStoreTest::replacing).toList());
    String run = AnswerFile.list(store, "").getFirst().key();
    byte[] bytes = store.get(run).orElseThrow();
    bytes[(int) Entry.size(fresh) - 1] ^= 1;
    store.replace(run, bytes);
    try (Worker late = start("a", LARGE_DISK)) {
      List<Entry> others = late.put(samples.entries(20, 100));
      late.put(old);
      assertThat(late.find(old)).isEmpty();
      assertThat(late.find(fresh)).hasSize(19);
      assertThat(late.find(others)).isEqualTo(others);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void eachAnswerThatDamageHasCostIsKnownForALoss(boolean compacted) {
    // So many that a load reads only their fingerprints.
    List<Entry> entries = samples.entries(300, 1000);
    if (compacted) {
      inARun(entries);
    } else {
      store.addSegment(entries);
    }
    String file = AnswerFile.list(store, "").getFirst().key();
    byte[] whole = store.get(file).orElseThrow();
    var random = new Random(1);
    for (int round = 0; round < 4; round++) {
      byte[] bytes = whole.clone();
      bytes[random.nextInt(whole.length / 10, whole.length / 2)] ^= 1;
      store.replace(file, bytes);
      try (Worker worker = start("w" + round, LARGE_DISK)) {
        List<Entry> lost = new ArrayList<>(entries);
        lost.removeAll(worker.find(entries));

        assertThat(lost)
            .isNotEmpty()
            .allSatisfy(
                each -> assertThat(worker.lossOf(each).orElseThrow()).hasMessageContaining(file));
      }
    }
  }

  @Test
  void anOlderAnswerDoesNotStandInForAReplacementInAMissingRun() {
    List<Entry> old = samples.entries(20, 100);
    inARun(old.stream().map(AnswerStoreTest::replacing).toList());
    String run = AnswerFile.list(store, "").getFirst().key();
    store.addSegment(old);
    store.delete(run);
    try (Worker worker = start("a", LARGE_DISK)) {
      assertThat(worker.find(old, true).exceptionally(_ -> List.of()).join().size())
          .as("replaced answers that were served")
          .isZero();
      assertThatThrownBy(() -> worker.find(old)).hasMessageContaining(run);
    }
  }

  @Test
  void anOlderAnswerDoesNotStandInForAReplacementInAMissingSegment() {
    List<Entry> old = inARun(samples.entries(1, 100));
    List<Entry> newer = List.of(replacing(old.getFirst()));
    String segment = fileThatReplaces(old.getFirst());
    byte[] whole = store.get(segment).orElseThrow();
    store.delete(segment);
    try (Worker worker = start("a", LARGE_DISK)) {
      assertThatThrownBy(() -> worker.find(old)).hasMessageContaining(segment);
      store.replace(segment, whole);
      await()
          .ignoreExceptions()
          .untilAsserted(() -> assertThat(worker.find(newer)).isEqualTo(newer));
    }
  }

  @Test
  void aRestoredSegmentIsMissedOnceItIsLost() {
    List<Entry> old = inARun(samples.entries(1, 100));
    String segment = fileThatReplaces(old.getFirst());
    store.list("").stream()
        .map(ObjectStore.Listed::key)
        .filter(AnswerFiles::isManifest)
        .forEach(store::delete);

    AnswerFiles.record(store, store.list("").stream().map(ObjectStore.Listed::key).toList());
    store.delete(segment);

    assertThat(manifests.missingFiles().orElseThrow()).hasMessageContaining(segment);
  }

  @Test
  void aRunningOwnerDoesNotTakeAMissingSegmentForACompactedOne() {
    List<Entry> old = inARun(samples.entries(1, 100));
    List<Entry> newer = List.of(replacing(old.getFirst()));
    String segment = fileThatReplaces(old.getFirst());
    try (Worker owner = start("b", LARGE_DISK)) {
      assertThat(owner.find(newer)).isEqualTo(newer);
      store.delete(segment);
      List<Entry> seenByTheNextLoad = samples.entries(1, 100);
      store.addSegment(seenByTheNextLoad);
      manifests.enterAll();
      eventually(() -> owner.find(seenByTheNextLoad).equals(seenByTheNextLoad));

      assertThat(owner.find(old)).as("replaced answers that were served").isEmpty();
      assertThat(owner.find(newer)).isEqualTo(newer);
    }
  }

  @Test
  void aRunThatWasMissingIsUsedOnceItIsRestored() {
    List<Entry> entries = inARun(samples.entries(50, 100));
    String run = AnswerFile.list(store, "").getFirst().key();
    byte[] whole = store.get(run).orElseThrow();
    try (Worker worker = start("a", LARGE_DISK)) {
      worker.find(samples.entries(1, 1));
      store.delete(run);
      assertThatThrownBy(() -> worker.find(entries)).hasMessageContaining(run);
      store.replace(run, whole);
      assertThat(worker.find(entries)).isEqualTo(entries);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFileThatTheStoreWronglyDeniesIsNotMissing(boolean compacted) {
    List<Entry> entries = samples.entries(50, 100);
    var _ = compacted ? inARun(entries) : store.addSegment(entries);
    try (Worker worker = start("a", LARGE_DISK)) {
      store.denials.set(2);
      worker.find(samples.entries(1, 1));
      store.denials.set(2);

      assertThat(worker.find(entries)).isEqualTo(entries);
    }
  }

  @Test
  void runsWithoutAManifestGetOneWhenTheyAreUsed() {
    List<Entry> entries = inARun(samples.entries(5, 100));
    String manifest = store.list("").getFirst().key();
    String run = store.list("").getLast().key();
    store.delete(manifest);
    try (Worker worker = start("a", LARGE_DISK)) {
      worker.find(entries);
      eventually(() -> store.stat(manifest).isPresent());
    }
    store.delete(run);
    assertThatThrownBy(() -> AnswerFiles.verify(store, store.stat(manifest).orElseThrow()))
        .hasMessageContaining(run);
  }

  @Test
  void aRunThatIsCutOffFailsLookUpsByNameUntilItIsRestored() {
    List<Entry> entries = inARun(samples.entries(50, 100));
    String run = AnswerFile.list(store, "").getFirst().key();
    byte[] whole = store.get(run).orElseThrow();
    store.replace(run, Arrays.copyOf(whole, whole.length / 2));
    try (Worker worker = start("a", LARGE_DISK)) {
      assertThatThrownBy(() -> worker.find(entries)).hasMessageContaining(run);
      store.replace(run, whole);
      assertThat(worker.find(entries)).isEqualTo(entries);
    }
  }

  private List<Entry> inARun(List<Entry> entries) {
    return inARun(store, entries);
  }

  private static List<Entry> inARun(WatchedStore store, List<Entry> entries) {
    store.addSegment(entries);
    new DirectManifests(store).merge(AnswerFile.list(store, ""), NOW, AnswerLifetime.AS_WRITTEN);
    return entries;
  }

  @Test
  void aMissReadsNothingAndAHitIsReadOnce() {
    List<Entry> entries = stored(samples.entries(5000, 100));
    try (Worker worker = start("b", LARGE_DISK)) {
      assertThat(worker.find(samples.entries(1, 100))).isEmpty();
      int afterIndex = store.reads.get();
      assertThat(worker.find(samples.entries(5000, 100))).isEmpty();
      assertThat(store.reads).hasValue(afterIndex);

      assertThat(worker.find(entries)).isEqualTo(entries);
      int afterHits = store.reads.get();
      assertThat(worker.find(entries)).isEqualTo(entries);
      assertThat(store.reads).hasValue(afterHits);
    }
    try (Worker restarted = start("b", LARGE_DISK)) {
      assertThat(restarted.find(entries)).isEqualTo(entries);
    }
  }

  @Test
  void whileTheStoreIsDownAnswersAreSpooledUntilThereIsNoRoomAndOutliveARestart() {
    store.refusesWrites = true;
    List<Entry> entries = samples.entries(1000, VECTOR);
    try (Worker worker = start("a", SMALL_DISK)) {
      worker.find(worker.put(entries.subList(0, 200)));
      assertThat(worker.answers.hasRoom()).isTrue();
      worker.put(entries.subList(200, 1000));
      assertThat(worker.find(entries)).isEqualTo(entries);
      assertThat(worker.answers.hasRoom()).isFalse();
    }
    store.refusesWrites = false;
    try (Worker restarted = start("a", SMALL_DISK)) {
      eventually(restarted.answers::hasRoom);
    }
    assertThat(foundByANewWorker(entries)).isEqualTo(entries);
  }

  @Test
  void answersThatTheDiskRefusesStillReachTheStore() throws IOException {
    List<Entry> entries = samples.entries(100, VECTOR);
    try (Worker worker = start("a", LARGE_DISK)) {
      Files.delete(root.resolve("a/values"));
      worker.put(entries);
    }
    assertThat(foundByANewWorker(entries)).isEqualTo(entries);
  }

  @Test
  void aLargeStatementWaitsForAnIndexThatHasFailedAndASmallOneDoesNot() throws IOException {
    // So many are indexed by way of a file, which cannot be made while its folder is a file.
    List<Entry> entries = stored(samples.entries(25_000, 1)).subList(0, 100);
    Path obstacle = Files.createFile(Files.createDirectories(root.resolve("b")).resolve("index"));
    try (Worker worker = start("b", LARGE_DISK)) {
      var large = worker.find(entries, true);
      assertThat(worker.find(entries, false).join()).isEmpty();
      assertThat(large).isNotDone();
      assertThat(worker.answers.isImpaired()).isTrue();

      Files.delete(obstacle);

      assertThat(large.join()).isEqualTo(entries);
    }
  }

  @Test
  void aLargeStatementWaitsForAStoreThatGivesNothingBackAndASmallOneDoesNot() {
    // They are too many bytes to come with the load.
    List<Entry> entries = stored(samples.entries(100, 3000));
    try (Worker worker = start("b", LARGE_DISK)) {
      worker.find(samples.entries(1, 1));
      store.refusesReads = true;
      var large = worker.find(entries, true);
      assertThat(worker.find(entries, false).join()).isEmpty();
      assertThat(large).isNotDone();
      store.refusesReads = false;
      assertThat(large.join()).isEqualTo(entries);
    }
  }

  @Test
  void aWorkerWhoseLoadStandsStillOffersItsShardsUntilItMoves() {
    List<Entry> entries = stored(samples.entries(100, 100));
    store.refusesReads = true;
    try (Worker worker = start("b", LARGE_DISK)) {
      worker.find(entries, true);
      eventually(worker::isImpaired);
      store.refusesReads = false;
      eventually(() -> !worker.isImpaired());
      assertThat(worker.find(entries)).isEqualTo(entries);
    }
  }

  @Test
  void anOwnerThatIsCutOffFromTheStoreReadsThroughAnotherWorker() {
    List<Entry> entries = new ArrayList<>(inARun(samples.entries(500, 100)));
    entries.addAll(stored(samples.entries(2000, 100)));
    WatchedStore seenByOther = new WatchedStore();
    store
        .list("")
        .forEach(file -> seenByOther.put(file.key(), store.get(file.key()).orElseThrow()));
    try (Worker owner = start("b", LARGE_DISK);
        Worker other = new Worker(root.resolve("c"), seenByOther, LARGE_DISK)) {
      owner.meet(other);
      owner.find(samples.entries(1, 1));
      store.refusesReads = true;

      assertThat(owner.find(entries)).isEqualTo(entries);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 30_000})
  void theNewestAnswerWinsInWhateverOrderSegmentsAreLoaded(int count) {
    List<Entry> entries = samples.entries(count, 10);
    Entry old = entries.getFirst();
    var fresh = List.of(Entry.of(old.key(), new Stored(NOW + 1, NOW + DAY, 2, new byte[1])));
    stored(fresh);
    stored(entries);
    assertThat(foundByANewWorker(fresh)).isEqualTo(fresh);
    assertThat(foundByANewWorker(entries)).isEqualTo(entries.subList(1, count));
  }

  @Test
  void aDamagedDiskIsMadeGoodFromTheStore() throws IOException {
    List<Entry> entries = stored(samples.entries(500, VECTOR));
    for (Path file : valueFiles("a")) {
      byte[] bytes = Files.readAllBytes(file);
      bytes[100] ^= 1;
      Files.write(file, Arrays.copyOf(bytes, bytes.length / 2));
    }
    try (Worker restarted = start("a", LARGE_DISK)) {
      assertThat(restarted.find(entries)).isEqualTo(entries);
    }
    Files.writeString(Files.createDirectories(root.resolve("a/v1")).resolve("CURRENT"), "damaged");
    try (Worker restarted = start("a", LARGE_DISK)) {
      assertThat(restarted.find(entries)).isEqualTo(entries);
    }
  }

  @Test
  void aFileThatCannotBeReadCostsNoOtherFilesAnswers() {
    List<Entry> entries = stored(samples.entries(100, 100));
    List<ObjectStore.Listed> readable = store.list(CacheNamespace.ROOT);
    try (Worker other = start("other", LARGE_DISK)) {
      other.put(samples.entries(20, 100));
    }
    store.list(CacheNamespace.ROOT).stream()
        .filter(file -> !readable.contains(file))
        .forEach(file -> store.unreadableKey = file.key());
    assertThat(store.unreadableKey).isNotEmpty();

    try (Worker restarted = start("a", LARGE_DISK);
        Worker wiped = start("b", LARGE_DISK)) {
      assertThat(
              List.of(
                  restarted.find(entries, true),
                  restarted.find(entries, false),
                  wiped.find(entries, true)))
          .allSatisfy(found -> assertThat(found.join()).hasSameSizeAs(entries));
    }
  }

  @Test
  void aReplacedAnswerDoesNotStandInForOneThatCannotBeRead() {
    List<Entry> old = stored(samples.entries(3, 100));
    String damaged = fileThatReplaces(old.get(0));
    store.replace(damaged, new byte[100]);
    store.unreadableKey = fileThatReplaces(old.get(1));

    try (Worker wiped = start("b", LARGE_DISK)) {
      var found = old.stream().map(entry -> wiped.find(List.of(entry), true)).toList();

      assertThatThrownBy(found.get(0)::join).hasMessageContaining(damaged);
      assertThatThrownBy(found.get(1)::join).hasMessageContaining(store.unreadableKey);
      assertThat(found.get(2).join()).as("an answer in another shard").hasSize(1);

      store.delete(damaged);
      store.list(CacheNamespace.RUNS).forEach(manifest -> store.delete(manifest.key()));
      store.unreadableKey = "";
      List<Entry> current = List.of(old.get(0), replacing(old.get(1)));
      await().ignoreExceptions().until(() -> wiped.find(current).equals(current));
    }
  }

  private String fileThatReplaces(Entry old) {
    List<ObjectStore.Listed> before = store.list(CacheNamespace.ROOT);
    stored(List.of(replacing(old)));
    return store.list(CacheNamespace.ROOT).stream()
        .filter(file -> !before.contains(file))
        .findAny()
        .orElseThrow()
        .key();
  }

  @Test
  void aReplacedAnswerDoesNotStandInForADamagedOneOfTheSameSeries() {
    Entry old = samples.entries(1, 100).getFirst();
    stored(List.of(old, replacing(old)));
    for (AnswerFile segment : AnswerFile.list(store, CacheNamespace.ROOT)) {
      if (segment.name().replaces()) {
        byte[] bytes = store.get(segment.key()).orElseThrow();
        bytes[bytes.length - 1] ^= 1;
        store.replace(segment.key(), bytes);
      }
    }

    assertThat(foundByANewWorker(List.of(old, replacing(old)))).isEmpty();
  }

  @Test
  void anAnswerBoughtElsewhereReachesItsOwner() {
    store.refusesWrites = true;
    try (Worker owner = start("a", LARGE_DISK);
        Worker other = start("b", LARGE_DISK)) {
      other.assignAllTo(owner.self().peer());
      List<Entry> entries = other.put(samples.entries(10, 100));
      eventually(() -> owner.find(entries).equals(entries));
    }
  }

  @Test
  void theOwnersUnderTwoGatewaysFindEachOthersNewAndReplacedAnswers() {
    store.refusesWrites = true;
    try (Worker first = start("a", LARGE_DISK);
        Worker second = start("b", LARGE_DISK)) {
      first.meet(second);
      List<Entry> old = first.find(first.put(samples.entries(50, 100)));
      List<Entry> fresh = new ArrayList<>(samples.entries(50, 100));
      old.forEach(entry -> fresh.add(replacing(entry)));
      second.put(fresh);

      eventually(() -> first.find(fresh).equals(fresh));
    }
  }

  @Test
  void aPeerThatCannotReadItsRunsHidesNoReplacement() {
    List<Entry> old = samples.entries(20, 100);
    var refusedReads = new AtomicInteger();
    ObjectStore seenByPeer =
        Reflection.newProxy(
            ObjectStore.class,
            (_, method, arguments) -> {
              if (method.getName().equals("open")) {
                refusedReads.incrementAndGet();
                throw StoreException.unclear("the store is silent", null);
              }
              return method.invoke(store, arguments);
            });
    store.refusesAnswers = true;
    try (Worker asker = start("a", LARGE_DISK);
        Worker peer = new Worker(root.resolve("b"), seenByPeer, LARGE_DISK)) {
      asker.meet(peer);
      asker.find(asker.put(old));
      var elsewhere = new WatchedStore();
      List<Entry> fresh = inARun(elsewhere, old.stream().map(AnswerStoreTest::replacing).toList());
      elsewhere
          .list("")
          .forEach(file -> store.put(file.key(), elsewhere.get(file.key()).orElseThrow()));

      // It lists the run, and claims the shards.
      peer.find(old, false);
      peer.putAndReplicate(samples.entries(1, 1));
      eventually(() -> refusedReads.get() > 0);

      assertThat(asker.find(fresh)).hasSameSizeAs(fresh);
    }
  }

  @Test
  void aNewOwnerAsksForTheClaimsThatHaveNotReachedIt() {
    store.refusesWrites = true;
    try (Worker last = start("a", LARGE_DISK);
        Worker next = start("b", LARGE_DISK)) {
      List<Entry> entries = last.find(last.put(samples.entries(50, 100)));
      last.meet(next);

      assertThat(next.find(entries)).hasSize(50);
    }
  }

  @Test
  void workersThatAreCutFromEachOtherAskThroughTheLeader() {
    store.refusesWrites = true;
    try (Worker owner = start("a", LARGE_DISK);
        Worker other = start("b", LARGE_DISK);
        Worker leader = start("c", LARGE_DISK)) {
      owner.meet(other);
      owner.cutFrom(other, leader);

      assertThat(other.find(owner.find(owner.put(samples.entries(50, 100))))).hasSize(50);
      assertThat(owner.find(other.find(other.put(samples.entries(50, 100))))).hasSize(50);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replicasThatOutgrowMemoryAreStoredOnceWhetherOrNotTheirBuyerIsLost(boolean lost) {
    List<Entry> entries = samples.entries(4000, VECTOR);
    store.refusesWrites = true;
    try (Worker holder = start("b", LARGE_DISK)) {
      try (Worker buyer = start("a", LARGE_DISK)) {
        buyer.meet(holder);
        Lists.partition(entries, 100).forEach(buyer::putAndReplicate);
        await().until(() -> holder.replicaBytes() == Entry.size(entries));
        if (!lost) {
          store.refusesWrites = false;
          await().until(() -> storedBytes() >= Entry.size(entries));
          await().until(() -> holder.replicaBytes() == 0);
        }
      }
      assertThat(holder.find(entries)).isEqualTo(entries);
      store.refusesWrites = false;
    }

    assertThat(storedBytes()).isBetween(Entry.size(entries), Entry.size(entries) * 5 / 4);
  }

  @Test
  void anAdoptedReplicaDoesNotReplaceANewerAnswer() {
    List<Entry> old = samples.entries(100, 100);
    List<Entry> newest = new ArrayList<>(old.subList(0, 50));
    store.refusesWrites = true;
    try (Worker holder = start("b", LARGE_DISK)) {
      try (Worker buyer = start("a", LARGE_DISK)) {
        buyer.meet(holder);
        buyer.putAndReplicate(old);
        await().until(() -> holder.replicaBytes() == Entry.size(old));
        newest.addAll(
            holder.put(old.subList(50, 100).stream().map(AnswerStoreTest::replacing).toList()));
      }
      eventually(() -> holder.replicaBytes() == 0);

      assertThat(holder.find(newest)).hasSameSizeAs(newest);
      store.refusesWrites = false;
    }
    assertThat(foundByANewWorker(newest)).hasSameSizeAs(newest);
  }

  private long storedBytes() {
    return store.list(CacheNamespace.ROOT).stream().mapToLong(ObjectStore.Listed::size).sum();
  }

  @Test
  void memoryForgetsAnAnswerThatTheStoreHasANewerOneOf() {
    try (Worker returning = start("b", LARGE_DISK)) {
      List<Entry> old = returning.find(returning.put(samples.entries(50, 100)));
      returning.assignAllTo(new Peer("other", 0, "127.0.0.1", returning.self().peer().port()));
      List<Entry> fresh = stored(old.stream().map(AnswerStoreTest::replacing).toList());
      returning.assignAllTo(returning.self().peer());

      assertThat(returning.find(fresh)).isEqualTo(fresh);
    }
  }

  private static Entry replacing(Entry old) {
    return Entry.of(old.key(), new Stored(NOW + 1, NOW + DAY, 2, new byte[1], true));
  }

  @Test
  void aRetiredNamespaceLeavesNothingThoughAStatementGoesOn() {
    try (Worker worker = start("a", LARGE_DISK)) {
      List<Entry> before = worker.put(samples.entries(10, 100));
      eventually(() -> !store.list(CacheNamespace.ROOT).isEmpty());
      AnswerStore.retire(store, NAMESPACE, worker::erase);
      assertThat(worker.find(before)).isEmpty();

      List<Entry> after = worker.put(samples.entries(10, 100));
      assertThat(worker.find(after)).isEqualTo(after);
      eventually(() -> valueFiles("a").isEmpty());
    }
    assertThat(store.list(CacheNamespace.ROOT)).isEmpty();
  }

  /** An upload that is still open has left what a killed writer leaves. */
  @Test
  @KnownBug(value = "Z6571", failure = "Expecting empty but was: .*\\.unfinished-")
  void aRetiredNamespaceLeavesNoHalfWrittenSegmentInADirectory() throws IOException {
    List<Entry> entries = samples.entries(10, 100);
    String key = CacheNamespace.prefix(NAMESPACE.id()) + Segment.Name.of(NOW, 1, entries);
    try (ObjectStore directory = new DirectoryStore(root);
        ObjectStore.Upload upload = directory.create(key)) {
      upload.write(Segment.encode(entries));

      AnswerStore.retire(directory, NAMESPACE, () -> {});

      try (Stream<Path> files = Files.walk(root.resolve("answers"))) {
        assertThat(files.filter(Files::isRegularFile).toList()).isEmpty();
      }
    }
  }

  @Test
  void aWorkerThatWasDownErasesARetiredNamespaceAndItsSpool() {
    List<Entry> entries = stored(samples.entries(10, 100));
    store.refusesWrites = true;
    stored(samples.entries(10, 100));
    store.refusesWrites = false;
    AnswerStore.retire(store, NAMESPACE, () -> {});
    try (Worker restarted = start("a", LARGE_DISK)) {
      eventually(() -> valueFiles("a").isEmpty() && store.list(CacheNamespace.ROOT).isEmpty());
      assertThat(restarted.find(entries)).isEmpty();
    }
  }

  @Test
  void aWorkerThatMissedAnErasureErasesTheReplicaThatItAdopts() {
    List<Entry> entries = samples.entries(10, 100);
    store.refusesAnswers = true;
    try (Worker holder = start("b", LARGE_DISK)) {
      try (Worker buyer = start("a", LARGE_DISK)) {
        buyer.meet(holder);
        buyer.putAndReplicate(entries);
        await().until(() -> holder.replicaBytes() == Entry.size(entries));
      }
      AnswerStore.retire(store, NAMESPACE, () -> {});
      store.refusesAnswers = false;
      eventually(() -> holder.replicaBytes() == 0);

      await()
          .during(Duration.ofSeconds(2))
          .atMost(Duration.ofMinutes(1))
          .until(() -> valueFiles("b").isEmpty() && store.list(CacheNamespace.ROOT).isEmpty());
    }
  }

  @Test
  void onlyItsOwnerMayReadItsFiles() throws IOException {
    stored(samples.entries(1, 100));
    assertThat(Files.getPosixFilePermissions(root.resolve("a")))
        .isEqualTo(PosixFilePermissions.fromString("rwx------"));
    assertThat(Files.getPosixFilePermissions(valueFiles("a").getFirst()))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }

  @Test
  void anAnswerThatVersionOneKeptOnlyOnDiskIsFoundAndStored() throws Exception {
    List<Entry> entries = samples.entries(1, 100);
    Entry entry = entries.getFirst();
    Files.createDirectories(root.resolve("a/v1"));
    try (RocksDB old = RocksDB.open(root.resolve("a/v1").toString())) {
      byte[] key = entry.key().write(ByteBuffer.allocate(41).putLong(7).put((byte) 0)).array();
      old.put(key, Arrays.copyOfRange(entry.bytes(), 40, entry.bytes().length));
    }
    try (Worker upgraded = start("a", LARGE_DISK)) {
      assertThat(upgraded.find(entries)).isEqualTo(entries);
    }
    assertThat(foundByANewWorker(entries)).isEqualTo(entries);
  }

  private Worker start(String directory, long diskBytes) {
    return new Worker(root.resolve(directory), store, diskBytes);
  }

  private List<Entry> stored(List<Entry> entries) {
    try (Worker worker = start("a", LARGE_DISK)) {
      return worker.put(entries);
    }
  }

  private List<Entry> foundByANewWorker(List<Entry> entries) {
    try (Worker worker = start("new", LARGE_DISK)) {
      return worker.find(entries);
    }
  }

  private List<Path> valueFiles(String directory) throws IOException {
    try (Stream<Path> files = Files.list(root.resolve(directory).resolve("values"))) {
      return files.toList();
    }
  }

  private long valueBytes(String directory) throws IOException {
    return valueFiles(directory).stream().mapToLong(file -> file.toFile().length()).sum();
  }

  private static void eventually(Callable<Boolean> condition) {
    await().atMost(Duration.ofMinutes(1)).until(condition);
  }
}
