package dev.lanternfish.core;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.locks.ReentrantLock;

/**
 * A reentrant lock for short steps that network threads share with virtual threads. A monitor wakes
 * one waiter at a time, and a virtual one must first pass through the run queue. A network thread
 * that waited behind it would stand still for as long, though the lock was free. Here it looks
 * again by itself. See journal/storms.md.
 */
public final class LoopLock {
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(1);

  /** Closing it releases the lock. */
  public interface Held extends AutoCloseable {
    @Override
    void close();
  }

  private final ReentrantLock lock = new ReentrantLock();
  private final Held held = lock::unlock;

  public Held hold() {
    if (Thread.currentThread().isVirtual()) {
      lock.lock();
    } else {
      boolean locked = lock.tryLock();
      while (!locked) {
        locked = Uninterruptibles.tryLockUninterruptibly(lock, BETWEEN_LOOKS);
      }
    }
    return held;
  }
}
