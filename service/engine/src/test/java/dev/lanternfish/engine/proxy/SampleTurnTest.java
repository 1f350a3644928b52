package dev.lanternfish.engine.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lanternfish.proxy.Learner;
import io.airlift.slice.Slice;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class SampleTurnTest {
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void learnersThatWaitForOneGatewayLeaveATurnForAnother() throws Exception {
    var gatewayIsBack = new CountDownLatch(1);
    var stalled =
        new Learner.Teacher() {
          @Override
          public void ask(List<Slice> texts, Learner.Answers answers) {
            Uninterruptibles.awaitUninterruptibly(gatewayIsBack);
          }

          @Override
          public void checkNotCancelled() {}
        };
    try (var learners = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int i = 0; i < 6; i++) {
        var hasAsked = new CountDownLatch(1);
        learners.execute(
            () -> {
              try (SampleTurn turn = SampleTurn.take(List.of("down"), hasAsked::countDown)) {
                hasAsked.countDown();
                turn.watch(stalled).ask(List.of(), (_, _) -> {});
              }
            });
        hasAsked.await();
      }
      try (SampleTurn turn = SampleTurn.take(List.of("healthy"), () -> {})) {
        assertThat(turn.bytes).isLessThan(SampleTurn.MEMORY_BYTES);
      } finally {
        gatewayIsBack.countDown();
      }
    }
  }
}
