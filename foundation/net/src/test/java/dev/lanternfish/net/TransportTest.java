package dev.lanternfish.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class TransportTest {
  @AutoClose private final Transport transport = new Transport("test", 1);

  @Test
  void aThreadThatStopsByItselfIsReported() {
    var uncaught = new CompletableFuture<Throwable>();
    transport
        .group()
        .submit(
            () ->
                Thread.currentThread()
                    .setUncaughtExceptionHandler((_, failure) -> uncaught.complete(failure)))
        .syncUninterruptibly();
    transport.group().next().shutdownGracefully(0, 0, TimeUnit.SECONDS);
    assertThat(uncaught.join()).isInstanceOf(Transport.ThreadLost.class);
  }

  @Test
  void aTimerGoesOnAfterAnError() {
    var runs = new AtomicInteger();
    Timers.repeat(
        transport.group(),
        Duration.ZERO,
        Duration.ofMillis(10),
        () -> {
          if (runs.incrementAndGet() == 1) {
            throw new OutOfMemoryError("Java heap space");
          }
        });
    await().until(() -> runs.get() > 1);
  }
}
