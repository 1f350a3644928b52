package dev.lanternfish.engine.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lanternfish.proxy.Learner;
import io.airlift.slice.Slice;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SampleTurnTest {
  @Test
  void learnersThatWaitForOneGatewayLeaveATurnForAnother() throws Exception {
    takeTurnBeside(Collections.nCopies(6, "down"), List.of("healthy"), _ -> {});
  }

  @Test
  void soTheyDoForAPoolThatAlsoHasTheirGateway() throws Exception {
    takeTurnBeside(Collections.nCopies(3, "down"), List.of("down", "healthy"), _ -> {});
  }

  @Test
  void learnersThatWaitForThreeGatewaysLeaveATurnForAFourth() throws Exception {
    List<String> down = List.of("a", "a", "a", "b", "c");
    var refusals = new AtomicInteger();
    takeTurnBeside(
        down,
        List.of("healthy"),
        waiting -> {
          if (waiting == down.size()) {
            // So many polls outlast the time after which a learner counts as stalled.
            assertThat(refusals.incrementAndGet()).as("refusals of a turn").isLessThan(100);
          }
        });
  }

  /**
   * @param refused is told, at each refusal, how many learners wait for their gateways
   */
  private static void takeTurnBeside(List<String> down, List<String> pool, IntConsumer refused)
      throws Exception {
    var waiting = new AtomicInteger();
    var gatewayIsBack = new CountDownLatch(1);
    var stalled =
        new Learner.Teacher() {
          @Override
          public void ask(List<Slice> texts, Learner.Answers answers) {
            waiting.incrementAndGet();
            Uninterruptibles.awaitUninterruptibly(gatewayIsBack);
          }

          @Override
          public void checkNotCancelled() {}
        };
    try (var learners = Executors.newVirtualThreadPerTaskExecutor()) {
      for (String gateway : down) {
        var hasAsked = new CountDownLatch(1);
        learners.execute(
            () -> {
              try (SampleTurn turn = SampleTurn.take(List.of(gateway), hasAsked::countDown)) {
                hasAsked.countDown();
                turn.watch(stalled).ask(List.of(), (_, _) -> {});
              }
            });
        hasAsked.await();
      }
      try (SampleTurn turn = SampleTurn.take(pool, () -> refused.accept(waiting.get()))) {
        assertThat(turn.bytes).isLessThan(SampleTurn.MEMORY_BYTES);
      } finally {
        gatewayIsBack.countDown();
      }
    }
  }
}
