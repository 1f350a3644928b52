package dev.lanternfish.calls.answers;

import static dev.lanternfish.calls.answers.Samples.DAY;
import static dev.lanternfish.calls.answers.Samples.NAMESPACE;
import static dev.lanternfish.calls.answers.Samples.NOW;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.Sealed;
import dev.lanternfish.store.StoreException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplacementsTest {
  private final WatchedStore store = new WatchedStore();
  private final DirectManifests manifests = new DirectManifests(store);
  private final Samples samples = new Samples();
  private final List<Entry> first = samples.entries(50, 9);
  @TempDir private Path folder;

  @Test
  void theNewestAnswerWinsInAnyOrderOfArrival() {
    List<Entry> all = new ArrayList<>();
    for (int version = 1; version <= 5; version++) {
      all.addAll(replacements(version));
    }
    Collections.shuffle(all, new Random(1));
    try (Worker worker = worker()) {
      worker.put(all);
      assertThat(worker.find(replacements(5))).hasSameSizeAs(first);
    }
  }

  @Test
  void aMissingFileOfAnEarlierReleaseIsNamed() {
    uploadUnmarked(first, 1);
    String lost = uploadUnmarked(replacements(1), 2);
    AnswerFiles.recordEarlierFormats(store);
    store.delete(lost);
    try (Worker worker = worker()) {
      assertThatThrownBy(() -> worker.find(first)).hasMessageContaining(lost);
    }
  }

  /** It lacked the newest segments and every size, and it may name a file that is missing. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aManifestOfFormat4LosesNoNameAndGainsTheRest(boolean upgradedBeforeItsUse) {
    String named = uploadUnmarked(first, 1);
    String merged = uploadUnmarked(first, 2);
    String unnamed = uploadUnmarked(replacements(1), 3);
    store.addSegment(first.subList(0, 1));
    String lost = AnswerFile.list(store, "").getFirst().key();
    store.delete(lost);
    var old = new ManifestFile(List.of(named, lost), List.of(Manifest.hash(merged)), true, null);
    store.put(ManifestFile.key(NAMESPACE.id(), 41), Sealed.write(old));

    if (upgradedBeforeItsUse) {
      AnswerFiles.recordEarlierFormats(store);
      assertThat(recorded()).isNotEmpty();
    }
    try (Worker worker = worker()) {
      assertThat(worker.find(replacements(1))).hasSameSizeAs(first);
      await().until(() -> !recorded().isEmpty());
    }

    assertThat(recorded()).containsExactlyInAnyOrder(named, lost, unnamed);
    assertThat(manifests.missingFiles().orElseThrow()).hasMessageContaining(lost);
  }

  @Test
  void eachFileOfReplacementsIsRecorded() {
    try (Worker worker = worker()) {
      for (int version : List.of(1, 2)) {
        worker.put(replacements(version));
        await().atMost(Duration.ofMinutes(1)).until(() -> recorded().size() == version);
      }
    }
    assertThat(recorded()).isNotEmpty();
    assertThat(manifests.missingFiles()).isEmpty();
  }

  @Test
  void anAnswerThatIsReplacedWhileItIsReadFromTheStoreIsNotUsed() {
    // With these others, they are too many bytes to come with the load.
    List<Entry> answers = new ArrayList<>(samples.entries(100, 3000));
    answers.addAll(first);
    uploadUnmarked(answers, 1);

    var reading = new CompletableFuture<Void>();
    var gate = new CompletableFuture<Void>();
    ObjectStore slow =
        Reflection.newProxy(
            ObjectStore.class,
            (_, method, arguments) -> {
              boolean forALookup =
                  StackWalker.getInstance()
                      .walk(
                          frames ->
                              frames.anyMatch(
                                  frame -> frame.getClassName().endsWith("ReadThrough")));
              if (forALookup) {
                reading.complete(null);
                gate.join();
              }
              return method.invoke(store, arguments);
            });
    try (var worker = new Worker(folder.resolve("worker"), slow, 1 << 30)) {

      var found = worker.find(replacements(1), true);
      assertThat(reading).succeedsWithin(Duration.ofMinutes(1));
      worker.putAndReplicate(replacements(1));
      gate.complete(null);
      assertThat(found.join()).hasSameSizeAs(first);
    }
  }

  @Test
  void aFileThatIsLostWithItsWriterJustAfterItsUploadBringsNoAnswerBack() {
    uploadUnmarked(first, 1);
    var isLost = new AtomicBoolean();
    ObjectStore untilLost =
        Reflection.newProxy(
            ObjectStore.class,
            (_, method, arguments) -> {
              if (isLost.get()) {
                throw StoreException.unclear("its machine is lost", null);
              }
              return method.invoke(store, arguments);
            });
    try (var lost = new Worker(folder.resolve("lost"), untilLost, 1 << 30)) {
      lost.overrideAndReplicate(replacements(1));
      isLost.set(true);
    }
    assertThat(store.list(CacheNamespace.ROOT)).hasSize(2);
    String uploaded = store.list(CacheNamespace.ROOT).getLast().key();
    store.delete(uploaded);

    try (Worker worker = worker()) {
      assertThatThrownBy(() -> worker.find(first)).hasMessageContaining(uploaded);
    }
  }

  @Test
  void aLostFileOfNewAnswersIsNamedAsOneOfReplacementsIs() {
    try (Worker worker = worker()) {
      worker.put(first);
      await().atMost(Duration.ofSeconds(30)).until(() -> !recorded().isEmpty());
      String uploaded = store.list(CacheNamespace.ROOT).getLast().key();
      store.delete(uploaded);

      assertThatThrownBy(() -> store.list("").forEach(file -> AnswerFiles.verify(store, file)))
          .hasMessageContaining(uploaded);
    }
  }

  @Test
  void aReplicaIsKeptUntilTheLossOfItsFileWouldBeNoticed() {
    String old = uploadUnmarked(first, 1);
    ObjectStore withoutManifests =
        Reflection.newProxy(
            ObjectStore.class,
            (_, method, arguments) -> {
              if (method.getName().equals("putIfAbsent")
                  && ManifestFile.isOurs((String) arguments[0])) {
                throw StoreException.unclear("it is lost before it gets to that", null);
              }
              return method.invoke(store, arguments);
            });
    try (var holder = new Worker(folder.resolve("holder"), withoutManifests, 1 << 30)) {
      try (var lost = new Worker(folder.resolve("lost"), withoutManifests, 1 << 30)) {
        lost.meet(holder);
        lost.putAndReplicate(replacements(1));
        await()
            .atMost(Duration.ofMinutes(1))
            .until(() -> store.list(CacheNamespace.ROOT).size() >= 2);
        await()
            .during(Duration.ofSeconds(5))
            .atMost(Duration.ofSeconds(30))
            .until(() -> holder.replicaBytes() > 0);
        // The pool has uploaded them, and then their buyer, since neither could enter them.
        AnswerFile.keys(AnswerFile.list(store, CacheNamespace.ROOT)).stream()
            .filter(key -> !key.equals(old))
            .forEach(store::delete);
      }
      assertThat(holder.find(replacements(1))).hasSameSizeAs(first);
    }
  }

  private List<String> recorded() {
    Manifest manifest = manifests.read(NAMESPACE.id());
    return manifest.isWritten() ? manifest.files().keySet().asList() : List.of();
  }

  private List<Entry> replacements(int version) {
    var stored = new Stored(NOW + version, NOW + DAY, version, new byte[version], true);
    return first.stream().map(each -> Entry.of(each.key(), stored)).toList();
  }

  private String uploadUnmarked(List<Entry> entries, int series) {
    BitSet bits = Segment.allShards();
    bits.set(bits.length());
    String key =
        CacheNamespace.prefix(NAMESPACE.id())
            + new Segment.Name(NOW + series, NOW + DAY, series, bits);
    store.put(key, Segment.encode(entries));
    return key;
  }

  private Worker worker() {
    return new Worker(folder.resolve("worker"), store, 1 << 30);
  }
}
