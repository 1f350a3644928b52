package dev.lanternfish.gateway.http;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Has a busy loop's replies parsed and checked on other threads, a page of them at a time. A loop
 * that keeps up finds only a few replies in each turn, and reads those itself, since waking a
 * thread would cost more. It lives on the loop.
 */
final class ReplyReaders {
  /** The replies of a turn that the loop reads itself. */
  private static final int OWN_BYTES = 16 << 10;

  private static final int PAGE_BYTES = 32 << 10;

  /** With more at the other threads, the loop reads for itself again, and so receives less. */
  private static final long MOST_AWAY_BYTES = 8 << 20;

  /** The same, since a pack's reading holds its texts too. */
  private static final int MOST_AWAY_REPLIES = 512;

  private static final int CORES_PER_THREAD = 3;
  private static final int MOST_THREADS = 4;

  /** Null on a machine that has no core to spare. */
  static final @Nullable Executor SHARED = startThreads();

  private record Reading(Runnable work, Runnable done) {}

  private final EventLoop loop;
  private final @Nullable Executor threads;
  private final Runnable turnEnded = this::turnEnded;
  private List<Reading> page = new ArrayList<>();
  private long pageBytes;
  private long turnBytes;
  private long awayBytes;
  private int awayReplies;

  ReplyReaders(EventLoop loop, @Nullable Executor threads) {
    this.loop = loop;
    this.threads = threads;
  }

  private static @Nullable Executor startThreads() {
    int count =
        Math.min(MOST_THREADS, Runtime.getRuntime().availableProcessors() / CORES_PER_THREAD);
    if (count == 0) {
      return null;
    }
    var threads =
        new ThreadPoolExecutor(
            count,
            count,
            10,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            new ThreadFactoryBuilder().setNameFormat("replies-%d").setDaemon(true).build());
    threads.allowCoreThreadTimeOut(true);
    return threads;
  }

  /** Notes that a reply has come, and says whether to {@link #add} it. */
  boolean wants(int bytes) {
    if (threads == null) {
      return false;
    }
    if (turnBytes == 0) {
      onLoop(turnEnded);
    }
    turnBytes += bytes + 1;
    return turnBytes > OWN_BYTES && awayBytes < MOST_AWAY_BYTES && awayReplies < MOST_AWAY_REPLIES;
  }

  /**
   * @param work runs on another thread. If it fails, the rest of its page is skipped.
   * @param done then runs on the loop, in any case
   */
  void add(int bytes, Runnable work, Runnable done) {
    page.add(new Reading(work, done));
    pageBytes += bytes;
    awayBytes += bytes;
    awayReplies++;
    if (pageBytes >= PAGE_BYTES) {
      send();
    }
  }

  private void turnEnded() {
    turnBytes = 0;
    if (!page.isEmpty()) {
      send();
    }
  }

  private void send() {
    List<Reading> readings = page;
    long bytes = pageBytes;
    page = new ArrayList<>();
    pageBytes = 0;
    requireNonNull(threads)
        .execute(
            () -> {
              try {
                readings.forEach(reading -> reading.work().run());
              } catch (RuntimeException | StackOverflowError | OutOfMemoryError _) {
                // The loop does what is left undone, and meets the failure where it can be handled.
              } finally {
                onLoop(() -> returned(readings, bytes));
              }
            });
  }

  /** Each is a task of its own, so that one that throws loses no other. */
  private void returned(List<Reading> readings, long bytes) {
    awayBytes -= bytes;
    awayReplies -= readings.size();
    readings.forEach(reading -> onLoop(reading.done()));
  }

  private void onLoop(Runnable task) {
    try {
      loop.execute(task);
    } catch (RejectedExecutionException _) {
      // The node is stopping.
    }
  }
}
