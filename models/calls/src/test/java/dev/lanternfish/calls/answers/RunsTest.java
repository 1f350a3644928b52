package dev.lanternfish.calls.answers;

import static dev.lanternfish.calls.answers.Samples.DAY;
import static dev.lanternfish.calls.answers.Samples.NOW;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.common.reflect.Reflection;
import dev.lanternfish.calls.answers.SegmentListing.Listed;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.cluster.ShardAssignment;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.model.AnswerLifetime;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.StoreException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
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
  @TempDir private Path folder;

  @Test
  void aNewOwnerNeedsFourReadsForItsFirstAnswerAndThenNoneForAMiss() {
    List<Entry> entries = upload(samples.entries(200_000, 3));
    compactAll(NOW);
    try (RunCache cache = cache(1 << 30)) {
      Runs runs = cache.of(NAMESPACE);
      store.reads.set(0);
      assertThat(found(runs, entries.subList(0, 1))).hasSize(1);
      assertThat(store.reads).hasValue(4);

      runs.warm(Segment.allShards());
      assertThat(samples.entries(5000, 3)).allMatch(miss -> runs.find(miss.key(), 0) == null);
      assertThat(found(runs, entries)).hasSameSizeAs(entries);
      store.refusesReads = true;
      assertThat(found(runs, entries)).hasSameSizeAs(entries);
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

  /**
   * Three workers take steps in a random order, and any may be killed or lose a request's reply.
   */
  @Test
  void racingAndKilledCompactionsLoseNoAnswerAndReviveNone() {
    for (int seed = 0; seed < Integer.getInteger("seeds", 8); seed++) {
      store.list("").forEach(file -> store.delete(file.key()));
      try (RunCache cache = cache(seed % 2 == 0 ? 0 : 1 << 30)) {
        race(new Random(seed), cache.of(NAMESPACE));
      }
    }
  }

  private void race(Random random, Runs reader) {
    Map<CallKey, Entry> newest = new HashMap<>();
    List<Queue<Runnable>> workers =
        Stream.<Queue<Runnable>>generate(ArrayDeque::new).limit(3).toList();
    var policy = new CompactionPolicy(2, Duration.ofDays(1));
    for (int time = 0; time < 250; time++) {
      Queue<Runnable> steps = workers.get(random.nextInt(3));
      int choice = random.nextInt(20);
      if (choice < 3) {
        var stored = new Stored(NOW + time, NOW + DAY, time, new byte[time % 7], time % 2 == 0);
        upload(
                random
                    .ints(5, 0, 60)
                    .mapToObj(i -> Entry.of(new CallKey(i % 6, (long) i << 40, 0, 0), stored))
                    .toList())
            .forEach(entry -> newest.put(entry.key(), entry));
      } else if (choice == 3) {
        steps.clear();
      } else if (steps.isEmpty()) {
        int owners = 1 + random.nextInt(3);
        List<Listed> inputs = policy.choose(files(), Segment.allShards(), NOW);
        steps.addAll(
            new RunMerge(store, NAMESPACE, inputs, NOW, AnswerLifetime.AS_WRITTEN, () -> false)
                .steps(shard -> shard % owners));
      } else {
        step(steps, choice == 4);
        assertThat(foundInAnyFile(reader, newest.values())).hasSize(newest.size());
        store.list("").forEach(file -> AnswerFiles.verify(store, file));
      }
    }
    compactAll(NOW);
    assertThat(store.list("")).as("a run and a manifest").hasSize(2);
    assertThat(foundInAnyFile(reader, newest.values())).hasSize(newest.size());
  }

  private void step(Queue<Runnable> steps, boolean losesReplies) {
    store.losesReplies = losesReplies;
    try {
      steps.remove().run();
    } catch (StoreException e) {
      assertThat(e.state()).isNotEqualTo(SqlState.DATA_CORRUPTED);
      steps.clear();
    }
    store.losesReplies = false;
  }

  @Test
  void aFlippedBitIsNamedAndCostsAtMostOneAnswerWhichNoOlderOneStandsInFor() {
    List<Entry> old = upload(samples.entries(20, 9));
    compactAll(NOW);
    List<Listed> before = files();
    List<Entry> entries =
        upload(
            old.stream()
                .map(each -> Entry.of(each.key(), new Stored(NOW + 1, NOW + DAY, 2, new byte[5])))
                .toList());
    compact(SegmentListing.list(store, CacheNamespace.ROOT), NOW);
    ObjectStore.Listed run =
        files().stream().filter(each -> !before.contains(each)).findAny().orElseThrow().file();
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
  void aDamagedFileIsNotMergedAway() {
    upload(samples.entries(20, 9));
    String key = files().getFirst().file().key();
    byte[] bytes = store.get(key).orElseThrow();
    bytes[bytes.length - 1] ^= 1;
    store.replace(key, bytes);

    assertThatThrownBy(() -> compactAll(NOW)).hasMessageContaining(key);
    assertThat(Listed.keys(files())).containsExactly(key);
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
    Manifest.verify(store, store.list("").getFirst().key(), NOW + 5 * DAY);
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
    try (Worker worker = new Worker(folder.resolve("worker"), store, 1 << 30);
        LocalAnswers local = new LocalAnswers(folder.resolve("local"), 1 << 20, 1 << 30)) {
      new Compactor(store, worker.answers.node, local, new Retirements(store))
          .purge(lifetimes, nowMillis);
    }
  }

  @Test
  void theManifestNamesAMissingRun() {
    upload(samples.entries(10, 9));
    compactAll(NOW);
    String run = files().getFirst().file().key();
    store.delete(run);

    assertThatThrownBy(() -> AnswerFiles.verify(store, store.list("").getFirst()))
        .hasMessageContaining(run);
  }

  @Test
  void aRunThatIsMergedAwayDuringAListingIsNotMissing() {
    upload(samples.entries(10, 9));
    compactAll(NOW);
    for (int request = 0; request < 3; request++) {
      var untilMerge = new AtomicInteger(request);
      ObjectStore racing =
          Reflection.newProxy(
              ObjectStore.class,
              (_, method, arguments) -> {
                if (untilMerge.getAndDecrement() == 0) {
                  compactAll(NOW);
                }
                return method.invoke(store, arguments);
              });
      assertThat(RunListing.list(racing, NAMESPACE)).isEqualTo(files());
      assertThat(untilMerge).hasNegativeValue();
    }
  }

  @Test
  void aRunThatIsErasedOrExpiredByAFastClockIsNotMissing() {
    upload(samples.entries(10, 9, NOW + DAY / 4));
    compactAll(NOW);
    Worker.deleteExpired(store, Lifetimes.AS_WRITTEN, NOW + DAY / 4);
    assertThat(RunListing.list(store, NAMESPACE)).isEmpty();

    upload(samples.entries(10, 9));
    compactAll(NOW);
    store.delete(files().getFirst().file().key());
    assertThat(RunListing.list(store, NAMESPACE)).singleElement().matches(RunListing::isMissing);
    Retirements.mark(store, NAMESPACE);
    assertThat(RunListing.list(store, NAMESPACE)).isEmpty();
  }

  @Test
  void aRunThatIsEnteredLongAfterItWasMergedAwayIsNotMissing() {
    upload(samples.entries(10, 9));
    compactAll(NOW);
    List<String> merged = Listed.keys(files());
    compactAll(NOW);
    List<String> others = Stream.iterate(0, n -> n + 1).limit(2000).map(n -> "file " + n).toList();
    Lists.partition(others, 32)
        .forEach(inputs -> Manifest.update(store, NAMESPACE, List.of(), inputs, NOW));
    Manifest.update(store, NAMESPACE, merged, List.of(), NOW);

    assertThat(RunListing.list(store, NAMESPACE)).isEqualTo(files());
  }

  @Test
  void aDamagedManifestHidesNoRun() {
    upload(samples.entries(10, 9));
    compactAll(NOW);
    store.replace(store.list("").getFirst().key(), new byte[3]);

    assertThat(RunListing.list(store, NAMESPACE)).hasSize(1).isEqualTo(files());
  }

  @Test
  void aMonthOfSegmentsLeavesFewFilesAndIsSeldomRewritten() {
    BitSet shards = new BitSet();
    shards.set(0, ShardAssignment.SHARDS + 1);
    List<Listed> files = new ArrayList<>();
    long written = 0;
    for (int series = 0; series < 1500; series++) {
      var name = new Segment.Name(NOW, NOW + DAY, series, shards);
      files.add(
          new Listed(name, new ObjectStore.Listed(CacheNamespace.ROOT, 8 << 20, Instant.EPOCH)));
      for (List<Listed> due;
          !(due = CompactionPolicy.DEFAULT.choose(files, shards, NOW)).isEmpty(); ) {
        long bytes = due.stream().mapToLong(each -> each.file().size()).sum();
        files.removeAll(due);
        files.add(
            new Listed(name, new ObjectStore.Listed(CacheNamespace.RUNS, bytes, Instant.EPOCH)));
        written += bytes;
      }
      assertThat(files).hasSizeLessThan(20);
    }
    assertThat(written).isLessThan(4 * 1500 * (8L << 20));
  }

  private List<Entry> upload(List<Entry> entries) {
    return store.addSegment(entries);
  }

  private List<Listed> files() {
    return SegmentListing.list(store, "");
  }

  private void compactAll(long nowMillis) {
    compact(files(), nowMillis);
  }

  private void compact(List<Listed> inputs, long nowMillis) {
    new RunMerge(store, NAMESPACE, inputs, nowMillis, AnswerLifetime.AS_WRITTEN, () -> false)
        .run(_ -> 0);
  }

  private RunCache cache(long diskBytes) {
    var cache = new RunCache(store, folder, diskBytes);
    cache.of(NAMESPACE).refresh();
    return cache;
  }

  private List<Entry> foundInAnyFile(Runs runs, Collection<Entry> entries) {
    Map<CallKey, Stored> inSegments = new HashMap<>();
    for (Listed segment : SegmentListing.list(store, CacheNamespace.ROOT)) {
      Entry.salvage(store.get(segment.file().key()).orElseThrow())
          .forEach(entry -> inSegments.merge(entry.key(), entry.stored(), Stored::orNewer));
    }
    runs.refresh();
    return found(runs, entries, inSegments);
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
