package dev.lanternfish.calls.simulation;

import dev.lanternfish.cluster.Permits;
import dev.lanternfish.core.model.Quota;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/** One gateway's quota, of which each owner gets its shards' share at an even pace. */
final class Allowance {
  private static final long CATCH_UP = Timeline.nanos(0.04);
  private static final long MINUTE = Timeline.nanos(60.12);

  Quota quota;
  long unfinished;
  long refusals;
  long countedTokens;

  /** What requests took as they left, before any was settled. */
  long takenTokens;

  private final Timeline time;

  Allowance(Timeline time, Quota quota) {
    this.time = time;
    this.quota = quota;
  }

  Permits share(DoubleSupplier share, Consumer<Boolean> onReachable) {
    return new Share(share, onReachable);
  }

  private final class Share implements Permits {
    private final DoubleSupplier share;
    private final Consumer<Boolean> onReachable;
    private final Deque<Taken> lastMinute = new ArrayDeque<>();
    private long heldTokens;
    private @Nullable Runnable awaitingSlot;
    private long nextRequestAt;
    private long nextTokenAt;
    private long open;

    Share(DoubleSupplier share, Consumer<Boolean> onReachable) {
      this.share = share;
      this.onReachable = onReachable;
    }

    @Override
    public @Nullable Permit tryAcquire(long tokens) {
      return tryAcquire(tokens, 0);
    }

    @Override
    public @Nullable Permit tryAcquire(long tokens, long spare) {
      long now = time.now();
      if (share.getAsDouble() == 0
          || isFull()
          || Math.max(nextRequestAt, nextTokenAt) > now
          || !hasRoomFor(tokens + spare)) {
        return null;
      }
      nextRequestAt = Math.max(nextRequestAt, now - CATCH_UP) + span(1, quota.requestsPerSecond());
      nextTokenAt = Math.max(nextTokenAt, now - CATCH_UP);
      count(tokens);
      takenTokens += tokens + spare;
      open++;
      unfinished++;
      lastMinute.add(new Taken(tokens));
      lastMinute.getLast().hold(tokens + spare);
      return lastMinute.getLast();
    }

    /** A request that is over the share goes alone, as it would in its owner's turn. */
    private boolean hasRoomFor(long tokens) {
      while (!lastMinute.isEmpty() && lastMinute.getFirst().hasCooled()) {
        lastMinute.removeFirst().hold(0);
      }
      return quota.tokensPerMinute() == Quota.NONE
          || heldTokens == 0
          || heldTokens + tokens <= quota.tokensPerMinute() * share.getAsDouble();
    }

    private void count(long tokens) {
      countedTokens += tokens;
      nextTokenAt += span(tokens * 60, quota.tokensPerMinute());
    }

    private long span(long amount, long perSecond) {
      return perSecond == Quota.NONE
          ? 0
          : Timeline.nanos(amount / (perSecond * Math.max(0.01, share.getAsDouble())));
    }

    private boolean isFull() {
      return quota.maxInFlight() != Quota.NONE
          && open + 1 > quota.maxInFlight() * share.getAsDouble();
    }

    @Override
    public long nanosUntilRetry(long tokens) {
      return Timeline.nanos(0.01);
    }

    @Override
    public void onFreeSlot(Runnable task) {
      awaitingSlot = isFull() ? task : null;
    }

    @Override
    public Quota.TokenCounting tokenCounting() {
      return quota.tokenCounting();
    }

    @Override
    public long heaviestRequest() {
      return quota.tokensPerMinute() == Quota.NONE ? Long.MAX_VALUE : quota.tokensPerMinute();
    }

    @Override
    public int mostPerWrite() {
      return 8;
    }

    @Override
    public void setReachable(boolean reachable) {
      onReachable.accept(reachable);
    }

    private final class Taken implements Permit {
      private final long tokens;
      private final long takenAt = time.now();
      private long held;
      private boolean keepsSpare;
      private boolean finished;

      Taken(long tokens) {
        this.tokens = tokens;
      }

      boolean hasCooled() {
        return time.now() - takenAt >= MINUTE;
      }

      void hold(long amount) {
        long next = hasCooled() ? 0 : amount;
        heldTokens += next - held;
        held = next;
      }

      @Override
      public boolean isValid() {
        return true;
      }

      @Override
      public void delivered() {}

      @Override
      public void keepSpare() {
        keepsSpare = true;
      }

      @Override
      public void settle(long counted) {
        if (!finished) {
          count(counted - tokens);
          hold(keepsSpare ? held : counted);
        }
        finished();
      }

      @Override
      public void refused() {
        refusals++;
        finished();
      }

      @Override
      public void finished() {
        if (!finished) {
          finished = true;
          open--;
          unfinished--;
          if (awaitingSlot instanceof Runnable task) {
            awaitingSlot = null;
            task.run();
          }
        }
      }
    }
  }
}
