package dev.lanternfish.calls.answers;

import static dev.lanternfish.calls.answers.Samples.DAY;
import static dev.lanternfish.calls.answers.Samples.NOW;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Lists;
import dev.lanternfish.calls.answers.LocalAnswers.Found;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.cluster.ShardAssignment;
import dev.lanternfish.core.model.AnswerLifetime;
import dev.lanternfish.store.DirectoryStore;
import dev.lanternfish.store.ObjectStore;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentTest {
  private static final long NAMESPACE = 7;

  private final Samples samples = new Samples();
  private final WatchedStore store = new WatchedStore();
  private final DirectManifests manifests = new DirectManifests(store);
  private LocalAnswers first;
  private LocalAnswers second;
  private SegmentWriter writer;
  private RunCache runs;

  @BeforeEach
  void open(@TempDir Path directory) throws Exception {
    first = new LocalAnswers(directory.resolve("first"), 4 << 20, 1 << 30);
    second = new LocalAnswers(directory.resolve("second"), 4 << 20, 1 << 30);
    runs = new RunCache(store, manifests, directory, 1 << 30);
    writer = new SegmentWriter(store, first, manifests, new Retirements(store));
  }

  @AfterEach
  void close() {
    first.close();
    second.close();
  }

  @Test
  void aNewOwnerIndexesItsShardsAndReadsNothingTwice() {
    List<Entry> entries = upload(samples.entries(5000, 100));
    BitSet shards = new BitSet();
    IntStream.of(0, 3, 700, 1023).forEach(shards::set);

    load(second, shards);
    int readOnce = store.reads.get();
    load(second, shards);
    load(first, shards);

    assertThat(known(second, entries))
        .isNotEmpty()
        .isEqualTo(entries.stream().filter(entry -> shards.get(entry.key().shard())).toList());
    assertThat(store.reads).hasValue(readOnce);
    load(second, Segment.allShards());
    assertThat(known(second, entries)).isEqualTo(entries);
  }

  @Test
  void aSmallSegmentTakesOneReadToIndexAndRestoreAndOneMoreOnceItHasLeftTheDisk() {
    List<Entry> entries = upload(samples.entries(500, 20));
    List<CallKey> keys = Lists.transform(entries, Entry::key);
    long series = runs.of(NAMESPACE).refresh().segments().getFirst().name().series();

    load(second, Segment.allShards());
    assertThat(store.reads).hasValue(1);
    assertThat(second.get(NAMESPACE, keys)).hasOnlyElementsOfType(Found.Here.class);

    second.values.evictIf(_ -> true);
    new SeriesReader(store, second, NAMESPACE, runs).read(series, Set.of(keys.getFirst()));
    assertThat(store.reads).hasValue(2);
    assertThat(second.get(NAMESPACE, keys)).hasOnlyElementsOfType(Found.Here.class);
  }

  /** A slow job leaves the same answers in more and smaller segments. */
  @ParameterizedTest
  @CsvSource({"1, 3", "4, 3", "15, 3", "60, 3", "15, 8"})
  void newOwnersTogetherReadLessThanTwiceTheAnswersHoweverThoseAreCut(
      int seconds, int owners, @TempDir Path folder) throws Exception {
    List<Entry> entries = samples.entries(7200, 20);
    Function<List<Entry>, List<List<Entry>>> byOwner =
        some ->
            List.copyOf(some.stream().collect(groupingBy(each -> each.shard() % owners)).values());
    for (List<Entry> bought : Lists.partition(entries, entries.size() / seconds)) {
      new Pool(NAMESPACE, byOwner.apply(bought)).upload(store);
    }
    manifests.enterAll();

    for (List<Entry> own : byOwner.apply(entries)) {
      try (var local =
          new LocalAnswers(folder.resolve("" + own.getFirst().shard()), 4 << 20, 1 << 30)) {
        load(local, Entry.shardsOf(own));
        assertThat(local.get(NAMESPACE, Lists.transform(own, Entry::key)))
            .hasOnlyElementsOfType(Found.Here.class);
      }
    }

    assertThat(store.bytesRead).hasValueBetween(Entry.size(entries), 2 * Entry.size(entries));
    assertThat(store.reads).hasValueLessThanOrEqualTo(2 * seconds * owners);
  }

  @Test
  void readingThroughStopsAtTheSegmentThatHasTheAnswer() {
    Entry early = upload(samples.entries(2000, 1)).getFirst();
    IntStream.range(0, 10).forEach(_ -> upload(samples.entries(2000, 1)));
    long series = runs.of(NAMESPACE).refresh().segments().getFirst().name().series();
    load(second, Segment.allShards());
    store.reads.set(0);

    assertThat(new SeriesReader(store, second, NAMESPACE, runs).read(series, Set.of(early.key())))
        .containsOnlyKeys(early.key());
    assertThat(store.reads).hasValue(1);
  }

  @Test
  void loadsThatWaitForTheirTurnShareOne() {
    List<Entry> entries = upload(samples.entries(5000, 1));
    var loader = new SegmentLoader(store, second, runs, NAMESPACE);
    List<CompletableFuture<Void>> loads;
    synchronized (runs.of(NAMESPACE).loading) {
      loads = IntStream.range(0, 1024).mapToObj(shard -> loader.load(only(shard))).toList();
    }

    loads.forEach(CompletableFuture::join);

    assertThat(known(second, entries)).isEqualTo(entries);
    assertThat(store.reads.get()).isBetween(1, 2);
  }

  @Test
  void aSegmentOfOtherShardsIsNotOpened() {
    upload(samples.entries(5000, 1).stream().filter(entry -> entry.key().shard() == 5).toList());
    BitSet shards = new BitSet();
    shards.set(6, 1024);

    load(second, shards);

    assertThat(store.reads).hasValue(0);
  }

  @Test
  void aVersionOneNameStandsForBothShardsOfEachBit() {
    Segment.Name name = Segment.Name.parse("answers/1-2-3-IA").orElseThrow();

    assertThat(IntStream.range(0, 1024).filter(shard -> name.mayHoldAny(only(shard))))
        .containsExactly(5, 517);
  }

  @Test
  void theLongestNameFitsInADirectory(@TempDir Path directory) {
    BitSet shards = new BitSet();
    shards.set(0, 1025);
    var name = new Segment.Name(NOW, NOW + DAY, 999_999_999_999_999_999L, shards);
    try (ObjectStore files = new DirectoryStore(directory)) {
      files.put(CacheNamespace.prefix(NAMESPACE) + name, new byte[1]);

      assertThat(AnswerFile.list(files, CacheNamespace.ROOT))
          .singleElement()
          .returns(name, AnswerFile::name);
    }
  }

  private static BitSet only(int shard) {
    BitSet shards = new BitSet();
    shards.set(shard);
    return shards;
  }

  @Test
  void anAnswerIsFoundAfterItsSegmentWasMergedAway(@TempDir Path folder) {
    Entry early = upload(samples.entries(1, 100)).getFirst();
    long series = runs.of(NAMESPACE).refresh().segments().getFirst().name().series();
    load(second, Segment.allShards());
    second.values.evictIf(_ -> true);
    List<Entry> later = new ArrayList<>();
    for (int i = 0; i < 250; i++) {
      later.addAll(upload(samples.entries(2, 100)));
    }
    manifests.merge(AnswerFile.list(store, ""), NOW, AnswerLifetime.AS_WRITTEN);

    assertThat(store.list(CacheNamespace.ROOT)).isEmpty();
    assertThat(new SeriesReader(store, second, NAMESPACE, runs).read(series, Set.of(early.key())))
        .containsOnlyKeys(early.key());
    try (var ofNewOwner = new RunCache(store, manifests, folder, 1 << 30)) {
      new SegmentLoader(store, second, ofNewOwner, NAMESPACE).load(Segment.allShards()).join();
      Set<CallKey> keys = Set.copyOf(Lists.transform(later, Entry::key));
      assertThat(ofNewOwner.of(NAMESPACE).read(keys, Map.of())).containsOnlyKeys(keys);
    }
  }

  @Test
  void anAnswerThatItsBuyerPassedOnIsFoundAfterItLeftTheDisk() {
    List<Entry> entries = upload(samples.entries(1, 100));
    long spoolsSeries = first.values.spools().getFirst().series();
    second.copy(NAMESPACE, spoolsSeries, entries);
    second.values.evictIf(_ -> true);

    CallKey key = entries.getFirst().key();
    assertThat(new SeriesReader(store, second, NAMESPACE, runs).read(spoolsSeries, Set.of(key)))
        .containsOnlyKeys(key);
  }

  @Test
  void aBuyerReadsOnlyItsOwnAnswersOfAPooledSegment() {
    var byBuyer =
        samples.entries(40_000, 100).stream().collect(groupingBy(each -> each.shard() % 8));
    store.put("segment", Segment.encodeGroups(List.copyOf(byBuyer.values())));
    List<Entry> own = byBuyer.get(3);
    var reader = new SegmentReader(store, store.stat("segment").orElseThrow());
    store.reads.set(0);

    List<Entry> read = new ArrayList<>();
    reader.entries(Entry.shardsOf(own), read::addAll);

    assertThat(Lists.transform(read, Entry::key))
        .hasSameSizeAs(own)
        .containsAll(Lists.transform(own, Entry::key));
    assertThat(store.reads).hasValue(1);
  }

  /** An owner that has indexed a run's segments opens the run only once it forgets those. */
  @Test
  void anOwnerFollowsMergesOfWhatItHasIndexedWithoutARead() {
    var loader = new SegmentLoader(store, first, runs, NAMESPACE);
    Runs files = runs.of(NAMESPACE);
    List<Entry> before = upload(samples.entries(50, 9));
    manifests.merge(AnswerFile.list(store, ""), NOW, AnswerLifetime.AS_WRITTEN);
    loader.load(Segment.allShards()).join();
    files.warm(Segment.allShards());
    Entry bought = upload(samples.entries(50, 9)).getFirst();
    manifests.merge(AnswerFile.list(store, CacheNamespace.ROOT), NOW, AnswerLifetime.AS_WRITTEN);
    store.reads.set(0);

    loader.follow(Segment.allShards());
    loader.load(Segment.allShards()).join();

    assertThat(files.all()).hasSize(2);
    assertThat(files.find(bought.key(), Long.MIN_VALUE)).isNull();
    assertThat(known(first, List.of(bought))).hasSize(1);
    assertThat(store.reads).hasValue(0);

    manifests.merge(AnswerFile.list(store, ""), NOW, AnswerLifetime.AS_WRITTEN);
    loader.follow(Segment.allShards());
    assertThat(files.read(Set.of(before.getFirst().key()), Map.of())).hasSize(1);
  }

  @Test
  void whatHasExpiredGoesFromTheDiskAndTheStore() {
    List<Entry> sooner = upload(samples.entries(10, 2000, NOW + DAY));
    first.values.completeAll();
    List<Entry> later = upload(samples.entries(10, 2000, NOW + 2 * DAY));

    first.expire(Lifetimes.AS_WRITTEN, NOW + DAY);
    Worker.deleteExpired(store, Lifetimes.AS_WRITTEN, NOW + DAY);

    assertThat(known(first, sooner)).isEmpty();
    assertThat(known(first, later)).isEqualTo(later);
    assertThat(store.list(CacheNamespace.ROOT)).hasSize(1);
    writer.upload(false);
    first.expire(Lifetimes.AS_WRITTEN, NOW + 2 * DAY);
    assertThat(first.namespaces()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aFlippedBitCostsAtMostTheAnswerThatItHits(int version) {
    List<Entry> entries = samples.entries(300, 37);
    byte[] sound =
        version == 1
            ? versionOne(entries)
            : Segment.encodeGroups(Lists.partition(entries, version == 2 ? 300 : 70));
    assertThat(readable(sound, entries)).isEqualTo(300);
    Random random = new Random(2);
    for (int round = 0; round < 500; round++) {
      byte[] damaged = sound.clone();
      int at = round < 20 ? round : random.nextInt(sound.length);
      damaged[at] ^= (byte) (1 << random.nextInt(8));
      int least = at < sound.length - Entry.size(entries) ? 300 : 299;
      assertThat(readable(damaged, entries)).as("byte %d", at).isEqualTo(least);
    }
  }

  @Test
  void verifyingNamesAFileWithAnyBitFlipped() {
    upload(samples.entries(50, 37));
    ObjectStore.Listed file = store.list(CacheNamespace.ROOT).getFirst();
    byte[] sound = store.get(file.key()).orElseThrow();
    AnswerFiles.verify(store, file);
    for (int at = 0; at < sound.length; at += 37) {
      byte[] damaged = sound.clone();
      damaged[at] ^= 4;
      store.replace(file.key(), damaged);
      assertThatThrownBy(() -> AnswerFiles.verify(store, file)).hasMessageContaining(file.key());
    }
  }

  @Test
  void aFileThatIsCutOffGivesWhatItStillHas() {
    List<Entry> entries = samples.entries(300, 37);
    byte[] sound = Segment.encode(entries);
    assertThat(readable(Arrays.copyOf(sound, sound.length - 1), entries)).isEqualTo(299);
    for (int length : new int[] {0, 3, 100, Segment.HEAD_BYTES + 5}) {
      assertThat(readable(Arrays.copyOf(sound, length), entries)).isZero();
    }
  }

  /** How many of the entries are both indexed and read back exactly. */
  private long readable(byte[] file, List<Entry> entries) {
    store.replace("segment", file);
    ObjectStore.Listed listed = store.stat("segment").orElseThrow();
    Set<Fingerprint> indexed = new HashSet<>();
    Set<ByteBuffer> read = new HashSet<>();
    new SegmentReader(store, listed).fingerprints(Segment.allShards(), indexed::addAll);
    new SegmentReader(store, listed)
        .entriesIfFew(Segment.allShards())
        .ifPresent(all -> assertThat(all).hasSameSizeAs(entries));
    new SegmentReader(store, listed)
        .entries(
            Segment.allShards(), some -> some.forEach(e -> read.add(ByteBuffer.wrap(e.bytes()))));
    return entries.stream()
        .filter(
            e -> indexed.contains(Fingerprint.of(e)) && read.contains(ByteBuffer.wrap(e.bytes())))
        .count();
  }

  @Test
  void aStoreThatGivesNoFileIsNotTakenForAnUnreadableFile() {
    upload(samples.entries(10, 100));
    load(second, Segment.allShards());
    var earlier = store.list(CacheNamespace.ROOT);
    upload(samples.entries(10, 100));
    store.list(CacheNamespace.ROOT).stream()
        .filter(file -> !earlier.contains(file))
        .forEach(file -> store.unreadableKey = file.key());
    store.refusesReads = true;
    store.reads.set(0);
    var loader = new SegmentLoader(store, second, runs, NAMESPACE);
    var told = new CompletableFuture<Void>();

    var load = loader.load(Segment.allShards(), () -> told.complete(null));

    await().until(() -> store.reads.get() > 4);
    assertThat(told).isNotDone();
    store.refusesReads = false;
    assertThat(told).succeedsWithin(Duration.ofSeconds(30));
    loader.close();
    assertThat(load).succeedsWithin(Duration.ofSeconds(30));
  }

  static byte[] versionOne(List<Entry> entries) {
    int head = (ShardAssignment.SHARDS + 2) * Integer.BYTES;
    ByteBuffer out = ByteBuffer.allocate(head + (int) Entry.size(entries));
    out.putInt(0x4C464101).position(head);
    for (int shard = 0; shard <= ShardAssignment.SHARDS; shard++) {
      out.putInt((shard + 1) * Integer.BYTES, out.position());
      for (Entry entry : entries) {
        if (entry.key().shard() == shard) {
          out.put(entry.bytes());
        }
      }
    }
    return out.array();
  }

  private void load(LocalAnswers local, BitSet shards) {
    new SegmentLoader(store, local, runs, NAMESPACE).load(shards).join();
  }

  private List<Entry> upload(List<Entry> entries) {
    writer.add(NAMESPACE, entries);
    assertThat(writer.upload(false)).isTrue();
    writer.enterUploaded(false);
    return entries;
  }

  private static List<Entry> known(LocalAnswers local, List<Entry> entries) {
    var found = local.get(NAMESPACE, entries.stream().map(Entry::key).toList()).iterator();
    return entries.stream().filter(_ -> !(found.next() instanceof Found.Nowhere)).toList();
  }

  @Test
  void aFlippedBitDoesNotPassAnAnswerOffAsAnotherKindOfRecord() {
    Entry answer = upload(samples.entries(1, 20)).getFirst();
    ObjectStore.Listed file = store.list("").getFirst();
    byte[] content = store.get(file.key()).orElseThrow();
    content[content.length - answer.bytes().length + Records.HEADER_BYTES - 1] ^= 1;
    store.replace(file.key(), content);

    assertThatThrownBy(() -> AnswerFiles.verify(store, file)).hasMessageContaining(file.key());
  }
}
