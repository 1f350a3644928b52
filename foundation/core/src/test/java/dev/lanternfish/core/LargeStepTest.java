package dev.lanternfish.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LargeStepTest {
  private static final long HEAP = 1 << 20;

  /** The clock stands still, so no turn lasts too long. */
  private final LargeStep.Room room =
      new LargeStep.Room(HEAP, new StepTurns(Duration.ofSeconds(1), () -> 0), new AtomicLong());

  private final AtomicLong built = new AtomicLong();
  private final CountDownLatch finish = new CountDownLatch(1);

  /** Returns once the step has grown to its size, or waits for its turn. */
  private FutureTask<Boolean> grow(long size) {
    var task =
        new FutureTask<>(
            () -> {
              try (var step = new LargeStep(room, 1)) {
                for (long bytes = 1; bytes <= size; bytes++) {
                  step.expect(bytes);
                  built.incrementAndGet();
                }
                finish.await();
              }
              return true;
            });
    Thread thread = Thread.ofPlatform().daemon().start(task);
    await()
        .pollInterval(Duration.ofMillis(1))
        .until(
            () ->
                thread.getState() == Thread.State.WAITING
                    || thread.getState() == Thread.State.TIMED_WAITING);
    return task;
  }

  @Test
  void stepsThatWaitForTheirTurnHoldLittleOfTheHeap() throws Exception {
    List<FutureTask<Boolean>> steps = Stream.generate(() -> grow(HEAP / 30)).limit(30).toList();
    long together = built.get();
    finish.countDown();

    for (FutureTask<Boolean> step : steps) {
      assertThat(step.get()).isTrue();
    }
    assertThat(together).isLessThan(HEAP / 4);
    assertThat(room.taken()).hasValue(0);
  }

  @Test
  void aFewLesserStepsDoNotWaitForALargeOne() {
    var _ = grow(HEAP / 16);
    var _ = grow(HEAP / 40);
    var _ = grow(HEAP / 40);

    assertThat(built).hasValue(HEAP / 16 + 2 * (HEAP / 40));
    finish.countDown();
  }
}
