package dev.lanternfish.exec.memory;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** One task's part of a {@link MemoryPool}. Any thread may use it. */
public final class TaskMemory implements AutoCloseable {
  private final MemoryPool pool;
  private final MemoryPool.Holder holder;
  // Guarded by the pool.
  private long bytes;
  private long wideBytes;
  private boolean closed;
  private volatile boolean deferred;
  private BooleanSupplier idle = () -> false;
  private boolean fewRows;

  TaskMemory(MemoryPool pool, MemoryPool.Holder holder) {
    this.pool = pool;
    this.holder = holder;
  }

  /** Sets aside the sum of the minimums that this task's reservations will be given. */
  public boolean tryAdmit(long minimumBytes) {
    synchronized (pool) {
      if (closed || !pool.tryAdmit(this, minimumBytes)) {
        return false;
      }
      add(minimumBytes);
      return true;
    }
  }

  /** Gives another task of the statement its part of what this account was admitted with. */
  public void handOver(TaskMemory task, long minimumBytes) {
    synchronized (pool) {
      add(-minimumBytes);
      task.add(minimumBytes);
    }
  }

  /**
   * Says how its statement stands with its client. Call it before admission.
   *
   * @param idle whether the client has stopped taking rows; it must not block or lock
   * @param fewRows whether the result is so small that the buffers on its way will take it all
   */
  public void watchClient(BooleanSupplier idle, boolean fewRows) {
    this.idle = idle;
    this.fewRows = fewRows;
  }

  boolean isIdle() {
    return idle.getAsBoolean();
  }

  boolean returnsFewRows() {
    return fewRows;
  }

  MemoryPool.Holder holder() {
    return holder;
  }

  /**
   * Stands in for admission where the minimums are too many to set aside. Each is still granted,
   * but counts only as far as it is used, and {@link #checkOverdraft} bounds their sum.
   */
  public void deferMinimums() {
    deferred = true;
  }

  public boolean defersMinimums() {
    return deferred;
  }

  /** Fails with 53200 if the statement really uses more of its deferred minimums than fit. */
  public void checkOverdraft() {
    if (deferred && pool.isOverdrawnBy(holder)) {
      throw new SqlException(
          SqlState.OUT_OF_MEMORY,
          "out of memory: this statement has more scans, joins and sorts under way at once than this node has room for");
    }
  }

  /** An account for work that this task starts and ends, whose minimums it was admitted with. */
  public TaskMemory forSubtask(long minimumBytes) {
    TaskMemory subtask = pool.account(holder);
    subtask.watchClient(idle, fewRows);
    subtask.add(minimumBytes);
    return subtask;
  }

  /** A reservation with no guaranteed minimum. */
  public Reservation reserve() {
    return reserve(0);
  }

  /** A reservation that takes over part of what admission set aside, and frees it on closing. */
  public Reservation reserve(long minimumBytes) {
    return new Reservation(this, minimumBytes, deferred ? 0 : minimumBytes);
  }

  /** Whether a statement was lately turned away for want of memory. */
  public boolean isWantedByOthers() {
    return pool.hasRefusedLately();
  }

  /**
   * Takes back a minimum that an idle operator gave up. One such reservation at a time may overdraw
   * the pool, so each gets its turn even if idle statements hold all the rest.
   */
  public Optional<Reservation> tryReclaim(long minimumBytes) {
    synchronized (pool) {
      if (!pool.mayReclaim(holder, minimumBytes)) {
        return tryReclaimAlone(minimumBytes);
      }
      add(minimumBytes);
      return Optional.of(new Reservation(this, minimumBytes, minimumBytes));
    }
  }

  /** The same, but only as the one reservation that may overdraw. */
  public Optional<Reservation> tryReclaimAlone(long minimumBytes) {
    synchronized (pool) {
      Reservation reservation = new Reservation(this, minimumBytes, minimumBytes);
      if (!pool.tryOverdraw(reservation)) {
        return Optional.empty();
      }
      add(minimumBytes);
      return Optional.of(reservation);
    }
  }

  /** Whether it should read no more wide rows until other statements have passed theirs on. */
  public boolean yieldsToWideRows() {
    return pool.hasManyWideRowsBeside(holder);
  }

  long wideBytes() {
    return wideBytes;
  }

  void addWide(long more) {
    synchronized (pool) {
      wideBytes += more;
    }
  }

  public boolean hasRoomToSpare(long more) {
    return pool.hasRoomToSpare(holder, more);
  }

  public long poolBytes() {
    return pool.capacity();
  }

  public long bytes() {
    synchronized (pool) {
      return bytes;
    }
  }

  /** Counts bytes that go to the node's disk, which has so many free, or fails with 53100. */
  public void spill(long more, long freeBytes) {
    pool.disk().take(holder.statement(), more, freeBytes);
  }

  /** The caller closes it. */
  public DiskBuffer newDiskBuffer(Path directory) {
    return pool.newDiskBuffer(directory);
  }

  public void unspill(long fewer) {
    pool.disk().giveBack(holder.statement(), fewer);
  }

  boolean tryOverdraw(Reservation reservation) {
    return pool.tryOverdraw(reservation);
  }

  boolean tryGrow(long more) {
    synchronized (pool) {
      if (!hasRoomToSpare(more)) {
        return false;
      }
      add(more);
      return true;
    }
  }

  void add(long more) {
    synchronized (pool) {
      if (!closed) {
        bytes += more;
        pool.add(this, more);
      }
    }
  }

  @Override
  public void close() {
    synchronized (pool) {
      add(-bytes);
      closed = true;
    }
  }
}
