package dev.lanternfish.server.cache;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.lanternfish.core.Json;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.core.statement.Requester;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.net.Link;
import dev.lanternfish.server.cache.Frames.Kind;
import dev.lanternfish.store.StoreException;
import dev.lanternfish.tables.io.RangeFetch;
import dev.lanternfish.tables.io.SharedRanges;
import io.airlift.slice.Slice;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives other nodes the bytes that they ask for, from this node's cache or the store. It serves any
 * file and never asks on, so nodes need not agree on who is a file's home.
 */
final class HomeServer {
  private static final Logger LOG = LoggerFactory.getLogger(HomeServer.class);

  /** A reply goes in pieces, so that a small one can pass a large one on the same link. */
  private static final int PIECE_BYTES = 256 << 10;

  private static final int SIGNS_IN_A_PATIENCE = 4;

  /** A request to the store that takes so many times the patience is left to the reader. */
  private static final int PATIENCES_OF_A_FETCH = 2;

  private record Id(Link link, long number) {}

  private final SharedRanges ranges;
  private final Supplier<Duration> storeSilence;
  private final long patienceNanos;
  private final int budgetBytes;

  /** The heap for replies. A slow store cannot take that of the cached ones. */
  private final Semaphore cachedBudget;

  private final Semaphore fetchedBudget;
  private final Map<Id, Serving> open = new ConcurrentHashMap<>();

  /**
   * @param patience how long readers wait for a sign of life
   * @param budgetBytes the heap for cached replies, and as much again for fetched ones
   */
  HomeServer(
      SharedRanges ranges,
      Supplier<Duration> storeSilence,
      ScheduledExecutorService timer,
      Duration patience,
      int budgetBytes) {
    this.ranges = ranges;
    this.storeSilence = storeSilence;
    this.budgetBytes = budgetBytes;
    patienceNanos = patience.toNanos();
    cachedBudget = new Semaphore(budgetBytes, true);
    fetchedBudget = new Semaphore(budgetBytes, true);
    long period = patienceNanos / SIGNS_IN_A_PATIENCE;
    var _ = timer.scheduleWithFixedDelay(this::sendSignsOfLife, period, period, NANOSECONDS);
  }

  void onRead(Link link, long number, byte[] request) {
    var serving = new Serving(new Id(link, number));
    open.put(serving.id, serving);
    Thread.startVirtualThread(() -> serving.run(request));
  }

  void onWithdrawn(Link link, long number) {
    if (open.get(new Id(link, number)) instanceof Serving serving) {
      serving.stopped.complete(true);
    }
  }

  void onClosed(Link link) {
    for (Serving serving : open.values()) {
      if (serving.id.link() == link) {
        serving.stopped.complete(true);
      }
    }
  }

  /**
   * If the store is busy, readers gain nothing by asking it themselves, so they are kept waiting.
   * If it is silent, or this node's disk is slow, the fault may be this node's, and they are not.
   */
  private void sendSignsOfLife() {
    if (!open.isEmpty() && !isStoreSilent()) {
      for (Serving serving : open.values()) {
        if (serving.isWaitingForStore()) {
          Frames.send(serving.id.link(), Kind.BYTES, serving.id.number());
        }
      }
    }
  }

  private boolean isStoreSilent() {
    return storeSilence.get().toNanos() >= patienceNanos;
  }

  /** One request, on a thread of its own. */
  private final class Serving {
    final Id id;
    final CompletableFuture<Boolean> stopped = new CompletableFuture<>();
    private Semaphore budget = cachedBudget;
    private int heapBytes;
    private volatile boolean fetching;
    private volatile long fetchingSinceNanos;

    /** How many of its requests wait for a turn at the store, or for another's fetch. */
    private volatile int yielding;

    Serving(Id id) {
      this.id = id;
    }

    boolean isWaitingForStore() {
      return fetching
          && (yielding > 0
              || System.nanoTime() - fetchingSinceNanos < PATIENCES_OF_A_FETCH * patienceNanos);
    }

    void run(byte[] json) {
      Kind end = Kind.FAILED;
      try {
        Frames.Request request = Json.read(json, Frames.Request.class);
        RangeFetch fetch = ranges.fetch(request.key(), request.wanted());
        if (fetch.isInVain() || (fetch.needsStore() && isStoreSilent())) {
          end = Kind.DECLINED;
        } else if (serve(fetch, request.asker())) {
          end = Kind.BYTES;
        }
      } catch (RuntimeException | OutOfMemoryError | InterruptedException e) {
        // The reader asks the store, and so meets any failure that is not this node's own.
        if (e instanceof StoreException refusal && !refusal.isUnclear()) {
          // One missing file is no reason to avoid the home of many others.
          end = Kind.DECLINED;
        }
        LOG.debug("Did not serve table data to {}", id.link().peer(), e);
      } finally {
        open.remove(id);
        if (end != Kind.BYTES) {
          Frames.send(id.link(), end, id.number());
        }
      }
    }

    private boolean serve(RangeFetch fetch, Frames.@Nullable Asker asker)
        throws InterruptedException {
      fetchingSinceNanos = System.nanoTime();
      fetching = fetch.needsStore();
      budget = fetching ? fetchedBudget : cachedBudget;
      heapBytes = (int) Math.min(fetch.heapBytes(), budgetBytes);
      if (!budget.tryAcquire(heapBytes, PATIENCES_OF_A_FETCH * patienceNanos, NANOSECONDS)) {
        return false;
      }
      try (fetch) {
        if (stopped.isDone()) {
          return false;
        }
        List<Slice> bytes = asker == null ? fetch.bytes() : onBehalfOf(asker).call(fetch::bytes);
        fetching = false;
        return send(bytes);
      } finally {
        budget.release(heapBytes);
      }
    }

    private Requester onBehalfOf(Frames.Asker asker) {
      var statement =
          new StatementContext(
              asker.statement(),
              "",
              asker.workload(),
              Instant.EPOCH,
              ZoneOffset.UTC,
              ModelSettings.DEFAULT);
      return new Requester(statement, stopped, this::waitWithoutBudget);
    }

    /** A large statement may wait long for its turn, and must not keep a small one from its. */
    private void waitWithoutBudget(Runnable wait) {
      countYielding(1);
      try {
        wait.run();
      } finally {
        countYielding(-1);
      }
    }

    private synchronized void countYielding(int change) {
      int now = yielding + change;
      if (yielding == 0) {
        budget.release(heapBytes);
      } else if (now == 0) {
        budget.acquireUninterruptibly(heapBytes);
        fetchingSinceNanos = System.nanoTime();
      }
      yielding = now;
    }

    private boolean send(List<Slice> slices) {
      ByteBuf all =
          Unpooled.wrappedBuffer(
              slices.size(),
              slices.stream()
                  .map(
                      each ->
                          Unpooled.wrappedBuffer(
                              each.byteArray(), each.byteArrayOffset(), each.length()))
                  .toArray(ByteBuf[]::new));
      do {
        if (!awaitRoom() || stopped.isDone()) {
          return false;
        }
        int count = Math.min(PIECE_BYTES, all.readableBytes());
        Frames.send(id.link(), Kind.BYTES, id.number(), all.readRetainedSlice(count));
      } while (all.isReadable());
      return true;
    }

    /** A reader that takes nothing must not hold the budget until the others give up. */
    private boolean awaitRoom() {
      Link link = id.link();
      return link.isWritable()
          || link.whenWritable()
              .thenApply(_ -> true)
              .completeOnTimeout(false, patienceNanos / 2, NANOSECONDS)
              .join();
    }
  }
}
