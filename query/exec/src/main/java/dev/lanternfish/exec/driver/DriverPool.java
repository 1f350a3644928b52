package dev.lanternfish.exec.driver;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The threads that run all of a node's drivers. The next time slice goes to the statement that has
 * had the least time, however many drivers each has, so a small query overtakes a large one.
 */
public final class DriverPool implements AutoCloseable {
  private static final long SLICE_NANOS = Duration.ofMillis(10).toNanos();

  /** How far ahead of the running statements a new or woken one starts. */
  private static final long HEAD_START_NANOS = Duration.ofMillis(100).toNanos();

  /** A turn this long is held up, most likely by the store. */
  private static final long STUCK_NANOS = Duration.ofMillis(500).toNanos();

  private static final int MAX_EXTRA_THREADS = 512;

  private final class Share {
    final long order = sharesMade++;
    final ArrayDeque<Ticket> runnable = new ArrayDeque<>();
    long usedNanos;
    int drivers;
  }

  /** A driver's place in the pool. Running it wakes the driver. */
  private final class Ticket implements Runnable {
    final Driver driver;
    final Share share;
    boolean asleep = true;
    boolean wokenEarly;

    Ticket(Driver driver, Share share) {
      this.driver = driver;
      this.share = share;
    }

    @Override
    public void run() {
      wake(this);
    }
  }

  private final Map<String, Share> shares = new HashMap<>();
  private final TreeSet<Share> waiting =
      new TreeSet<>(
          Comparator.<Share>comparingLong(share -> share.usedNanos)
              .thenComparingLong(share -> share.order));
  private final Thread.Builder builder = Thread.ofPlatform().name("driver-", 0).daemon();
  private final Map<Ticket, Long> turnStartNanos = new HashMap<>();
  private final int threadCount;
  private int threads;
  private int stuckThreads;
  private long sharesMade;
  private long clockNanos;
  private boolean closed;

  public DriverPool(int threadCount) {
    this.threadCount = threadCount;
    replaceStuckThreads();
  }

  /**
   * Keeps enough threads free while some are stuck, so that scans that wait for the store stop no
   * driver that does not. Call it a few times a second.
   */
  public synchronized void replaceStuckThreads() {
    long now = System.nanoTime();
    long stuck =
        turnStartNanos.values().stream().filter(start -> now - start > STUCK_NANOS).count();
    stuckThreads = (int) Math.min(stuck, MAX_EXTRA_THREADS);
    for (; threads < threadCount + stuckThreads && !closed; threads++) {
      builder.start(this::work);
    }
  }

  /** Starts a driver, and returns what wakes it. */
  synchronized Runnable start(Driver driver) {
    Share share = shares.computeIfAbsent(driver.statement(), _ -> new Share());
    share.drivers++;
    Ticket ticket = new Ticket(driver, share);
    wake(ticket);
    return ticket;
  }

  private synchronized void wake(Ticket ticket) {
    if (!ticket.asleep) {
      ticket.wokenEarly = true;
      return;
    }
    ticket.asleep = false;
    enqueue(ticket);
    notify();
  }

  private void enqueue(Ticket ticket) {
    Share share = ticket.share;
    if (share.runnable.isEmpty()) {
      share.usedNanos = Math.max(share.usedNanos, clockNanos - HEAD_START_NANOS);
      waiting.add(share);
    }
    share.runnable.add(ticket);
  }

  private void work() {
    try {
      for (Ticket ticket = take(); ticket != null; ticket = take()) {
        long start = System.nanoTime();
        Driver.Turn turn = ticket.driver.run(start + SLICE_NANOS, ticket);
        giveBack(ticket, turn, System.nanoTime() - start);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized @Nullable Ticket take() throws InterruptedException {
    if (threads > threadCount + stuckThreads) {
      threads--;
      notify();
      return null;
    }
    while (waiting.isEmpty()) {
      if (closed) {
        return null;
      }
      wait();
    }
    Share share = waiting.removeFirst();
    clockNanos = Math.max(clockNanos, share.usedNanos);
    Ticket ticket = share.runnable.remove();
    ticket.wokenEarly = false;
    turnStartNanos.put(ticket, System.nanoTime());
    if (!share.runnable.isEmpty()) {
      waiting.add(share);
    }
    return ticket;
  }

  private synchronized void giveBack(Ticket ticket, Driver.Turn turn, long nanos) {
    Share share = ticket.share;
    turnStartNanos.remove(ticket);
    boolean wasWaiting = waiting.remove(share);
    share.usedNanos += nanos;
    if (wasWaiting) {
      waiting.add(share);
    }
    if (turn == Driver.Turn.FINISHED) {
      if (--share.drivers == 0) {
        shares.remove(ticket.driver.statement());
      }
    } else if (turn == Driver.Turn.RUNNABLE || ticket.wokenEarly) {
      enqueue(ticket);
    } else {
      ticket.asleep = true;
    }
  }

  /** The threads end once no driver is runnable. */
  @Override
  public synchronized void close() {
    closed = true;
    notifyAll();
  }
}
