package dev.lanternfish.calls.route;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.lanternfish.calls.wire.Loop;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;

/** Carries calls from the tasks' threads to the loop, in batches. */
final class Inbox {
  /** Keeps a flood of calls from delaying the loop's paced sends. */
  private static final int CALLS_PER_TURN = 1024;

  private static final long GATHER = MILLISECONDS.toNanos(1);

  private final Loop loop;
  private final Queue<PendingCall> calls = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean draining = new AtomicBoolean();

  Inbox(Loop loop) {
    this.loop = loop;
  }

  /** Any thread. */
  void add(PendingCall call) {
    calls.add(call);
    drainSoon();
  }

  private void drainSoon() {
    if (!draining.get() && draining.compareAndSet(false, true)) {
      loop.execute(this::drain);
    }
  }

  /** A driver submits many calls in a row, and would otherwise wake the loop for every few. */
  private void drain() {
    int taken = 0;
    for (; taken < CALLS_PER_TURN && calls.poll() instanceof PendingCall call; taken++) {
      call.origin.take(call);
    }
    if (taken > 0) {
      loop.schedule(this::drain, taken == CALLS_PER_TURN ? 0 : GATHER);
      return;
    }
    draining.set(false);
    if (!calls.isEmpty()) {
      drainSoon();
    }
  }
}
