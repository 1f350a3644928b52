package dev.lanternfish.core;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Builds something whose size an outside input decides. Large steps take turns, since each of many
 * at once would find room that all together lack. Lesser ones share an eighth of the heap, and
 * count as large once that is taken. For one thread.
 */
public final class LargeStep implements AutoCloseable {
  /** A step may wait for a client or a store, and must not hold the others up for longer. */
  private static final Room NODE =
      new Room(
          Runtime.getRuntime().maxMemory(),
          new StepTurns(Duration.ofSeconds(10), System::nanoTime),
          new AtomicLong());

  /**
   * @param taken what the open steps expected before they had a turn
   */
  record Room(long heapBytes, StepTurns turns, AtomicLong taken) {
    long smallBytes() {
      return heapBytes / 1024;
    }

    long largeBytes() {
      return heapBytes / 32;
    }

    boolean tryTake(long bytes) {
      long most = heapBytes / 8 - bytes;
      return taken.getAndUpdate(all -> all <= most ? all + bytes : all) <= most;
    }
  }

  private final Room room;
  private final long largeBytes;
  private long nextLook;
  private long taken;
  private StepTurns.@Nullable Turn turn;

  public LargeStep() {
    this(1);
  }

  /** One of several that a statement takes at once, and so large at a lesser size. */
  public LargeStep(int atOnce) {
    this(NODE, atOnce);
  }

  LargeStep(Room room, int atOnce) {
    this.room = room;
    largeBytes = room.largeBytes() / atOnce;
    nextLook = room.smallBytes();
  }

  /** Says how much the step may take in all. Fails with 53200 unless there is room. */
  public void expect(long bytes) {
    if (bytes < nextLook) {
      return;
    }
    nextLook = bytes + bytes / 2;
    if (turn == null) {
      if (bytes < largeBytes && room.tryTake(bytes - taken)) {
        taken = bytes;
        nextLook = Math.min(nextLook, largeBytes);
        return;
      }
      turn = room.turns().take();
    }
    Heap.require(bytes, Long.MAX_VALUE);
  }

  /** It can then be used for another step. */
  @Override
  public void close() {
    nextLook = room.smallBytes();
    if (taken > 0) {
      room.taken().addAndGet(-taken);
      taken = 0;
    }
    if (turn != null) {
      turn.release();
      turn = null;
    }
  }
}
