package dev.lanternfish.calls.answers;

import static dev.lanternfish.calls.answers.Samples.NAMESPACE;
import static dev.lanternfish.calls.answers.Samples.NOW;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import dev.lanternfish.calls.answers.SegmentListing.Listed;
import dev.lanternfish.core.model.AnswerLifetime;
import dev.lanternfish.store.ObjectStore;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the upkeep of stored answers asks of the store. */
class StoreRequestsTest {
  /** With this disk, {@link #finishASeries} fills a spool file. */
  private static final long DISK_BYTES = 4 << 20;

  private record Request(String sender, String method) {}

  private final Samples samples = new Samples();
  private final WatchedStore store = new WatchedStore();
  private final Queue<Request> requests = new ConcurrentLinkedQueue<>();
  @TempDir private Path root;

  @Test
  void lookingForMissingFilesTakesNoRequestForEachFile() {
    samples.entries(100, 10).forEach(entry -> store.addSegment(List.of(entry)));
    Manifest.update(store, NAMESPACE.id(), segments(), List.of(), NOW);

    assertThat(Manifest.missingFiles(seenBy("a"), NAMESPACE.id())).isEmpty();

    assertThat(requests).hasSizeLessThan(5);
  }

  @Test
  void aWorkerDoesNotKeepCheckingWhileOthersCompact() {
    try (var cache = new RunCache(seenBy("a"), root, DISK_BYTES)) {
      addRun();
      cache.of(NAMESPACE.id()).refresh();
      addRun();
      cache.lookForMissingFiles();
      requests.clear();

      cache.lookForMissingFiles();

      assertThat(requests).isEmpty();
    }
  }

  @Test
  void oneWorkerWritesTheManifestForAll() {
    try (Worker a = start("a");
        Worker b = start("b")) {
      a.meet(b);
      finishASeries(a);
      finishASeries(b);

      awaitManifestOf(2);
      assertThat(requests.stream().filter(each -> each.method().equals("putIfAbsent")).distinct())
          .hasSize(1);
    }
  }

  @Test
  void aWorkerThatCannotReachTheManifestsWriterWritesItself() {
    try (Worker a = start("a");
        Worker b = start("b");
        Worker leader = start("c")) {
      a.meet(b);
      a.cutFrom(b, leader);
      finishASeries(a);
      finishASeries(b);

      awaitManifestOf(2);
    }
  }

  private void finishASeries(Worker worker) {
    worker.put(samples.entries(1, 300_000));
  }

  private void awaitManifestOf(int count) {
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () -> {
              List<String> keys = store.list("").stream().map(ObjectStore.Listed::key).toList();
              assertThat(Manifest.expectedFiles(store, keys).orElse(List.of()))
                  .hasSizeGreaterThanOrEqualTo(count)
                  .containsExactlyInAnyOrderElementsOf(segments());
            });
  }

  private void addRun() {
    store.addSegment(samples.entries(1, 10));
    List<Listed> inputs = SegmentListing.list(store, CacheNamespace.ROOT);
    new RunMerge(store, NAMESPACE.id(), inputs, NOW, AnswerLifetime.AS_WRITTEN, () -> false)
        .run(_ -> 0);
  }

  private List<String> segments() {
    return Listed.keys(SegmentListing.list(store, CacheNamespace.ROOT));
  }

  private Worker start(String name) {
    return new Worker(name, root.resolve(name), seenBy(name), DISK_BYTES);
  }

  private ObjectStore seenBy(String sender) {
    return Reflection.newProxy(
        ObjectStore.class,
        (_, method, arguments) -> {
          if (!method.getName().equals("uri")) {
            requests.add(new Request(sender, method.getName()));
          }
          return method.invoke(store, arguments);
        });
  }
}
