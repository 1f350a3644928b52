package dev.lanternfish.store.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import dev.lanternfish.store.InMemoryStore;
import dev.lanternfish.store.ObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Many statements read the catalog while the store is slow. */
class CrowdedReadsTest {
  private final InMemoryStore store = new InMemoryStore();
  private final Catalog writer = new Catalog(store);
  private final AtomicInteger slowRequests = new AtomicInteger();
  private final List<Thread> threads = new ArrayList<>();
  private volatile String slowRequest = "cell";
  private volatile CompletableFuture<Void> reply = CompletableFuture.completedFuture(null);

  private final Catalog reader =
      new Catalog(
          Reflection.newProxy(
              ObjectStore.class,
              (_, method, arguments) -> {
                if (method.getName().equals(slowRequest)) {
                  CompletableFuture<Void> own = reply;
                  slowRequests.incrementAndGet();
                  own.join();
                }
                return method.invoke(store, arguments);
              }));

  private CompletableFuture<Long> readVersion() {
    return CompletableFuture.supplyAsync(
        () -> reader.snapshot().version(), task -> threads.add(Thread.startVirtualThread(task)));
  }

  private long commit() {
    return writer.commit(latest -> Change.NONE.put("key", latest.version())).version();
  }

  @Test
  void aThousandReadersShareAFewRequests() {
    assertThatACrowdReads(commit());
  }

  @Test
  void aThousandReadersShareTheSettlingOfACommitInDoubt() {
    long inDoubt = commit() + 1;
    reader.settleBeforeReading(inDoubt);
    slowRequest = "putIfAbsent";

    assertThatACrowdReads(inDoubt);
  }

  @Test
  void readersOfOneProcessDoNotRaceToWriteOneKey() {
    reader.settleBeforeReading(commit() + 1);
    slowRequest = "putIfAbsent";
    reply = new CompletableFuture<>();
    try {
      var _ = readVersion();
      await().until(() -> slowRequests.get() == 1);

      var _ = readVersion();

      await()
          .during(Duration.ofSeconds(8))
          .failFast(() -> slowRequests.get() > 1)
          .until(() -> slowRequests.get() == 1);
    } finally {
      reply.complete(null);
    }
  }

  private void assertThatACrowdReads(long version) {
    reply = new CompletableFuture<>();

    var reads = Stream.generate(this::readVersion).limit(1000).toList();
    await().until(() -> threads.stream().allMatch(each -> each.getState() == Thread.State.WAITING));
    reply.complete(null);

    assertThat(reads).allMatch(read -> read.join() == version);
    assertThat(slowRequests).hasValueLessThan(100);
  }

  @Test
  void aReaderNeitherWaitsForNorUsesAnEarlierRead() {
    commit();
    CompletableFuture<Void> lost = new CompletableFuture<>();
    reply = lost;
    var early = readVersion();
    await().until(() -> slowRequests.get() == 1);
    reply = CompletableFuture.completedFuture(null);

    long version = commit();

    assertThat(readVersion().join()).isEqualTo(version);
    assertThat(early).isNotDone();
    lost.complete(null);
  }
}
