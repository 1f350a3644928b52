package dev.lanternfish.core;

import com.google.common.base.Throwables;
import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** How full the heap really is. It goes by the old generation, where all that lasts ends up. */
public final class Heap {
  private static final long MAX_BYTES = Runtime.getRuntime().maxMemory();
  private static final MemoryPoolMXBean OLD =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
          .findFirst()
          .orElseThrow();

  /** Above this share, only a collection can tell garbage from what is in use. */
  private static final double DOUBTFUL_SHARE = 0.8;

  /** The rest is kept for all that cannot be refused. The gap keeps collections far apart. */
  private static final double STATEMENTS_SHARE = 0.7;

  private static final double EXHAUSTED_SHARE = 0.95;

  /** The collector gives an array of half a region or more whole regions of its own. */
  private static final long REGION_BYTES =
      Long.parseLong(
          ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
              .getVMOption("G1HeapRegionSize")
              .getValue());

  /** A row of this size is wide: whoever copies it makes room first. */
  public static final long WIDE_BYTES = 1 << 20;

  /** What all open {@link Room}s were made for. */
  private static final AtomicLong EXPECTED = new AtomicLong();

  /** What all open claims hold together. */
  private static final AtomicLong CLAIMED = new AtomicLong();

  private static volatile boolean spoiled;

  /**
   * Counts something that grows with another system's input, outside any operator. All claims
   * together get a third of the heap, and less if that is not free. For one thread.
   */
  public static final class Claim implements AutoCloseable {
    private static final long STEP_BYTES = 1 << 20;

    private long used;
    private long claimed;

    /** Fails with 53200 unless there is room. The first megabyte is never refused. */
    public void add(long bytes) {
      used += bytes;
      long more = used - claimed;
      if (more > STEP_BYTES) {
        claimed = used;
        long all = CLAIMED.addAndGet(more);
        if (all > MAX_BYTES / 3) {
          throw shortage(null);
        }
        require(more, all - more);
      }
    }

    @Override
    public void close() {
      CLAIMED.addAndGet(-claimed);
      used = 0;
      claimed = 0;
    }
  }

  /** Room for arrays that are about to be allocated. Close it once they are. */
  public static final class Room implements AutoCloseable {
    private static final Room NONE = new Room(0);

    private final long bytes;

    private Room(long bytes) {
      this.bytes = bytes;
    }

    @Override
    public void close() {
      if (bytes > 0) {
        EXPECTED.addAndGet(-bytes);
      }
    }
  }

  private Heap() {}

  /** What an array of this size takes. */
  public static long footprint(long bytes) {
    return REGION_BYTES == 0 || bytes < REGION_BYTES / 2
        ? bytes
        : (bytes / REGION_BYTES + 1) * REGION_BYTES;
  }

  /**
   * What to set aside for copies of a row, which is nothing unless it is wide. It is capped, since
   * whatever builds a very large value looks at the heap by itself.
   */
  public static long ofCopies(int copies, long bytes) {
    return bytes < WIDE_BYTES ? 0 : Math.min(copies * footprint(bytes), MAX_BYTES / 16);
  }

  /**
   * Fails with 53200 unless so many copies of something wide fit, beside those that other threads
   * are making.
   */
  public static Room roomFor(int copies, long bytes) {
    if (bytes < WIDE_BYTES) {
      return Room.NONE;
    }
    var room = new Room(ofCopies(copies, bytes));
    long all = EXPECTED.addAndGet(room.bytes);
    try {
      require(all, Long.MAX_VALUE);
      return room;
    } catch (SqlException e) {
      room.close();
      throw e;
    }
  }

  /** Notes if a class could not be initialized for lack of memory. The JVM never tries again. */
  public static void noteFailure(Throwable failure) {
    for (Throwable cause : Throwables.getCausalChain(failure)) {
      // Only this text is kept of the first failure.
      if (cause instanceof ExceptionInInitializerError
          && String.valueOf(cause.getMessage()).contains(OutOfMemoryError.class.getName())) {
        spoiled = true;
      }
    }
  }

  /** Whether {@link #noteFailure} has met such a class. */
  public static boolean hasSpoiledAClass() {
    return spoiled;
  }

  /**
   * Fails with 53200 unless there is room for this much more.
   *
   * @param recent what the caller has taken already, which may all be young and still in use
   */
  public static void require(long bytes, long recent) {
    if (!fits(bytes + Math.min(recent, young()), DOUBTFUL_SHARE)
        && (bytes > MAX_BYTES * STATEMENTS_SHARE || !fitsOnceCollected(bytes))) {
      throw shortage(null);
    }
  }

  private static synchronized boolean fitsOnceCollected(long bytes) {
    if (!fits(bytes + young(), STATEMENTS_SHARE)) {
      System.gc();
    }
    return fits(bytes, STATEMENTS_SHARE);
  }

  private static long young() {
    Runtime runtime = Runtime.getRuntime();
    return runtime.totalMemory() - runtime.freeMemory() - OLD.getUsage().getUsed();
  }

  private static boolean fits(long bytes, double share) {
    return OLD.getUsage().getUsed() + bytes <= MAX_BYTES * share;
  }

  /** Whether it is all but full, and the last collection did not help. */
  public static boolean isExhausted() {
    return !fits(0, EXHAUSTED_SHARE)
        && OLD.getCollectionUsage().getUsed() > MAX_BYTES * EXHAUSTED_SHARE;
  }

  static SqlException shortage(@Nullable Throwable cause) {
    return new SqlException(
        SqlState.OUT_OF_MEMORY,
        "out of memory: this statement or its values need more than the node has free",
        cause);
  }
}
