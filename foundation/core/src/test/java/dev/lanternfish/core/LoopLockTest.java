package dev.lanternfish.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(50)
class LoopLockTest {
  private final LoopLock lock = new LoopLock();
  private int count;

  private void increment() {
    try (var _ = lock.hold();
        var _ = lock.hold()) {
      count++;
    }
  }

  @Test
  void aPlatformThreadPassesAVirtualOneThatGetsNoCarrier() throws InterruptedException {
    int carriers = Runtime.getRuntime().availableProcessors();
    var busy = new CountDownLatch(carriers);
    var over = new AtomicBoolean();
    Thread virtual;
    Thread platform;
    try {
      try (var _ = lock.hold()) {
        virtual = startWaiter(Thread.ofVirtual());
        platform = startWaiter(Thread.ofPlatform().daemon());
        for (int i = 0; i < carriers; i++) {
          Thread.startVirtualThread(
              () -> {
                busy.countDown();
                while (!over.get()) {
                  Thread.onSpinWait();
                }
              });
        }
        busy.await();
      }
      platform.join();
      assertThat(count).isEqualTo(1);
    } finally {
      over.set(true);
    }
    virtual.join();
    assertThat(count).isEqualTo(2);
  }

  private Thread startWaiter(Thread.Builder kind) throws InterruptedException {
    Thread waiter = kind.start(this::increment);
    while (waiter.getState() == Thread.State.RUNNABLE) {
      Thread.sleep(1);
    }
    return waiter;
  }

  @Test
  void threadsOfBothKindsExcludeEachOther() throws InterruptedException {
    Runnable work = () -> IntStream.range(0, 50_000).forEach(_ -> increment());
    List<Thread> threads = new ArrayList<>();
    for (int i = 0; i < 4; i++) {
      threads.add(Thread.ofVirtual().start(work));
      threads.add(Thread.ofPlatform().start(work));
    }
    for (Thread thread : threads) {
      thread.join();
    }
    assertThat(count).isEqualTo(400_000);
  }
}
