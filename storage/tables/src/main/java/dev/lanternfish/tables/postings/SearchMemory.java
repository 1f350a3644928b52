package dev.lanternfish.tables.postings;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lanternfish.core.CancellationCheck;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Bounds what a node's searches hold of their indexes, beyond the cache. A step reserves bytes
 * before it fetches them. If they are not free, it drops all that it has, waits for its turn, and
 * starts again with more. So no step waits while it holds any. Thread-safe.
 */
final class SearchMemory {
  /** A step of so little passes those that wait, and may overdraw by a part of the capacity. */
  private static final long SMALL_BYTES = 256 << 10;

  private static final int OVERDRAWN_PART = 4;
  private static final Duration BETWEEN_CHECKS = Duration.ofMillis(100);

  private static final class Refused extends RuntimeException {
    final long wanted;

    Refused(long wanted) {
      super(null, null, false, false);
      this.wanted = wanted;
    }
  }

  /** What one step holds. For one thread. */
  final class Room {
    private final CountDownLatch granted = new CountDownLatch(1);
    private final long wantedAtFirst;
    private long reserved;
    private long kept;

    private Room(long wantedAtFirst) {
      this.wantedAtFirst = wantedAtFirst;
    }

    /** Makes room for bytes that are dropped before the next such call. */
    void use(long bytes) {
      // A step that needs more than there is runs alone.
      long wanted = Math.min(kept + bytes, capacity);
      if (wanted > reserved && !tryGrow(this, wanted)) {
        throw new Refused(wanted);
      }
    }

    /** Makes room for bytes that stay until the step ends. */
    void keep(long bytes) {
      use(bytes);
      kept += bytes;
    }
  }

  private final long capacity;
  private final Queue<Room> waiting = new ArrayDeque<>();
  private long used;

  SearchMemory(long capacity) {
    this.capacity = capacity;
  }

  /** The step may be run again, so it must have no effect before it has reserved all it needs. */
  <T> T run(Function<Room, T> step) {
    for (long wanted = 0; ; ) {
      var room = new Room(wanted);
      try {
        if (wanted > 0) {
          await(room);
        }
        return step.apply(room);
      } catch (Refused refused) {
        wanted = Math.min(2 * refused.wanted, capacity);
      } finally {
        release(room);
      }
    }
  }

  /** The same for a step that has no result. */
  void accept(Consumer<Room> step) {
    var _ =
        run(
            room -> {
              step.accept(room);
              return true;
            });
  }

  private void await(Room room) {
    synchronized (this) {
      waiting.add(room);
      grantInTurn();
    }
    while (!Uninterruptibles.awaitUninterruptibly(room.granted, BETWEEN_CHECKS)) {
      CancellationCheck.spend(0);
    }
  }

  private synchronized boolean tryGrow(Room room, long wanted) {
    long after = used + wanted - room.reserved;
    boolean fits =
        wanted <= SMALL_BYTES
            ? after <= capacity + capacity / OVERDRAWN_PART
            : after <= capacity && waiting.isEmpty();
    if (fits) {
      used = after;
      room.reserved = wanted;
    }
    return fits;
  }

  private synchronized void release(Room room) {
    waiting.remove(room);
    used -= room.reserved;
    grantInTurn();
  }

  /** The small steps that come and go meanwhile must not keep out one that wants all. */
  private void grantInTurn() {
    while (waiting.peek() instanceof Room next
        && used + next.wantedAtFirst <= capacity + capacity / OVERDRAWN_PART / 2) {
      waiting.remove();
      used += next.wantedAtFirst;
      next.reserved = next.wantedAtFirst;
      next.granted.countDown();
    }
  }
}
