package dev.lanternfish.calls.answers;

import static dev.lanternfish.calls.answers.Samples.DAY;
import static dev.lanternfish.calls.answers.Samples.NAMESPACE;
import static dev.lanternfish.calls.answers.Samples.NOW;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.ObjectStore;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Workers keep few namespaces open, and closing the others loses no answer. */
class ManyNamespacesTest {
  private static final AnswerStore.Limits LIMITS =
      new AnswerStore.Limits(4 << 20, 2 << 20, 1 << 30);
  private static final List<CacheNamespace> VIEWS =
      LongStream.range(100, 124).mapToObj(id -> new CacheNamespace(id, "main", "small")).toList();

  private final Samples samples = new Samples();
  private final ObjectStore store = new InMemoryStore();
  private final List<Worker> workers = new ArrayList<>();

  @TempDir private Path root;

  @AfterEach
  void close() {
    workers.parallelStream().forEach(Worker::close);
  }

  private Worker start(String name) {
    workers.add(new Worker(name, root.resolve(name), store, LIMITS));
    return workers.getLast();
  }

  private static void awaitClosing(Worker worker) {
    await()
        .atMost(Duration.ofMinutes(2))
        .until(
            () ->
                worker.onLoop(AnswerStore::openNamespaces) <= LIMITS.namespaces()
                    && ((DiskAnswers) worker.answers.disk).upkeep.manifestWriters()
                        <= LIMITS.namespaces());
  }

  /** Both own every shard, so each has claims of the other when it is closed. */
  @Test
  void everyLookUpFindsTheNewestAnswerThoughNamespacesAreClosed() {
    var random = new Random(Long.getLong("seed", 1));
    start("first").meet(start("second"));
    workers.forEach(Worker::outwaitPeers);
    Map<CacheNamespace, Map<CallKey, Entry>> newest = new HashMap<>();
    for (int round = 1; round <= Integer.getInteger("rounds", 2); round++) {
      var replacement = new Stored(NOW + round, NOW + DAY, round, new byte[round], true);
      for (CacheNamespace view : VIEWS) {
        Map<CallKey, Entry> known = newest.computeIfAbsent(view, _ -> new HashMap<>());
        List<Entry> entries = new ArrayList<>(samples.entries(5, 20));
        known.keySet().stream().limit(2).forEach(key -> entries.add(Entry.of(key, replacement)));
        workers.get(random.nextInt(2)).put(view, entries);
        entries.forEach(entry -> known.put(entry.key(), entry));
      }
      workers.forEach(ManyNamespacesTest::awaitClosing);
      newest.forEach(
          (view, known) -> {
            List<Entry> all = List.copyOf(known.values());
            assertThat(workers.get(random.nextInt(2)).find(view, all, true).join()).isEqualTo(all);
          });
    }
  }

  @Test
  void aWorkerThatHoldsANamespaceFindsWhatAPeerHasBoughtAndClosed() {
    Worker holder = start("holder");
    Worker buyer = start("buyer");
    holder.meet(buyer);
    workers.forEach(Worker::outwaitPeers);
    holder.onLoop(
        answers -> {
          answers.hold(NAMESPACE);
          return true;
        });
    assertThat(holder.find(samples.entries(5, 20))).isEmpty();
    // The holder loads again in its first seconds, so it is the second round that it could miss.
    for (int round = 0; round < 2; round++) {
      List<Entry> bought = buyer.put(samples.entries(20, 20));
      VIEWS.forEach(view -> buyer.put(view, samples.entries(1, 20)));
      awaitClosing(buyer);
      assertThat(holder.find(bought)).isEqualTo(bought);
    }
  }
}
