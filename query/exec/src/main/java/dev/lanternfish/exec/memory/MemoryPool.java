package dev.lanternfish.exec.memory;

import static java.util.stream.Collectors.summarizingLong;

import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The bytes that a node's operators may hold.
 *
 * <p>A task is admitted with the minimum that all its operators need to make progress. Anything
 * more is granted only if it is free now, and an operator that is refused spills or pushes back.
 * Each {@link Reserve} lies beyond those limits. Only a parked scan ever waits for memory, and
 * {@link TaskMemory#tryReclaim} bounds that wait.
 */
public final class MemoryPool {
  /** Growth stops here, which leaves room to admit tasks. */
  private static final double GROWTH_SHARE = 0.8;

  private static final double STATEMENT_SHARE = 0.6;

  /** Tasks that wait on models may hold no more, so a stalled gateway leaves plain SQL its room. */
  private static final double CALLING_SHARE = 0.6;

  /** Their growth stops here, so that one job cannot keep out the analysts' calls. */
  private static final double CALLING_GROWTH_SHARE = 0.4;

  /** One user's cursors are admitted up to this part of a limit, and grow like one statement. */
  private static final double CURSORS_PART = 0.75;

  /** The pool is half the heap, which can bear this much of it. */
  private static final double OVERDRAWN_SHARE = 1.25;

  /** Past this, any statement that holds a culprit's share on deferred minimums must go. */
  private static final double CRITICAL_SHARE = 1.45;

  private static final double CULPRIT_SHARE = 0.15;

  /** Statements get past their own user's idle ones only this far, which leaves room for others. */
  private static final double OWN_IDLE_SHARE = 1.15;

  /** However much other users hold, one may have this much, and the limits give way by as much. */
  private static final double USER_SHARE = 0.1;

  /**
   * Each operator takes one row however wide, so the scans stop once such rows hold this much.
   * Statements that call models count apart, so that a stalled gateway stops no plain SQL.
   */
  private static final double WIDE_ROWS_SHARE = 0.3;

  // A user's statements are a crowd once they are so many, and hold this much.
  private static final int CROWD_STATEMENTS = 8;
  private static final double CROWD_SHARE = 0.3;

  private static final Duration LATELY = Duration.ofSeconds(5);

  record Holder(String statement, String user, boolean calling, Reserve reserve) {}

  private record Cursors(String user, boolean calling) {}

  private final long capacity;
  private final Map<String, Long> bytesByStatement = new HashMap<>();
  private final Map<String, Long> unreservedBytesByUser = new HashMap<>();
  private final Map<Cursors, Long> bytesByCursors = new HashMap<>();

  /** Those that hold any bytes. */
  private final Set<TaskMemory> accounts = new HashSet<>();

  private final SpillSpace disk = new SpillSpace();
  private long usedBytes;
  private long callingBytes;
  private final long[] bytesByReserve = new long[Reserve.values().length];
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
  public TaskMemory account(String statement, String user, boolean calling, Reserve reserve) {
    return account(new Holder(statement, user, calling, reserve));
  }

  public TaskMemory account(String statement, boolean calling) {
    return account(statement, "", calling, Reserve.NONE);
  }

  TaskMemory account(Holder holder) {
    return new TaskMemory(this, holder);
  }

  public DiskBuffer newDiskBuffer(Path directory) {
    return new DiskBuffer(disk, directory);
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
  synchronized boolean hasRoomToSpare(Holder holder, long bytes) {
    return fitsReserve(holder.reserve, bytes)
        || (usedBytes + bytes <= capacity * GROWTH_SHARE
            && usedBytes(holder.statement) + bytes <= capacity * STATEMENT_SHARE
            && (holder.reserve != Reserve.CURSOR
                || cursorBytes(holder.user) + bytes <= capacity * STATEMENT_SHARE)
            && (!holder.calling || callingBytes + bytes <= capacity * CALLING_GROWTH_SHARE));
  }

  private long cursorBytes(String user) {
    return cursorBytes(user, true) + cursorBytes(user, false);
  }

  private long cursorBytes(String user, boolean calling) {
    return bytesByCursors.getOrDefault(new Cursors(user, calling), 0L);
  }

  /** A user's only cursor is limited like any statement. */
  private boolean fitsCursors(Holder holder, long bytes) {
    long held = cursorBytes(holder.user);
    double most = capacity * CURSORS_PART;
    return held <= usedBytes(holder.statement)
        || (held + bytes <= most
            && (!holder.calling || cursorBytes(holder.user, true) + bytes <= most * CALLING_SHARE));
  }

  private boolean fitsReserve(Reserve reserve, long bytes) {
    return reserve.share > 0
        && bytesByReserve[reserve.ordinal()] + bytes <= capacity * reserve.share;
  }

  private boolean fits(Holder holder, long bytes) {
    return fitsReserve(holder.reserve, bytes)
        || (usedBytes + bytes <= capacity
            && (holder.reserve != Reserve.CURSOR || fitsCursors(holder, bytes))
            && (!holder.calling || callingBytes + bytes <= capacity * CALLING_SHARE));
  }

  /**
   * A statement that has the node, or its reserve, to itself has nothing to wait for. It is
   * admitted up to a statement's share, however much the others hold.
   */
  synchronized boolean tryAdmit(TaskMemory task, long bytes) {
    Holder holder = task.holder();
    long own = usedBytes(holder.statement);
    if (own == 0 && wouldCrowdOutOthers(holder)) {
      return false;
    }
    // A job adds pieces for as long as it is let, so only its first is spared the limits.
    boolean alone =
        holder.reserve == Reserve.JOB
            ? bytesByReserve[Reserve.JOB.ordinal()] == 0
            : usedBytes <= own
                || (holder.reserve.share > 0 && bytesByReserve[holder.reserve.ordinal()] <= own);
    boolean modest = own == 0 || own + bytes <= capacity * STATEMENT_SHARE;
    return (alone && modest)
        || fits(holder, bytes)
        || fitsUsersShare(holder, bytes)
        || (modest && wouldWaitForIdle(task, own, bytes))
        || refuse();
  }

  /**
   * Whether its user already runs a crowd of statements like it, beside other users. More would
   * only wait for the cores with memory that the others need. Those that are idle or call models do
   * not count, since they wait for something else.
   */
  private boolean wouldCrowdOutOthers(Holder holder) {
    if (holder.calling || holder.reserve == Reserve.JOB || usedBytes < capacity * CROWD_SHARE) {
      return false;
    }
    Set<String> crowd = new HashSet<>();
    long crowdBytes = 0;
    boolean hasOtherUsers = false;
    for (TaskMemory task : accounts) {
      Holder its = task.holder();
      if (!its.user.equals(holder.user)) {
        hasOtherUsers = true;
      } else if (its.reserve == holder.reserve && !its.calling && !task.isIdle()) {
        crowd.add(its.statement);
        crowdBytes += task.bytes();
      }
    }
    return hasOtherUsers
        && crowd.size() >= CROWD_STATEMENTS
        && crowdBytes >= capacity * CROWD_SHARE;
  }

  /**
   * Whether a query of a user who holds little may pass those of users who have filled the pool.
   */
  private boolean fitsUsersShare(Holder holder, long bytes) {
    long own = unreservedBytesByUser.getOrDefault(holder.user, 0L);
    long unreserved =
        bytesByReserve[Reserve.NONE.ordinal()] + bytesByReserve[Reserve.CURSOR.ordinal()];
    return holder.reserve == Reserve.NONE
        && (own == 0 || own + bytes <= capacity * USER_SHARE)
        && usedBytes + bytes <= capacity * OVERDRAWN_SHARE
        && unreserved <= capacity * (1 + USER_SHARE)
        && (!holder.calling || callingBytes <= capacity * (CALLING_SHARE + USER_SHARE));
  }

  /**
   * Whether only idle statements, which may never end, keep a task from its reserve or from having
   * the node to itself but for jobs. A user's own count as idle only for a statement that is
   * unlikely to become one more of them.
   */
  private boolean wouldWaitForIdle(TaskMemory task, long own, long bytes) {
    Holder holder = task.holder();
    if (holder.reserve == Reserve.JOB || usedBytes > capacity * OVERDRAWN_SHARE) {
      return false;
    }
    boolean pastOwn = task.returnsFewRows() && usedBytes <= capacity * OWN_IDLE_SHARE;
    long idle = 0;
    long busyInReserve = bytesByReserve[holder.reserve.ordinal()];
    for (TaskMemory other : accounts) {
      Holder its = other.holder();
      if (other.isIdle()
          && its.reserve != Reserve.JOB
          && (pastOwn || !its.user.equals(holder.user))) {
        idle += other.bytes();
        busyInReserve -= its.reserve == holder.reserve ? other.bytes() : 0;
      }
    }
    return idle > 0
        && (usedBytes - idle - bytesByReserve[Reserve.JOB.ordinal()] <= own
            || (holder.reserve.share > 0
                && (busyInReserve <= own
                    || busyInReserve + bytes <= capacity * holder.reserve.share)));
  }

  synchronized boolean mayReclaim(Holder holder, long bytes) {
    return (fits(holder, bytes) && usedBytes(holder.statement) + bytes <= capacity * GROWTH_SHARE)
        || refuse();
  }

  /** The statement that holds the most goes on, since it may free them only at its end. */
  synchronized boolean hasManyWideRowsBeside(Holder holder) {
    Map<String, Long> byStatement = new HashMap<>();
    for (TaskMemory task : accounts) {
      if (task.wideBytes() > 0 && task.holder().calling == holder.calling && !task.isIdle()) {
        byStatement.merge(task.holder().statement, task.wideBytes(), Long::sum);
      }
    }
    long own = byStatement.getOrDefault(holder.statement, 0L);
    LongSummaryStatistics all =
        byStatement.values().stream().collect(summarizingLong(each -> each));
    return all.getSum() > capacity * WIDE_ROWS_SHARE && own < all.getMax() && !refuse();
  }

  private boolean refuse() {
    refusedNanos = System.nanoTime();
    return false;
  }

  synchronized boolean isOverdrawnBy(Holder holder) {
    long own = usedBytes(holder.statement);
    return own > capacity * OVERDRAWN_SHARE
        || (usedBytes > capacity * CRITICAL_SHARE && own > capacity * CULPRIT_SHARE);
  }

  synchronized boolean hasRefusedLately() {
    return System.nanoTime() - refusedNanos < LATELY.toNanos();
  }

  synchronized boolean tryOverdraw(Reservation reservation) {
    if (overdraft != null && overdraft != reservation && !overdraft.isClosed()) {
      return refuse();
    }
    overdraft = reservation;
    return true;
  }

  synchronized void add(TaskMemory task, long bytes) {
    if (bytes == 0) {
      return;
    }
    if (task.bytes() == 0) {
      accounts.remove(task);
    } else {
      accounts.add(task);
    }
    Holder holder = task.holder();
    usedBytes += bytes;
    callingBytes += holder.calling ? bytes : 0;
    bytesByReserve[holder.reserve.ordinal()] += bytes;
    count(bytesByStatement, holder.statement, bytes);
    if (holder.reserve.share == 0) {
      count(unreservedBytesByUser, holder.user, bytes);
    }
    if (holder.reserve == Reserve.CURSOR) {
      count(bytesByCursors, new Cursors(holder.user, holder.calling), bytes);
    }
  }

  private static <K> void count(Map<K, Long> counts, K key, long bytes) {
    counts.merge(key, bytes, (held, more) -> held + more == 0 ? null : held + more);
  }
}
