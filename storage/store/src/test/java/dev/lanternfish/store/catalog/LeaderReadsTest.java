package dev.lanternfish.store.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LeaderReadsTest {
  private final List<Thread> threads = new ArrayList<>();
  private final AtomicInteger requests = new AtomicInteger();
  private final AtomicLong version = new AtomicLong();

  private <T> CompletableFuture<T> start(Supplier<T> work) {
    return CompletableFuture.supplyAsync(
        work, task -> threads.add(Thread.startVirtualThread(task)));
  }

  /** A thousand callers wait while the leader holds its replies. */
  private List<CompletableFuture<Optional<Long>>> crowdBehind(Runnable afterReply) {
    var reply = new CompletableFuture<Void>();
    var reads =
        new LeaderReads<>(
            () -> {
              requests.incrementAndGet();
              reply.join();
              afterReply.run();
              return Optional.of(7L);
            });
    var callers = Stream.generate(() -> start(reads::get)).limit(1000).toList();
    await()
        .atMost(Duration.ofMinutes(2))
        .until(() -> threads.stream().allMatch(each -> each.getState() == Thread.State.WAITING));
    assertThat(requests).hasValue(LeaderReads.MOST_OPEN);
    reply.complete(null);
    return callers;
  }

  @Test
  void aCrowdSharesOneMoreRead() {
    assertThat(crowdBehind(() -> {})).allMatch(caller -> caller.join().equals(Optional.of(7L)));
    assertThat(requests).hasValue(LeaderReads.MOST_OPEN + 1);
  }

  @Test
  void aReadThatFailsFailsOnlyItsOwnCaller() {
    var callers =
        crowdBehind(
            () -> {
              throw new IllegalStateException("broken");
            });
    assertThat(callers.stream().filter(each -> each.handle((_, error) -> error != null).join()))
        .hasSize(LeaderReads.MOST_OPEN + 1);
  }

  @Test
  void noCallerMissesACommitFromBeforeItsCall() {
    var reads =
        new LeaderReads<>(
            () -> {
              long seen = version.get();
              IntStream.range(0, new SplittableRandom(seen).nextInt(20))
                  .forEach(_ -> Thread.yield());
              return Optional.of(seen);
            });
    Supplier<Boolean> commitAndRead =
        () ->
            IntStream.range(0, 200)
                .allMatch(_ -> version.incrementAndGet() <= reads.get().orElseThrow());
    assertThat(Stream.generate(() -> start(commitAndRead)).limit(200).toList())
        .allMatch(CompletableFuture::join);
  }
}
