package dev.lanternfish.calls.answers;

import static dev.lanternfish.calls.answers.Samples.NAMESPACE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import dev.lanternfish.store.ObjectStore;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the upkeep of stored answers asks of the store. */
class StoreRequestsTest {
  private static final long DISK_BYTES = 1 << 30;

  private record Request(String sender, String method) {}

  private final Samples samples = new Samples();
  private final WatchedStore store = new WatchedStore();
  private final DirectManifests manifests = new DirectManifests(store);
  private final Queue<Request> requests = new ConcurrentLinkedQueue<>();
  @TempDir private Path root;

  @Test
  void lookingForMissingFilesTakesNoRequestForEachFile() {
    samples.entries(100, 10).forEach(entry -> store.addSegment(List.of(entry)));
    manifests.enterAll();

    assertThat(new DirectManifests(seenBy("a")).missingFiles()).isEmpty();

    assertThat(requests).hasSizeLessThan(5);
  }

  @Test
  void manyBuyersShareTheirUploadsAndNoneReadsThemBack() {
    List<Worker> workers = IntStream.range(0, 12).mapToObj(n -> start("w" + n)).toList();
    try {
      workers.forEach(Worker::outwaitPeers);
      Worker.formCluster(workers);
      workers.parallelStream().forEach(worker -> worker.find(worker.own(samples(200))));
      requests.clear();

      long began = System.nanoTime();
      for (int round = 0; round < 3; round++) {
        workers.forEach(worker -> worker.put(worker.own(samples(200))));
        workers.stream().map(Worker::uploaded).toList().forEach(CompletableFuture::join);
      }
      long rounds = 2 * Duration.ofNanos(System.nanoTime() - began).toSeconds() + 2;
      assertThat(count("put")).isBetween(3L, rounds);
      assertThat(count("putIfAbsent")).isBetween(3L, rounds);
      assertThat(
              requests.stream()
                  .filter(each -> each.method().startsWith("put"))
                  .map(Request::sender)
                  .distinct())
          .hasSize(1);

      // Each of them loads again after a change of owners.
      store.reads.set(0);
      workers.forEach(Worker::loadAgain);
      assertThat(store.reads).hasValue(0);
    } finally {
      workers.parallelStream().forEach(Worker::close);
    }
  }

  @Test
  void allWhoWaitForARoundShareOneUploadAndOneVersion() {
    var writer = new ManifestWriter(seenBy("a"), NAMESPACE.id(), new Retirements(store));
    writer.pool(1, samples(1), true).join();
    requests.clear();

    List<CompletableFuture<ManifestWriter.Receipt>> receipts;
    // The next round cannot take its group until this block ends.
    synchronized (writer) {
      receipts = IntStream.range(0, 80).mapToObj(n -> writer.pool(n, samples(50), false)).toList();
    }
    receipts.forEach(CompletableFuture::join);

    assertThat(count("put")).isOne();
    assertThat(count("putIfAbsent")).isOne();
  }

  @Test
  void aWorkerThatStartsMergesNothingUntilAnswersAreAddedAgain() {
    List<Entry> stored = samples(20);
    stored.forEach(entry -> store.addSegment(List.of(entry)));
    try (Worker worker = start("a")) {
      assertThat(worker.find(stored)).isEqualTo(stored);
      // A merge would read each segment again, and name a run.
      await()
          .during(Duration.ofSeconds(2))
          .atMost(Duration.ofMinutes(1))
          .until(() -> store.reads.get() < 2 * stored.size());
      assertThat(manifests.read(NAMESPACE.id()).runs()).isEmpty();

      worker.put(samples(1));
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> !manifests.read(NAMESPACE.id()).runs().isEmpty());
    }
  }

  private synchronized List<Entry> samples(int count) {
    return samples.entries(count, 10);
  }

  private long count(String method) {
    return requests.stream().filter(each -> each.method().equals(method)).count();
  }

  @Test
  void oneWorkerWritesTheManifestForAll() {
    try (Worker a = start("a");
        Worker b = start("b")) {
      a.meet(b);
      buyMany(a);
      buyMany(b);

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
      buyMany(a);
      buyMany(b);

      awaitManifestOf(2);
    }
  }

  /** So many that it uploads them by itself. */
  private void buyMany(Worker worker) {
    worker.put(samples.entries(1, 1_100_000));
  }

  private void awaitManifestOf(int count) {
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () -> {
              Manifest manifest = manifests.read(NAMESPACE.id());
              assertThat(manifest.isWritten()).isTrue();
              assertThat(manifest.files().keySet())
                  .hasSizeGreaterThanOrEqualTo(count)
                  .containsExactlyInAnyOrderElementsOf(segments());
            });
  }

  private List<String> segments() {
    return AnswerFile.keys(AnswerFile.list(store, CacheNamespace.ROOT));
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
