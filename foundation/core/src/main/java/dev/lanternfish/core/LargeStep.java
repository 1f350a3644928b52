package dev.lanternfish.core;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Builds something whose size an outside input decides. Large steps take turns, since each of many
 * at once would find room that all together lack. For one thread.
 */
public final class LargeStep implements AutoCloseable {
  private static final long LARGE_BYTES = Runtime.getRuntime().maxMemory() / 32;

  /** A step may wait for a client or a store, and must not hold the others up for longer. */
  private static final long LONGEST_TURN_NANOS = Duration.ofSeconds(10).toNanos();

  private static final ReentrantLock TURN = new ReentrantLock(true);
  private static volatile long turnStartNanos;

  private final long largeBytes;
  private long nextLook;
  private boolean hasTurn;

  public LargeStep() {
    this(1);
  }

  /** One of several that a statement takes at once, and so large at a lesser size. */
  public LargeStep(int atOnce) {
    largeBytes = LARGE_BYTES / atOnce;
    nextLook = largeBytes;
  }

  /** Says how much the step may take in all. Fails with 53200 unless there is room. */
  public void expect(long bytes) {
    if (bytes >= nextLook) {
      nextLook = bytes + bytes / 2;
      awaitTurn();
      Heap.require(bytes, Long.MAX_VALUE);
    }
  }

  private void awaitTurn() {
    while (!hasTurn) {
      CancellationCheck.spend(0);
      if (Thread.currentThread().isInterrupted()) {
        throw new SqlException(SqlState.QUERY_CANCELED, "the statement has ended");
      }
      hasTurn = Uninterruptibles.tryLockUninterruptibly(TURN, Duration.ofMillis(200));
      if (hasTurn) {
        turnStartNanos = System.nanoTime();
      } else if (System.nanoTime() - turnStartNanos > LONGEST_TURN_NANOS) {
        return;
      }
    }
  }

  /** It can then be used for another step. */
  @Override
  public void close() {
    nextLook = largeBytes;
    if (hasTurn) {
      hasTurn = false;
      TURN.unlock();
    }
  }
}
