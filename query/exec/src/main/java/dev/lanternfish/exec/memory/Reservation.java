package dev.lanternfish.exec.memory;

import dev.lanternfish.core.Heap;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;

/** The bytes that one operator or shared structure holds. Any thread may use it. */
public final class Reservation implements AutoCloseable {
  /** Bytes are taken from the pool in these steps, so most changes do not touch its lock. */
  private static final long STEP_BYTES = 64 << 10;

  private final TaskMemory task;
  private final long minimumBytes;

  /** What it takes however little it holds: its minimum, unless that is deferred. */
  private final long floorBytes;

  private long bytes;
  private long takenBytes;

  /** The part of those that it took in large steps without asking, as a wide row makes it. */
  private long wideBytes;

  private volatile boolean closed;

  Reservation(TaskMemory task, long minimumBytes, long floorBytes) {
    this.task = task;
    this.minimumBytes = minimumBytes;
    this.floorBytes = floorBytes;
    this.takenBytes = floorBytes;
  }

  public long minimumBytes() {
    return minimumBytes;
  }

  boolean isClosed() {
    return closed;
  }

  public synchronized long bytes() {
    return bytes;
  }

  /**
   * Changes the size, unless that needs more than is free. Shrinking always works, as does any size
   * up to the minimum. An operator that is refused spills, or takes no more input.
   */
  public synchronized boolean tryResize(long newBytes) {
    long more = roundUp(newBytes) - takenBytes;
    if (more > 0 && newBytes > minimumBytes && !closed) {
      if (!task.tryGrow(more)) {
        return false;
      }
      takenBytes += more;
    }
    forceResize(newBytes);
    return true;
  }

  /** Changes the size, free or not, if it can be the node's one reservation that may overdraw. */
  public synchronized boolean tryOverdraw(long newBytes) {
    if (!task.tryOverdraw(this)) {
      return false;
    }
    long more = roundUp(newBytes) - takenBytes;
    if (more > 0 && !closed) {
      task.add(more);
      takenBytes += more;
    }
    forceResize(newBytes);
    return true;
  }

  /**
   * Changes the size of what cannot be spilled, or fails with 53200.
   *
   * @param what names the holder in the error, such as "a window's partition"
   */
  public void resize(long newBytes, String what) {
    if (!tryResize(newBytes)) {
      throw new SqlException(
          SqlState.OUT_OF_MEMORY,
          "out of memory: %s needs %d MB, which is more than this node has free for a statement"
              .formatted(what, Math.ceilDiv(newBytes, 1 << 20)));
    }
  }

  /** Records a bounded amount that is already allocated, such as one page, free or not. */
  public synchronized void forceResize(long newBytes) {
    if (closed) {
      return;
    }
    bytes = newBytes;
    long needed = roundUp(newBytes);
    if (needed != takenBytes) {
      long more = needed - takenBytes;
      task.add(more);
      takenBytes = needed;
      if (more < 0 || more >= Heap.WIDE_BYTES) {
        setWideBytes(Math.max(0, wideBytes + more));
      }
    }
  }

  private void setWideBytes(long now) {
    if (now != wideBytes) {
      task.addWide(now - wideBytes);
      wideBytes = now;
    }
  }

  private long roundUp(long size) {
    return size <= floorBytes ? floorBytes : Math.ceilDiv(size, STEP_BYTES) * STEP_BYTES;
  }

  @Override
  public synchronized void close() {
    task.add(-takenBytes);
    setWideBytes(0);
    takenBytes = 0;
    bytes = 0;
    closed = true;
  }
}
