package dev.lanternfish.calls.input;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * Bounds the bytes of files in a node's memory. One location's reads get half at most, so a hung
 * one stops no other.
 */
final class ReadBudget {
  private final int half;
  private final Semaphore free;
  private final Map<String, Semaphore> freeByLocation = new ConcurrentHashMap<>();

  /** Only the first reader of each line waits for room, so small files overtake most large ones. */
  private final Map<Line, Semaphore> lines = new ConcurrentHashMap<>();

  /** The readers of a location whose files have about the same size. */
  private record Line(String location, int magnitude) {}

  ReadBudget(long bytes) {
    half = Math.clamp(bytes / 2, 1, Integer.MAX_VALUE / 2);
    free = new Semaphore(2 * half, true);
  }

  /** Waits for room, and reads. Unless that fails, the room stays taken until {@link #release}. */
  <T> T read(String location, int bytes, Supplier<T> read) {
    Semaphore ofLocation = freeByLocation.computeIfAbsent(location, _ -> new Semaphore(half, true));
    Semaphore line =
        lines.computeIfAbsent(
            new Line(location, Integer.highestOneBit(bytes)), _ -> new Semaphore(1, true));
    line.acquireUninterruptibly();
    ofLocation.acquireUninterruptibly(weight(bytes));
    free.acquireUninterruptibly(weight(bytes));
    line.release();
    try {
      return read.get();
    } catch (RuntimeException | Error e) {
      release(bytes);
      throw e;
    } finally {
      ofLocation.release(weight(bytes));
    }
  }

  void release(int bytes) {
    free.release(weight(bytes));
  }

  boolean isWanted() {
    return free.hasQueuedThreads();
  }

  /** A small node still reads the largest files, two at a time. */
  private int weight(int bytes) {
    return Math.min(bytes, half);
  }
}
