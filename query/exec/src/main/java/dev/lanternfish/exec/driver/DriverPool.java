package dev.lanternfish.exec.driver;

import dev.lanternfish.core.statement.FairQueue;
import dev.lanternfish.core.statement.HeadStart;
import dev.lanternfish.core.statement.StatementContext;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The threads that run all of a node's drivers. A {@link FairQueue} gives each time slice to a
 * statement, however many drivers that has.
 */
public final class DriverPool implements AutoCloseable {
  private static final long SLICE_MILLIS = 10;
  private static final long SLICE_NANOS = Duration.ofMillis(SLICE_MILLIS).toNanos();

  /** A longer turn is taken to be waiting for the store, and so to leave its core free. */
  private static final long COMPUTING_NANOS = 3 * SLICE_NANOS;

  /** A turn this long is held up. Its thread is replaced, so the rest of it is not charged. */
  private static final long STUCK_NANOS = Duration.ofMillis(500).toNanos();

  /** A statement's load is an average over about this long. */
  private static final double LOAD_NANOS = 200e6;

  private static final int MAX_EXTRA_THREADS = 512;

  /** One statement's drivers on this node. */
  public final class Share {
    private final String statement;
    private final Set<Ticket> tickets = new HashSet<>();
    private final ArrayDeque<Ticket> runnable = new ArrayDeque<>();
    private final List<Ticket> running = new ArrayList<>();
    private int references;
    private volatile boolean held;
    private long unreadNanos;
    private double meanAwake;
    private long averagedNanos = System.nanoTime();

    private Share(String statement) {
      this.statement = statement;
    }

    /** While it is held, its drivers move no rows, as if their reader had stopped. */
    public void setHeld(boolean hold) {
      synchronized (DriverPool.this) {
        if (held != hold) {
          held = hold;
          tickets.forEach(Ticket::run);
        }
      }
    }

    public ProcessorUse readUse() {
      synchronized (DriverPool.this) {
        average();
        var use = new ProcessorUse(unreadNanos / 1e9, Math.min(1, meanAwake / cores));
        unreadNanos = 0;
        return use;
      }
    }

    /** Undoes one {@link #open}. */
    public void release() {
      synchronized (DriverPool.this) {
        if (--references == 0) {
          shares.remove(statement);
          queue.remove(this);
        }
      }
    }

    private int awake() {
      return runnable.size() + running.size();
    }

    /** Call it before {@link #awake} changes. */
    private void average() {
      long now = System.nanoTime();
      meanAwake += (awake() - meanAwake) * Math.min(1, (now - averagedNanos) / LOAD_NANOS);
      averagedNanos = now;
    }
  }

  /** A driver's place in the pool. Running it wakes the driver. */
  private final class Ticket implements Runnable {
    final Driver driver;
    final Share share;
    boolean asleep = true;
    boolean wokenEarly;
    long turnStartNanos;
    long lastTurnNanos;

    Ticket(Driver driver, Share share) {
      this.driver = driver;
      this.share = share;
    }

    boolean isComputing(long now) {
      return Math.max(lastTurnNanos, now - turnStartNanos) < COMPUTING_NANOS;
    }

    @Override
    public void run() {
      wake(this);
    }
  }

  /**
   * Finds the first statement with a driver to run, and counts the cores that those before it use.
   * There are more threads than cores, and the operating system shares the cores evenly among
   * threads. So a statement waits, even beside a free thread, while earlier ones use all the cores.
   */
  private static final class Search implements Predicate<Share> {
    final long now = System.nanoTime();
    int busyCores;

    @Override
    public boolean test(Share share) {
      if (!share.runnable.isEmpty()) {
        return true;
      }
      for (Ticket ticket : share.running) {
        busyCores += ticket.isComputing(now) ? 1 : 0;
      }
      return false;
    }
  }

  private final Map<String, Share> shares = new HashMap<>();

  /** A statement waits in it while any of its drivers is runnable or running. */
  private final FairQueue<Share> queue = new FairQueue<>(System::nanoTime);

  private final Thread.Builder builder = Thread.ofPlatform().name("driver-", 0).daemon();
  private final int cores;
  private final int threadCount;
  private int threads;
  private int stuckThreads;
  private boolean closed;

  /** With a thread for each core. */
  public DriverPool(int cores) {
    this(cores, cores);
  }

  public DriverPool(int cores, int threadCount) {
    this.cores = cores;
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
        shares.values().stream()
            .flatMap(share -> share.running.stream())
            .filter(ticket -> now - ticket.turnStartNanos > STUCK_NANOS)
            .count();
    stuckThreads = (int) Math.min(stuck, MAX_EXTRA_THREADS);
    for (; threads < threadCount + stuckThreads && !closed; threads++) {
      builder.start(this::work);
    }
  }

  /** A statement's share, which lasts until it is released and its drivers have ended. */
  public synchronized Share open(StatementContext statement) {
    Share share = shares.computeIfAbsent(statement.id(), Share::new);
    share.references++;
    queue.add(share, statement);
    return share;
  }

  /** Starts a driver, and returns what wakes it. */
  synchronized Runnable start(Driver driver) {
    Ticket ticket = new Ticket(driver, open(driver.statement()));
    ticket.share.tickets.add(ticket);
    wake(ticket);
    return ticket;
  }

  private synchronized void wake(Ticket ticket) {
    if (!ticket.asleep) {
      ticket.wokenEarly = true;
      return;
    }
    ticket.asleep = false;
    ticket.share.average();
    ticket.share.runnable.add(ticket);
    queue.setWaiting(ticket.share, true);
    notify();
  }

  private void work() {
    try {
      for (Ticket ticket = take(); ticket != null; ticket = take()) {
        long start = System.nanoTime();
        ticket.driver.setHeld(ticket.share.held);
        Driver.Turn turn = ticket.driver.run(start + SLICE_NANOS, ticket);
        giveBack(ticket, turn, System.nanoTime() - start);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** Null if this thread is to end. */
  private synchronized @Nullable Ticket take() throws InterruptedException {
    while (threads <= threadCount + stuckThreads) {
      Search search = new Search();
      Share share = queue.find(search);
      if (share == null && closed) {
        return null;
      } else if (share == null) {
        wait();
      } else if (search.busyCores >= cores) {
        wait(SLICE_MILLIS);
      } else {
        Ticket ticket = share.runnable.remove();
        ticket.wokenEarly = false;
        ticket.turnStartNanos = search.now;
        share.running.add(ticket);
        return ticket;
      }
    }
    threads--;
    notify();
    return null;
  }

  private synchronized void giveBack(Ticket ticket, Driver.Turn turn, long nanos) {
    Share share = ticket.share;
    share.average();
    share.running.remove(ticket);
    ticket.lastTurnNanos = Math.min(nanos, STUCK_NANOS);
    share.unreadNanos += ticket.lastTurnNanos;
    double seconds = ticket.lastTurnNanos / 1e9;
    queue.charge(share, seconds / cores, seconds / HeadStart.PROCESSOR_SECONDS);
    if (turn == Driver.Turn.FINISHED) {
      share.tickets.remove(ticket);
      share.release();
    } else if (turn == Driver.Turn.RUNNABLE || ticket.wokenEarly) {
      share.runnable.add(ticket);
    } else {
      ticket.asleep = true;
    }
    queue.setWaiting(share, share.awake() > 0);
  }

  /** The threads end once no driver is runnable. */
  @Override
  public synchronized void close() {
    closed = true;
    notifyAll();
  }
}
