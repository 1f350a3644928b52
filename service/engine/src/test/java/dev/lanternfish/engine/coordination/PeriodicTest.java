package dev.lanternfish.engine.coordination;

import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class PeriodicTest {
  @Test
  void aTaskIsRepeatedAfterAnError() {
    var runs = new AtomicInteger();
    try (var _ =
        new Periodic(
            "failing",
            Duration.ofMillis(1),
            () -> {
              runs.incrementAndGet();
              throw new StackOverflowError();
            })) {
      await().until(() -> runs.get() > 1);
    }
  }
}
