package dev.lanternfish.calls.route;

import dev.lanternfish.calls.wire.Loop;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** Carries pages of calls from the tasks' threads to the loop, in order. */
final class Inbox {
  /** Keeps a flood of calls from delaying the loop's paced sends. */
  static final int CALLS_PER_TURN = 1024;

  private record Delivery(int calls, Runnable work) {}

  private final Loop loop;
  private final Queue<Delivery> deliveries = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean draining = new AtomicBoolean();

  Inbox(Loop loop) {
    this.loop = loop;
  }

  /** Any thread. */
  <C> void add(List<C> calls, Consumer<C> onLoop) {
    deliveries.add(new Delivery(calls.size(), () -> calls.forEach(onLoop)));
    drainSoon();
  }

  private void drainSoon() {
    if (draining.compareAndSet(false, true)) {
      loop.execute(this::drain);
    }
  }

  private void drain() {
    for (int taken = 0; deliveries.poll() instanceof Delivery next; ) {
      next.work().run();
      taken += next.calls();
      if (taken >= CALLS_PER_TURN) {
        loop.schedule(this::drain, 0);
        return;
      }
    }
    draining.set(false);
    if (!deliveries.isEmpty()) {
      drainSoon();
    }
  }
}
