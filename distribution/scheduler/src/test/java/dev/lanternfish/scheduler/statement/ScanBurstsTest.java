package dev.lanternfish.scheduler.statement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ScanBurstsTest {
  private static final long SECOND = 1_000_000_000;

  private final AtomicLong nanos = new AtomicLong();
  private final ScanBursts bursts = new ScanBursts(nanos::get);
  private final CompletableFuture<Void> ended = new CompletableFuture<>();

  @Test
  void aBurstStartsFewTasksAndHoldsBackNoOtherUser() {
    int tasks =
        IntStream.range(0, 100).map(_ -> Math.min(80, bursts.begin("ana", ended).getAsInt())).sum();
    assertThat(tasks).isEqualTo(4 * 80 + 96 * 2);
    assertThat(bursts.begin("ben", ended).getAsInt()).isEqualTo(Integer.MAX_VALUE);

    ended.complete(null);
    assertThat(bursts.begin("ana", ended).getAsInt()).isEqualTo(Integer.MAX_VALUE);
  }

  @Test
  void aScanThatIsNotHeldSoonHasEveryWorker() {
    IntStream.range(0, 4).forEach(_ -> bursts.begin("ana", ended));
    IntSupplier workers = bursts.begin("ana", ended);
    nanos.set(3 * SECOND);
    assertThat(workers.getAsInt()).isEqualTo(128);
    nanos.set(86_400 * SECOND);
    assertThat(workers.getAsInt()).isEqualTo(Integer.MAX_VALUE);
  }
}
