package dev.lanternfish.calls.answers;

import static dev.lanternfish.calls.answers.Samples.DAY;
import static dev.lanternfish.calls.answers.Samples.NOW;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import dev.lanternfish.calls.wire.CallKey;
import dev.lanternfish.store.ObjectStore;
import dev.lanternfish.store.StoreException;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Real workers buy and replace answers while others join and are killed, the manifest's writer
 * among them, and their segments are merged. A map says what each look-up must find.
 */
class ChangingOwnersTest {
  private final Samples samples = new Samples();
  private final WatchedStore store = new WatchedStore();
  private final Map<CallKey, Entry> newest = new LinkedHashMap<>();
  private final Map<Worker, AtomicBoolean> killed = new LinkedHashMap<>();
  private final List<Worker> workers = new ArrayList<>();

  @TempDir private Path root;

  @AfterEach
  void close() {
    workers.parallelStream().forEach(Worker::close);
  }

  @Test
  void everyLookUpFindsTheNewestAnswer() {
    long seed = Long.getLong("seed", 1);
    var random = new Random(seed);
    for (int i = 0; i < 4; i++) {
      join();
    }
    int rounds = Integer.getInteger("rounds", 12);
    for (int round = 1;
        round <= rounds || store.list(CacheNamespace.RUNS + "0000000000000007/1").isEmpty();
        round++) {
      buy(random, round);
      switch (random.nextInt(3)) {
        case 0 -> join();
        case 1 -> kill(workers.get(random.nextInt(workers.size())));
        default -> awaitUploads();
      }
      checkAll("seed %d, round %d".formatted(seed, round));
    }

    awaitUploads();
    List<Worker> old = List.copyOf(workers);
    old.forEach(worker -> killed.get(worker).set(true));
    close();
    workers.clear();
    join();
    checkAll("after the loss of all");
    store.list("").forEach(file -> AnswerFiles.verify(store, file));
  }

  private void buy(Random random, int round) {
    List<Entry> entries = new ArrayList<>(samples.entries(200, 20));
    var replacement = new Stored(NOW + round, NOW + DAY, round, new byte[round], true);
    newest.keySet().stream()
        .filter(_ -> random.nextInt(10) == 0)
        .forEach(key -> entries.add(Entry.of(key, replacement)));
    workers.forEach(worker -> worker.putAndReplicate(worker.own(entries)));
    entries.forEach(entry -> newest.put(entry.key(), entry));
  }

  private void checkAll(String when) {
    List<Entry> all = List.copyOf(newest.values());
    List<CompletableFuture<List<Entry>>> found =
        workers.stream().map(worker -> worker.find(worker.own(all), true)).toList();
    assertThat(found.stream().mapToInt(each -> each.join().size()).sum())
        .as(when)
        .isEqualTo(all.size());
  }

  private void join() {
    var isKilled = new AtomicBoolean();
    ObjectStore untilKilled =
        Reflection.newProxy(
            ObjectStore.class,
            (_, method, arguments) -> {
              if (isKilled.get()) {
                throw StoreException.unclear("its machine is lost", null);
              }
              try {
                return method.invoke(store, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
    String name = "w" + killed.size();
    var worker = new Worker(name, root.resolve(name), untilKilled, 1 << 30);
    killed.put(worker, isKilled);
    workers.add(worker);
    Worker.formCluster(workers);
  }

  /** Answers outlive the loss of one worker, so the next waits until they are safe again. */
  private void kill(Worker victim) {
    killed.get(victim).set(true);
    workers.remove(victim);
    victim.close();
    Worker.formCluster(workers);
    if (workers.size() < 3) {
      join();
    }
    checkAll("just after a kill");
    awaitUploads();
  }

  private void awaitUploads() {
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> workers.stream().allMatch(each -> each.replicaBytes() == 0));
    workers.stream().map(Worker::uploaded).toList().forEach(CompletableFuture::join);
  }
}
