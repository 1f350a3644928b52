package dev.lanternfish.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class StepTurnsTest {
  private final AtomicLong clock = new AtomicLong();
  private final StepTurns turns = new StepTurns(Duration.ofNanos(10), clock::get);

  /** Gives the time at which it got the turn, which it keeps. */
  private FutureTask<Long> queue() {
    var task =
        new FutureTask<>(
            () -> {
              var _ = turns.take();
              return clock.get();
            });
    Thread thread = Thread.ofPlatform().daemon().start(task);
    await().until(() -> task.isDone() || thread.getState() == Thread.State.TIMED_WAITING);
    return task;
  }

  @Test
  void aTurnThatLastsTooLongGoesToTheNextAlone() throws Exception {
    StepTurns.Turn first = turns.take();
    turns.take().release();
    List<Long> starts = new ArrayList<>();

    for (FutureTask<Long> next : List.of(queue(), queue(), queue())) {
      clock.addAndGet(11);
      starts.add(next.get());
      if (starts.size() == 1) {
        first.release();
      }
    }

    assertThat(starts).containsExactly(11L, 22L, 33L);
  }

  @Test
  void aReleasedTurnGoesOnAtOnce() throws Exception {
    StepTurns.Turn first = turns.take();
    FutureTask<Long> next = queue();

    first.release();

    assertThat(next.get()).isZero();
  }
}
