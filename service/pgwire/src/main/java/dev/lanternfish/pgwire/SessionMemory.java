package dev.lanternfish.pgwire;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The account of what connections keep in the heap outside the operators' pool: messages read
 * ahead, statements, portals, savepoints and held rows. Thread-safe.
 */
public final class SessionMemory {
  /** There is one heap, so all sessions of a process share this. */
  public static final SessionMemory OF_THIS_NODE =
      new SessionMemory(Runtime.getRuntime().maxMemory() / 5);

  /** This much of each charge is not counted, so small statements work when all is taken. */
  public static final int FREE_BYTES = 20 << 10;

  private static final double USER_SHARE = 0.75;

  private final long capacity;
  private final Map<String, Long> bytesByUser = new HashMap<>();
  private long usedBytes;

  /** The charges that have taken spare memory, and not yet ended. */
  private final Set<Charge> spareHolders = new HashSet<>();

  SessionMemory(long capacity) {
    this.capacity = capacity;
  }

  public Charge charge(String user) {
    return new Charge(user);
  }

  /**
   * What one message or statement of this size is charged. A huge one counts for less, so that it
   * can run: whatever builds so much at once is checked against the real heap.
   */
  public long weigh(long bytes) {
    return Math.min(bytes, capacity / 8);
  }

  /** What one part of one connection holds. Shrinking it to zero ends it. */
  public final class Charge {
    private final String user;
    private long counted;

    private Charge(String user) {
      this.user = user;
    }

    /** For what the session cannot do without. */
    public void require(long bytes) {
      synchronized (SessionMemory.this) {
        if (!tryResize(bytes, capacity - usedBytes + counted)) {
          throw new SqlException(
              SqlState.OUT_OF_MEMORY,
              "out of memory: sessions hold all that this coordinator has for their statements,"
                  + " cursors and savepoints; close some, or try again later");
        }
      }
    }

    /**
     * For what only saves time. Such charges stay within half of the account, and the more of them
     * there are, the less of the rest each takes: a third, a quarter, a fifth. With a fixed part, a
     * few dozen idle holders would leave a latecomer nothing.
     */
    public boolean trySpare(long bytes) {
      synchronized (SessionMemory.this) {
        spareHolders.remove(this);
        boolean fits =
            tryResize(bytes, (capacity / 2 - usedBytes + counted) / (3 + spareHolders.size()));
        if (counted > 0) {
          spareHolders.add(this);
        }
        return fits;
      }
    }

    /** Gives back what it holds beyond so much. */
    public void shrinkTo(long bytes) {
      synchronized (SessionMemory.this) {
        tryResize(bytes, 0);
      }
    }

    private boolean tryResize(long bytes, long most) {
      long wanted = Math.max(0, bytes - FREE_BYTES);
      long more = wanted - counted;
      if (more > 0
          && (wanted > most || bytesByUser.getOrDefault(user, 0L) + more > capacity * USER_SHARE)) {
        return false;
      }
      if (more != 0) {
        bytesByUser.merge(user, more, (held, added) -> held + added == 0 ? null : held + added);
        usedBytes += more;
        counted = wanted;
      }
      if (counted == 0) {
        spareHolders.remove(this);
      }
      return true;
    }
  }
}
