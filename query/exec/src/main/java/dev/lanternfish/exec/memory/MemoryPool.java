package dev.lanternfish.exec.memory;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The bytes that a node's operators may hold.
 *
 * <p>A task is admitted with the minimum that all its operators need to make progress. Anything
 * more is granted only if it is free now, and an operator that is refused spills or pushes back.
 * Only a parked scan ever waits for memory, and {@link TaskMemory#tryReclaim} bounds that wait.
 */
public final class MemoryPool {
  /** Growth stops here, which leaves room to admit tasks. */
  private static final double GROWTH_SHARE = 0.8;

  private static final double STATEMENT_SHARE = 0.6;

  /** Tasks that wait on models may hold no more, so a stalled gateway leaves plain SQL its room. */
  private static final double CALLING_SHARE = 0.6;

  /** Their growth stops here, so that one job cannot keep out the analysts' calls. */
  private static final double CALLING_GROWTH_SHARE = 0.4;

  private static final Duration LATELY = Duration.ofSeconds(5);

  private final long capacity;
  private final Map<String, Long> bytesByStatement = new HashMap<>();
  private final SpillSpace disk = new SpillSpace();
  private long usedBytes;
  private long callingBytes;
  private long refusedNanos = System.nanoTime() - LATELY.toNanos();
  private @Nullable Reservation overdraft;

  public MemoryPool(long capacity) {
    this.capacity = capacity;
  }

  /**
   * A task's account, which holds nothing until it is admitted.
   *
   * @param calling whether the task's statement calls models
   */
  public TaskMemory account(String statement, boolean calling) {
    return new TaskMemory(this, statement, calling);
  }

  SpillSpace disk() {
    return disk;
  }

  public long capacity() {
    return capacity;
  }

  public synchronized long usedBytes() {
    return usedBytes;
  }

  public synchronized long usedBytes(String statement) {
    return bytesByStatement.getOrDefault(statement, 0L);
  }

  /** Whether a task may have more than its minimum, such as more drivers. */
  public synchronized boolean hasRoomToSpare(String statement, boolean calling, long bytes) {
    return usedBytes + bytes <= capacity * GROWTH_SHARE
        && usedBytes(statement) + bytes <= capacity * STATEMENT_SHARE
        && (!calling || callingBytes + bytes <= capacity * CALLING_GROWTH_SHARE);
  }

  /** A statement that has the node to itself is always admitted: it has nothing to wait for. */
  synchronized boolean tryAdmit(String statement, boolean calling, long bytes) {
    boolean fits =
        usedBytes + bytes <= capacity
            && (!calling || callingBytes + bytes <= capacity * CALLING_SHARE);
    if (!fits && usedBytes > usedBytes(statement)) {
      refusedNanos = System.nanoTime();
      return false;
    }
    add(statement, calling, bytes);
    return true;
  }

  synchronized boolean hasRefusedLately() {
    return System.nanoTime() - refusedNanos < LATELY.toNanos();
  }

  synchronized boolean tryOverdraw(Reservation reservation) {
    if (overdraft != null && !overdraft.isClosed()) {
      return false;
    }
    overdraft = reservation;
    return true;
  }

  synchronized void add(String statement, boolean calling, long bytes) {
    if (bytes == 0) {
      return;
    }
    usedBytes += bytes;
    callingBytes += calling ? bytes : 0;
    bytesByStatement.merge(statement, bytes, (held, more) -> held + more == 0 ? null : held + more);
  }
}
