package dev.lanternfish.scheduler.task;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.lanternfish.scheduler.protocol.TaskMethods.NextSplit;
import dev.lanternfish.store.Requests;
import dev.lanternfish.tables.spi.Split;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Asks for a task's splits before its drivers need them, while they are quickly read and the
 * coordinator has plenty. Small files are asked for many at once, so that they are fetched side by
 * side.
 */
final class SplitsAhead implements Supplier<CompletableFuture<NextSplit>> {
  /** Beside a split that takes longer, a round trip is nothing, and another worker may be idle. */
  private static final long QUICK_NANOS = 50_000_000;

  private final Supplier<CompletableFuture<NextSplit>> ask;
  private final Predicate<Split> fetchIfSmall;
  private final int drivers;
  private final LongSupplier nanos;
  private final ArrayDeque<CompletableFuture<NextSplit>> asked = new ArrayDeque<>();
  private volatile int spare;
  private volatile boolean small;
  private long lastNanos;

  /**
   * @param fetchIfSmall starts to fetch a split's file if it is small, and says whether it is
   */
  SplitsAhead(
      Supplier<CompletableFuture<NextSplit>> ask,
      Predicate<Split> fetchIfSmall,
      int drivers,
      LongSupplier nanos) {
    this.ask = ask;
    this.fetchIfSmall = fetchIfSmall;
    this.drivers = drivers;
    this.nanos = nanos;
  }

  /** The splits come in the order in which they were asked for. */
  @Override
  public synchronized CompletableFuture<NextSplit> get() {
    long now = nanos.getAsLong();
    int ahead =
        Math.min(spare, small ? Requests.AT_ONCE : now - lastNanos < QUICK_NANOS ? drivers : 0);
    lastNanos = now;
    while (asked.size() <= ahead) {
      asked.add(ask.get().thenApply(this::note));
    }
    return take();
  }

  private NextSplit note(NextSplit reply) {
    spare = reply.spare();
    small = reply.split() != null && reply.spare() > 0 && fetchIfSmall.test(reply.split());
    return reply;
  }

  /** Requests may overtake each other, so an end counts only once no other is open. */
  private synchronized CompletableFuture<NextSplit> take() {
    CompletableFuture<NextSplit> first = asked.poll();
    return first == null
        ? completedFuture(new NextSplit(null))
        : first.thenCompose(reply -> reply.split() == null ? take() : completedFuture(reply));
  }
}
