package dev.lanternfish.calls.answers;

import static dev.lanternfish.calls.answers.Samples.DAY;
import static dev.lanternfish.calls.answers.Samples.NOW;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.reflect.Reflection;
import dev.lanternfish.calls.answers.Manifest.Change;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.cluster.ShardAssignment;
import dev.lanternfish.core.model.AnswerLifetime;
import dev.lanternfish.net.Peer;
import dev.lanternfish.store.ObjectStore;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RunsTest {
  private static final long NAMESPACE = 7;

  private final Samples samples = new Samples();
  private final WatchedStore store = new WatchedStore();
  private final DirectManifests manifests = new DirectManifests(store);
  @TempDir private Path folder;

  @Test
  void aNewOwnerNeedsTwoReadsForItsFirstAnswerAndThenNoneForAMiss() {
    List<Entry> entries = upload(samples.entries(200_000, 3));
    compactAll(NOW);
    try (RunCache cache = cache(1 << 30)) {
      Runs runs = cache.of(NAMESPACE);
      store.reads.set(0);
      assertThat(found(runs, entries.subList(0, 1))).hasSize(1);
      assertThat(store.reads).hasValue(2);

      runs.warm(Segment.allShards());
      assertThat(samples.entries(5000, 3)).allMatch(miss -> runs.find(miss.key(), 0) == null);
      assertThat(found(runs, entries)).hasSameSizeAs(entries);
      store.refusesReads = true;
      assertThat(found(runs, entries)).hasSameSizeAs(entries);
    }
  }

  @Test
  void missesThatComeOneByOneSoonBringTheIndex() {
    upload(samples.entries(200_000, 3));
    compactAll(NOW);
    try (RunCache cache = cache(1 << 30)) {
      Runs runs = cache.of(NAMESPACE);
      store.reads.set(0);
      assertThat(samples.entries(2000, 3)).allMatch(miss -> found(runs, List.of(miss)).isEmpty());

      int blocks = runs.all().getFirst().copy().orElseThrow().directory.blocks.size();
      assertThat(store.reads)
          .as("the directory, and at most four pages before each block")
          .hasValueLessThanOrEqualTo(1 + 5 * blocks);
      assertThat(samples.entries(5000, 3)).allMatch(miss -> runs.find(miss.key(), 0) == null);
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "0, 50", "1000000000, 50"})
  void keysThatShareAShardOrAFingerprintAreToldApart(long diskBytes, int lengths) {
    Random random = new Random(1);
    List<Entry> entries = new ArrayList<>();
    for (int i = 0; i < 4000; i++) {
      long fingerprint = i % 2 == 0 ? random.nextLong() : random.nextLong(-3, 3) << 11;
      var stored = new Stored(NOW, NOW + DAY, i, new byte[random.nextInt(lengths + 1)]);
      entries.add(Entry.of(new CallKey(1023, fingerprint, i, 0), stored));
    }
    List<Entry> stored = upload(entries.subList(0, 3000));
    compactAll(NOW);
    try (RunCache cache = cache(diskBytes)) {
      assertThat(entries.subList(2800, 3200))
          .filteredOn(entry -> !found(cache.of(NAMESPACE), List.of(entry)).isEmpty())
          .isEqualTo(stored.subList(2800, 3000));
    }
  }

  @Test
  void aFlippedBitIsNamedAndCostsAtMostOneAnswerWhichNoOlderOneStandsInFor() {
    List<Entry> old = upload(samples.entries(20, 9));
    compactAll(NOW);
    List<AnswerFile> before = files();
    List<Entry> entries =
        upload(
            old.stream()
                .map(each -> Entry.of(each.key(), new Stored(NOW + 1, NOW + DAY, 2, new byte[5])))
                .toList());
    compact(AnswerFile.list(store, CacheNamespace.ROOT), NOW);
    ObjectStore.Listed run =
        files().stream().filter(each -> !before.contains(each)).findAny().orElseThrow().listed();
    byte[] sound = store.get(run.key()).orElseThrow();
    for (int at = sound.length - 1; at >= 0; at -= at > sound.length - 10 ? 1 : 29) {
      byte[] damaged = sound.clone();
      damaged[at] ^= 4;
      store.replace(run.key(), damaged);
      assertThatThrownBy(() -> AnswerFiles.verify(store, run)).hasMessageContaining(run.key());
      try (RunCache cache = cache(1 << 30)) {
        assertThat(found(cache.of(NAMESPACE), entries)).hasSize(at < Entry.size(entries) ? 19 : 20);
        assertThat(found(cache.of(NAMESPACE), old)).isEmpty();
      }
    }
  }

  @Test
  void aDirectoryThatIsKeptOffTheHeapFindsEveryAnswer() {
    // Each of these takes a page.
    List<Entry> entries = samples.entries(5000, 1);
    List<RunDirectory.Page> pages =
        entries.stream()
            .mapToLong(Entry::position)
            .sorted()
            .mapToObj(at -> new RunDirectory.Page(at, at, at % 1000, 65, 1, 0, 0, true))
            .toList();
    store.put("run", RunDirectory.encode(pages, List.of(), NOW, NOW + DAY));

    RunDirectory directory =
        RunDirectory.read(store, store.stat("run").orElseThrow()).keptIn(folder);

    assertThat(directory.pagesOf(Segment.allShards())).isEqualTo(pages);
    assertThat(pages)
        .allMatch(page -> directory.pages.get(directory.pageOf(page.first())).equals(page));
    assertThat(pages).allMatch(page -> directory.pageOf(page.first() + 1) == -1);
    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void aBenchmarksRunsAreSoundAndNamed() {
    upload(samples.entries(1, 1));

    new SyntheticAnswers(store).addRuns(50_000);

    store.list("").forEach(file -> AnswerFiles.verify(store, file));
    AnswerFile run = Iterables.getOnlyElement(manifests.read(NAMESPACE).runs());
    assertThat(
            Iterators.size(new SortedAnswers(store, run.listed(), 1 << 20).of(Segment.allShards())))
        .isBetween(50_000, 52_000);
  }

  /** Each of the four shards has 300,000 answers, and so 1.2 MB of index. */
  @Test
  void aNewOwnerReadsOnlyItsOwnShardsIndexAndInLargePieces() {
    var stored = new Stored(NOW, NOW + DAY, 1, new byte[1]);
    AnswerFile run = imagined(CacheNamespace.runPrefix(NAMESPACE), Segment.allShards(), 0);
    try (ObjectStore.Upload upload = store.create(run.key())) {
      var writer = new RunWriter(upload);
      for (long i = 0; i < 4 * 300_000; i++) {
        writer.add(Entry.of(new CallKey(i / 300_000, i % 300_000 << 44, 0, 0), stored));
      }
      var _ = writer.finish();
    }
    try (RunCache cache = cache(1 << 30)) {
      Runs runs = cache.of(NAMESPACE);
      runs.warm(BitSet.valueOf(new long[] {0b0001}));
      store.reads.set(0);
      store.bytesRead.set(0);

      runs.warm(BitSet.valueOf(new long[] {0b0100}));

      assertThat(store.reads).hasValue(2);
      assertThat(store.bytesRead).hasValue(300_000 * Integer.BYTES + 2 * Records.HEADER_BYTES);
      assertThat(runs.find(new CallKey(2, 7L << 44 | 1L << 43, 0, 0), 0)).isNull();
      assertThat(runs.read(Set.of(new CallKey(2, 299_999L << 44, 0, 0)), Map.of())).hasSize(1);
    }
  }

  @Test
  void mergesGoToIdleWorkersThenToOwnersAndLastToTheManifestsWriter() {
    List<Peer> workers = Stream.of(1, 2, 3).map(n -> new Peer("w" + n, n, "127.0.0.1", n)).toList();
    Buyers second = Buyers.NONE.with(List.of(Buyers.Purchase.of(2, Segment.allShards())), 1);
    List<Peer> merging = new ArrayList<>();

    workers.forEach(
        _ -> merging.add(Compactor.leastBusy(workers, merging, workers.getFirst(), second)));

    assertThat(merging).isEqualTo(workers.reversed());
  }

  /** Eight look-ups at once each want answers of every page, as when a job is replayed. */
  @Test
  void aReplayReadsItsShardsInFewRequestsAndNothingTwice() {
    var stored = new Stored(NOW, NOW + DAY, 1, new byte[1]);
    List<Entry> entries =
        new Random(1)
            .longs(120_000)
            .mapToObj(bits -> Entry.of(new CallKey(bits & 3, bits, 0, 0), stored))
            .toList();
    upload(entries);
    compactAll(NOW);
    try (RunCache cache = cache(1 << 30)) {
      Runs runs = cache.of(NAMESPACE);
      runs.warm(Segment.allShards());
      store.readTime = Duration.ofMillis(30);
      store.reads.set(0);

      Concurrently.forEach(
          Lists.partition(entries, 15_000),
          8,
          some -> assertThat(found(runs, some)).hasSameSizeAs(some));

      // They have 236 pages.
      assertThat(store.reads).hasValue(8);
    }
  }

  @Test
  void aDamagedFileIsNotMergedAway() {
    upload(samples.entries(20, 9));
    String key = files().getFirst().key();
    byte[] bytes = store.get(key).orElseThrow();
    bytes[bytes.length - 1] ^= 1;
    store.replace(key, bytes);

    assertThatThrownBy(() -> compactAll(NOW)).hasMessageContaining(key);
    assertThat(AnswerFile.keys(files())).containsExactly(key);
  }

  @Test
  void aSegmentOfTheFirstReleaseIsCompactedWhole() {
    List<Entry> entries = samples.entries(3000, 9);
    BitSet folded = new BitSet();
    entries.forEach(entry -> folded.set(entry.key().shard() % 512));
    store.replace(
        CacheNamespace.prefix(NAMESPACE) + new Segment.Name(NOW, NOW + DAY, 1, folded),
        SegmentTest.versionOne(entries));
    compactAll(NOW);
    try (RunCache cache = cache(0)) {
      assertThat(found(cache.of(NAMESPACE), entries)).isEqualTo(entries);
    }
  }

  @Test
  void expiredAnswersLeaveARunAndAnExpiredRunLeavesTheStore() throws IOException {
    List<Entry> sooner = upload(samples.entries(10, 9, NOW + DAY));
    List<Entry> later = upload(samples.entries(10, 9, NOW + 5 * DAY));
    compactAll(NOW);
    purge(NOW + 3 * DAY);
    try (RunCache cache = cache(0)) {
      assertThat(found(cache.of(NAMESPACE), sooner)).isEmpty();
      assertThat(found(cache.of(NAMESPACE), later)).isEqualTo(later);
    }
    Worker.deleteExpired(store, Lifetimes.AS_WRITTEN, NOW + 5 * DAY);
    assertThat(files()).isEmpty();
    assertThat(manifests.missingFiles()).isEmpty();
  }

  @Test
  void anAnswerLeavesItsRunWithinADayOfItsExpiry() throws IOException {
    List<Entry> sooner = upload(samples.entries(10, 9, NOW + DAY));
    upload(samples.entries(10, 9, NOW + 5 * DAY));
    compactAll(NOW);
    purge(NOW + 2 * DAY);
    try (RunCache cache = cache(0)) {
      assertThat(found(cache.of(NAMESPACE), sooner)).isEmpty();
    }
  }

  @Test
  void aSettingThatHasStayedLowTakesTheOlderAnswersOutOfARun() throws IOException {
    List<Entry> older = upload(samples.entries(10, 9, NOW + 31 * DAY));
    var later = new Stored(NOW + 5 * DAY, NOW + 36 * DAY, 1, new byte[9]);
    List<Entry> newer =
        upload(samples.entries(10, 9).stream().map(each -> Entry.of(each.key(), later)).toList());
    compactAll(NOW + 5 * DAY);
    AnswerLifetime lowered =
        AnswerLifetime.of(Duration.ofDays(30)).changedTo(Duration.ofDays(7), NOW + 6 * DAY);

    for (int day : List.of(9, 10)) {
      purge(new Lifetimes(Map.of(NAMESPACE, lowered)), NOW + day * DAY);
      try (RunCache cache = cache(0)) {
        assertThat(found(cache.of(NAMESPACE), older)).hasSize(day == 9 ? 10 : 0);
        assertThat(found(cache.of(NAMESPACE), newer)).hasSize(10);
      }
    }
  }

  private void purge(long nowMillis) throws IOException {
    purge(Lifetimes.AS_WRITTEN, nowMillis);
  }

  private void purge(Lifetimes lifetimes, long nowMillis) throws IOException {
    try (Worker worker = new Worker(folder.resolve("worker"), store, 1 << 30)) {
      ((DiskAnswers) worker.answers.disk).upkeep.compactor.purge(lifetimes, nowMillis);
    }
    var versions = new ManifestVersions(store, NAMESPACE);
    var sweep = versions.sweep();
    versions.delete(sweep.leftOver(), sweep.manifest().version());
  }

  @Test
  void theManifestNamesAMissingRun() {
    upload(samples.entries(10, 9));
    compactAll(NOW);
    String run = files().getFirst().key();
    store.delete(run);

    assertThatThrownBy(() -> AnswerFiles.verify(store, store.list("").getFirst()))
        .hasMessageContaining(run);
  }

  @ParameterizedTest
  @CsvSource({"sound", "missing", "flipped", "cut"})
  void aRemovedFileThatIsCopiedBackGoesOnlyOnceARunHasItsAnswers(String firstRun) {
    List<Entry> entries = upload(samples.entries(20, 9));
    String segment = files().getFirst().key();
    byte[] copy = store.get(segment).orElseThrow();
    compactAll(NOW);
    String run = files().getFirst().key();
    byte[] bytes = store.get(run).orElseThrow();
    List<Entry> later = upload(samples.entries(8000, 9));
    compact(AnswerFile.list(store, CacheNamespace.ROOT), NOW);
    switch (firstRun) {
      case "missing" -> store.delete(run);
      case "cut" -> store.replace(run, Arrays.copyOf(bytes, bytes.length / 4));
      case "flipped" -> {
        bytes[100] ^= 1;
        store.replace(run, bytes);
      }
      default -> {}
    }
    store.put(segment, copy);
    List<AnswerFile> before = named();

    var versions = new ManifestVersions(store, NAMESPACE);
    try (var worker = new Worker(folder.resolve("worker"), store, 1 << 30)) {
      ((DiskAnswers) worker.answers.disk)
          .upkeep.compactor.settle(NAMESPACE, versions.sweep().leftOver(), versions);
    }

    assertThat(store.stat(segment)).isEmpty();
    if (firstRun.equals("sound")) {
      assertThat(named()).isEqualTo(before);
    } else {
      store.delete(run);
      manifests.deleteManifest();
    }
    try (RunCache cache = cache(0)) {
      assertThat(found(cache.of(NAMESPACE), entries)).isEqualTo(entries);
      assertThat(found(cache.of(NAMESPACE), later)).isEqualTo(later);
    }
  }

  @Test
  void aRunThatIsMergedAwayDuringAReadIsNotMissing() {
    List<Entry> entries = upload(samples.entries(10, 9));
    compactAll(NOW);
    for (int request = 0; request < 5; request++) {
      var untilMerge = new AtomicInteger(request);
      ObjectStore racing =
          Reflection.newProxy(
              ObjectStore.class,
              (_, method, arguments) -> {
                if (untilMerge.getAndDecrement() == 0) {
                  compactAll(NOW);
                }
                try {
                  return method.invoke(store, arguments);
                } catch (InvocationTargetException e) {
                  throw e.getCause();
                }
              });

      try (var cache = new RunCache(racing, new DirectManifests(racing), folder, 0)) {
        cache.of(NAMESPACE).refresh();
        assertThat(found(cache.of(NAMESPACE), entries)).isEqualTo(entries);
      }
      assertThat(untilMerge).hasNegativeValue();
    }
  }

  @Test
  void aRunThatIsErasedOrExpiredByAFastClockIsNotMissing() {
    upload(samples.entries(10, 9, NOW + DAY / 4));
    compactAll(NOW);
    Worker.deleteExpired(store, Lifetimes.AS_WRITTEN, NOW + DAY / 4);
    assertThat(named()).isEmpty();

    List<Entry> entries = upload(samples.entries(10, 9));
    compactAll(NOW);
    store.delete(files().getFirst().key());
    try (RunCache cache = cache(0)) {
      assertThatThrownBy(() -> found(cache.of(NAMESPACE), entries)).isInstanceOf(MissingRun.class);
      Retirements.mark(store, NAMESPACE);
      assertThat(found(cache.of(NAMESPACE), entries)).isEmpty();
    }
  }

  @Test
  void aRunThatIsEnteredLongAfterItWasMergedAwayIsNotMissing() {
    long since = manifests.read(NAMESPACE).removals();
    upload(samples.entries(10, 9));
    compactAll(NOW);
    List<AnswerFile> merged = files();
    compactAll(NOW);
    var versions = new ManifestVersions(store, NAMESPACE);
    versions.sweep();
    List<String> others = Stream.iterate(0, n -> n + 1).limit(2000).map(n -> "file " + n).toList();
    Lists.partition(others, 32)
        .forEach(inputs -> versions.apply(Change.of(List.of(), inputs, since)));
    assertThat(versions.read().hasRemoved(merged.getFirst().key())).isFalse();

    assertThat(manifests.enter(NAMESPACE, Change.of(merged, List.of(), since), false).accepted())
        .isFalse();

    assertThat(named()).isEqualTo(files());
  }

  @Test
  void aDamagedManifestHidesNoRun() {
    upload(samples.entries(10, 9));
    compactAll(NOW);
    store.replace(store.list("").getFirst().key(), new byte[3]);

    assertThat(named()).hasSize(1).isEqualTo(files());
  }

  @Test
  void aMonthOfSegmentsLeavesFewFilesAndIsSeldomRewritten() {
    List<AnswerFile> files = new ArrayList<>();
    long written = 0;
    for (int segment = 0; segment < 1500; segment++) {
      written += addAndMerge(files, 8 << 20);
      assertThat(files)
          .filteredOn(file -> file.isRun() && file.name().shards().get(0))
          .hasSizeLessThan(20);
      assertThat(files).hasSizeLessThan(30);
    }
    assertThat(written).isLessThan(4 * 1500 * (8L << 20));
  }

  /** Adds an imagined segment, and merges all that is then due. Returns the bytes written. */
  private static long addAndMerge(List<AnswerFile> files, long segmentBytes) {
    files.add(imagined(CacheNamespace.prefix(NAMESPACE), Segment.allShards(), segmentBytes));
    long written = 0;
    for (List<AnswerFile> due; !(due = CompactionPolicy.DEFAULT.choose(files, NOW)).isEmpty(); ) {
      long bytes = due.stream().mapToLong(AnswerFile::size).sum();
      files.removeAll(Set.copyOf(due));
      List<BitSet> ranges = CompactionPolicy.outputs(due);
      for (BitSet range : ranges) {
        files.add(imagined(CacheNamespace.runPrefix(NAMESPACE), range, bytes / ranges.size()));
      }
      written += bytes;
    }
    return written;
  }

  /** 1.2 billion answers of 110 bytes, in segments of one second at 60,000 calls a second. */
  @Test
  void thirtyNightsLeaveASmallManifestAndAreSeldomRewritten() {
    long segmentBytes = 60_000 * 110;
    int segments = 20_000;
    List<AnswerFile> files = new ArrayList<>();
    List<AnswerFile> most = List.of();
    long written = 0;
    for (int second = 0; second < segments; second++) {
      written += addAndMerge(files, segmentBytes);
      most = files.size() > most.size() ? List.copyOf(files) : most;
    }
    List<String> removed =
        Stream.iterate(0, n -> n + 1).limit(Manifest.MOST_REMOVED).map(n -> "file " + n).toList();
    Manifest largest = Manifest.first(List.of(), NOW).with(List.of(Change.of(most, removed, 0)));

    assertThat(most).hasSizeLessThan(200);
    assertThat(most)
        .filteredOn(file -> file.isRun() && file.name().shards().get(0))
        .hasSizeLessThan(20);
    assertThat(ManifestFile.seal(largest).length).isLessThan(32 << 10);
    assertThat(written).isLessThan(6 * segments * segmentBytes);
  }

  private static AnswerFile imagined(String folder, BitSet shards, long bytes) {
    BitSet bits = (BitSet) shards.clone();
    bits.set(ShardAssignment.SHARDS);
    var name = new Segment.Name(NOW, NOW + DAY, Segment.newSeries(), bits);
    return new AnswerFile(folder + name, name, bytes);
  }

  private List<AnswerFile> named() {
    return manifests.read(NAMESPACE).files().values().asList();
  }

  private List<Entry> upload(List<Entry> entries) {
    return store.addSegment(entries);
  }

  private List<AnswerFile> files() {
    return AnswerFile.list(store, "");
  }

  private void compactAll(long nowMillis) {
    compact(files(), nowMillis);
  }

  private void compact(List<AnswerFile> inputs, long nowMillis) {
    manifests.merge(inputs, nowMillis, AnswerLifetime.AS_WRITTEN);
  }

  private RunCache cache(long diskBytes) {
    var cache = new RunCache(store, manifests, folder, diskBytes);
    cache.of(NAMESPACE).refresh();
    return cache;
  }

  private static List<Entry> found(Runs runs, List<Entry> entries) {
    return found(runs, entries, Map.of());
  }

  /** Those of the entries that come back exactly. */
  private static List<Entry> found(
      Runs runs, Collection<Entry> entries, Map<CallKey, Stored> known) {
    var found = runs.read(entries.stream().map(Entry::key).collect(toSet()), known);
    return entries.stream()
        .filter(
            entry ->
                found.get(entry.key()) instanceof Stored stored
                    && Arrays.equals(Entry.of(entry.key(), stored).bytes(), entry.bytes()))
        .toList();
  }
}
