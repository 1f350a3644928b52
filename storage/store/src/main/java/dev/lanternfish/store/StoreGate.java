package dev.lanternfish.store;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.statement.FairQueue;
import dev.lanternfish.core.statement.Requester;
import dev.lanternfish.core.statement.StatementContext;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes a node's large statements yield a busy store. Their requests take turns by a {@link
 * FairQueue}, within an {@link AdaptiveLimit}. Those of small statements never wait, and those with
 * no {@link Requester} only beyond a fixed number. See journal/sharing-the-store.md.
 */
final class StoreGate {
  enum Kind {
    READ,
    WRITE,
    /** Its delay says nothing about the store's load. */
    OTHER
  }

  /** A request costs one unit, and one more for each so many bytes. */
  private static final double UNIT_BYTES = 512 << 10;

  /** Roughly what a unit takes, since the queue counts in seconds. */
  private static final double UNIT_SECONDS = 0.005;

  /** A statement is small until it has cost this much on this node. */
  private static final double SMALL_UNITS = 256;

  /** If more of a user's statements have requests open, they are one large load. */
  private static final int SMALL_STATEMENTS_PER_USER = 4;

  private static final long FORGET_NANOS = Duration.ofMinutes(1).toNanos();

  private static final Counter WAITED = Metrics.counter("lanternfish.store.yielded.seconds");

  /** One statement's use of the store. */
  private static final class Account {
    final StatementContext statement;
    final ArrayDeque<Turn> waiting = new ArrayDeque<>();
    double units;
    boolean queued;
    int open;
    long usedNanos;

    Account(StatementContext statement) {
      this.statement = statement;
    }
  }

  /** What a request occupies. */
  private enum Slot {
    NONE,
    SHARED,
    /** The one beyond the limit, without which a job could not keep its calls going. */
    JOBS
  }

  /** One request. It may be sent once {@link #granted} completes, and must be ended. */
  static final class Turn {
    final CompletableFuture<Void> granted = new CompletableFuture<>();
    private final @Nullable Account account;
    private long bytes;
    private Slot slot = Slot.NONE;

    private Turn(@Nullable Account account, long bytes) {
      this.account = account;
      this.bytes = bytes;
    }

    private double units() {
      return 1 + bytes / UNIT_BYTES;
    }
  }

  private final LongSupplier nanos;
  private final ObjLongConsumer<Runnable> timer;
  private final AdaptiveLimit limit = new AdaptiveLimit();
  private final BestDelays reads;
  private final BestDelays writes;
  private final FairQueue<Account> queue;
  private final Map<String, Account> accounts = new HashMap<>();
  private final Set<Account> waitingJobs = new HashSet<>();

  /** Each user, once for each of their statements that has a request open. */
  private final Multiset<String> users = HashMultiset.create();

  /** For requests without a statement, such as a planner's or an index build's. */
  private final Semaphore unowned = new Semaphore(AdaptiveLimit.MOST / 2, true);

  /** Listings can be slow on an idle store, so they may take only half of those. */
  private final Semaphore unownedListings = new Semaphore(AdaptiveLimit.MOST / 4, true);

  private int inFlight;
  private int sharedSlotsTaken;
  private boolean jobsSlotTaken;
  private long sweptNanos;

  StoreGate() {
    this(
        System::nanoTime,
        (task, delay) ->
            CompletableFuture.delayedExecutor(delay, NANOSECONDS, Runnable::run).execute(task));
  }

  /**
   * @param timer runs a task after so many nanoseconds
   */
  StoreGate(LongSupplier nanos, ObjLongConsumer<Runnable> timer) {
    this.nanos = nanos;
    this.timer = timer;
    sweptNanos = nanos.getAsLong();
    reads = new BestDelays(sweptNanos);
    writes = new BestDelays(sweptNanos);
    queue = new FairQueue<>(nanos);
  }

  synchronized void setNodes(int nodes) {
    limit.setNodes(nodes);
  }

  /** Takes in a tiny read that was made elsewhere, so that an idle node knows the best delay. */
  synchronized void noteProbe(long tookNanos) {
    limit.observe(tookNanos, reads.note(0, tookNanos, nanos.getAsLong()), inFlight + 1);
  }

  /** As {@link #pass}, for a request with a result and of no known size. */
  <T> T lookUp(Supplier<T> request) {
    var result = new CompletableFuture<T>();
    CancellableRequest.run(() -> pass(Kind.OTHER, 0, () -> result.complete(request.get())));
    return result.join();
  }

  /** The same for a listing. */
  <T> T list(Supplier<T> request) {
    if (Requester.current().isPresent()) {
      return lookUp(request);
    }
    return CancellableRequest.await(
        () -> {
          unownedListings.acquireUninterruptibly();
          try {
            return lookUp(request);
          } finally {
            unownedListings.release();
          }
        });
  }

  /** Makes a request on this thread, when its turn comes. */
  void pass(Kind kind, long bytes, Runnable request) {
    passUpTo(
        kind,
        bytes,
        () -> {
          request.run();
          return bytes;
        });
  }

  /**
   * The same for a request that may shrink while it waits.
   *
   * @param request returns its size in the end, or 0 if it was not made
   */
  void passUpTo(Kind kind, long bytes, LongSupplier request) {
    if (Requester.current().orElse(null) instanceof Requester requester) {
      pass(requester, kind, bytes, request);
      return;
    }
    try {
      unowned.acquire();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw StoreException.unclear("a request to the store was interrupted", e);
    }
    try {
      pass(null, kind, bytes, request);
    } finally {
      unowned.release();
    }
  }

  private void pass(@Nullable Requester requester, Kind kind, long bytes, LongSupplier request) {
    Turn turn = ask(requester == null ? null : requester.statement(), bytes);
    long start = nanos.getAsLong();
    Kind outcome = Kind.OTHER;
    try {
      if (requester != null && !turn.granted.isDone()) {
        requester
            .blocker()
            .accept(CompletableFuture.anyOf(turn.granted, requester.stopped())::join);
        WAITED.increment((nanos.getAsLong() - start) / 1e9);
        start = nanos.getAsLong();
        if (!turn.granted.isDone()) {
          throw new SqlException(SqlState.QUERY_CANCELED, "the task has ended");
        }
      }
      long made = request.getAsLong();
      if (made < bytes) {
        shrink(turn, made);
      }
      outcome = made == 0 && bytes > 0 ? Kind.OTHER : kind;
    } finally {
      end(turn, outcome, nanos.getAsLong() - start);
    }
  }

  private synchronized void shrink(Turn turn, long bytes) {
    double charged = turn.units();
    turn.bytes = bytes;
    if (turn.account != null) {
      turn.account.units -= charged - (bytes == 0 ? 0 : turn.units());
    }
  }

  synchronized Turn ask(@Nullable StatementContext statement, long bytes) {
    Account account = statement == null ? null : open(statement);
    Turn turn = new Turn(account, bytes);
    if (account == null || isSmall(account)) {
      grant(turn);
    } else {
      if (!account.queued) {
        account.queued = true;
        queue.add(account, account.statement);
        // It has had its head start here, so it gets none in the queue.
        queue.charge(account, 0, 1);
      }
      account.waiting.add(turn);
      updateQueue(account);
      dispatch();
    }
    return turn;
  }

  /** Ends a request, or withdraws one that still waits. */
  synchronized void end(Turn turn, Kind kind, long tookNanos) {
    long now = nanos.getAsLong();
    if (turn.account instanceof Account account) {
      account.usedNanos = now;
      if (--account.open == 0) {
        users.remove(account.statement.user());
      }
      if (account.waiting.remove(turn)) {
        updateQueue(account);
        return;
      }
    }
    if (kind != Kind.OTHER) {
      double best = (kind == Kind.READ ? reads : writes).note(turn.bytes, tookNanos, now);
      limit.observe(tookNanos, best, inFlight);
    }
    inFlight--;
    long pause = turn.slot == Slot.SHARED ? limit.pauseNanos(tookNanos) : 0;
    if (pause > 0) {
      timer.accept(() -> free(turn.slot), pause);
    } else {
      free(turn.slot);
    }
  }

  private Account open(StatementContext statement) {
    forgetIdleAccounts();
    Account account = accounts.computeIfAbsent(statement.id(), _ -> new Account(statement));
    if (account.open++ == 0) {
      users.add(account.statement.user());
    }
    return account;
  }

  private boolean isSmall(Account account) {
    return account.units < SMALL_UNITS
        && users.count(account.statement.user()) <= SMALL_STATEMENTS_PER_USER;
  }

  private synchronized void free(Slot slot) {
    sharedSlotsTaken -= slot == Slot.SHARED ? 1 : 0;
    jobsSlotTaken &= slot != Slot.JOBS;
    dispatch();
  }

  private void dispatch() {
    while (sharedSlotsTaken < limit.slots() && queue.peek() instanceof Account next) {
      sharedSlotsTaken++;
      grantNext(next, Slot.SHARED);
    }
    if (!jobsSlotTaken
        && !waitingJobs.isEmpty()
        && queue.find(waitingJobs::contains) instanceof Account job) {
      jobsSlotTaken = true;
      grantNext(job, Slot.JOBS);
    }
  }

  private void grantNext(Account account, Slot slot) {
    Turn turn = account.waiting.remove();
    turn.slot = slot;
    queue.charge(account, turn.units() * UNIT_SECONDS, 0);
    updateQueue(account);
    grant(turn);
  }

  private void updateQueue(Account account) {
    queue.setWaiting(account, !account.waiting.isEmpty());
    if (account.waiting.isEmpty()) {
      waitingJobs.remove(account);
    } else if (account.statement.workload().job()) {
      waitingJobs.add(account);
    }
  }

  private void grant(Turn turn) {
    inFlight++;
    if (turn.account != null) {
      turn.account.units += turn.units();
    }
    turn.granted.complete(null);
  }

  private void forgetIdleAccounts() {
    long now = nanos.getAsLong();
    if (now - sweptNanos > FORGET_NANOS) {
      sweptNanos = now;
      for (var all = accounts.values().iterator(); all.hasNext(); ) {
        Account account = all.next();
        if (account.open == 0 && now - account.usedNanos > FORGET_NANOS) {
          queue.remove(account);
          all.remove();
        }
      }
    }
  }
}
