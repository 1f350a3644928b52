package dev.lanternfish.core;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Builds something whose size an outside input decides. Large steps take turns, since each of many
 * at once would find room that all together lack. For one thread.
 */
public final class LargeStep implements AutoCloseable {
  private static final long LARGE_BYTES = Runtime.getRuntime().maxMemory() / 32;

  /** A step may wait for a client or a store, and must not hold the others up for longer. */
  private static final StepTurns TURNS = new StepTurns(Duration.ofSeconds(10), System::nanoTime);

  private final long largeBytes;
  private long nextLook;
  private StepTurns.@Nullable Turn turn;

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
      if (turn == null) {
        turn = TURNS.take();
      }
      Heap.require(bytes, Long.MAX_VALUE);
    }
  }

  /** It can then be used for another step. */
  @Override
  public void close() {
    nextLook = largeBytes;
    if (turn != null) {
      turn.release();
      turn = null;
    }
  }
}
