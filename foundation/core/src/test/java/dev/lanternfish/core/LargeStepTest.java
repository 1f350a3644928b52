package dev.lanternfish.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lanternfish.knownbugs.KnownBug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class LargeStepTest {
  private static final long HEAP = Runtime.getRuntime().maxMemory();
  private static final Set<Thread.State> AT_REST =
      Set.of(Thread.State.WAITING, Thread.State.TIMED_WAITING, Thread.State.TERMINATED);

  private final CountDownLatch finish = new CountDownLatch(1);
  private final List<Thread> threads = new ArrayList<>();

  /** Opens a step until the test ends, and tells whether it went ahead without a wait. */
  private boolean open(long bytes) {
    var wentAhead = new AtomicBoolean();
    Thread thread =
        Thread.ofPlatform()
            .daemon()
            .start(
                () -> {
                  try (var step = new LargeStep()) {
                    step.expect(bytes);
                    wentAhead.set(true);
                    Uninterruptibles.awaitUninterruptibly(finish);
                  }
                });
    threads.add(thread);
    await().pollInterval(Duration.ofMillis(1)).until(() -> AT_REST.contains(thread.getState()));
    return wentAhead.get();
  }

  private long openLesserSteps() {
    return IntStream.range(0, 40).filter(_ -> open(HEAP / 40)).count();
  }

  @AfterEach
  void closeSteps() {
    finish.countDown();
    threads.forEach(Uninterruptibles::joinUninterruptibly);
  }

  @Test
  @KnownBug(value = "Z3940", failure = "to be less than: 30L")
  void lesserStepsDoNotTakeTheWholeHeap() {
    assertThat(openLesserSteps()).isLessThan(30);
  }

  @Test
  void stepsThatWaitForTheirClientsHoldUpNoSmallOne() {
    var _ = openLesserSteps();

    assertThat(open(HEAP / 500)).isTrue();
  }
}
