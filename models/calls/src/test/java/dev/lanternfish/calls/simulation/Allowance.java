package dev.lanternfish.calls.simulation;

import dev.lanternfish.cluster.Permits;
import dev.lanternfish.core.model.Quota;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/** One gateway's quota, of which each owner gets its shards' share at an even pace. */
final class Allowance {
  private static final long CATCH_UP = Timeline.nanos(0.04);

  Quota quota;
  long unfinished;
  long refusals;
  long countedTokens;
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
      long now = time.now();
      if (share.getAsDouble() == 0 || isFull() || Math.max(nextRequestAt, nextTokenAt) > now) {
        return null;
      }
      nextRequestAt = Math.max(nextRequestAt, now - CATCH_UP) + span(1, quota.requestsPerSecond());
      nextTokenAt = Math.max(nextTokenAt, now - CATCH_UP);
      count(tokens);
      open++;
      unfinished++;
      return new Taken(tokens);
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
      private boolean finished;

      Taken(long tokens) {
        this.tokens = tokens;
      }

      @Override
      public boolean isValid() {
        return true;
      }

      @Override
      public void delivered() {}

      @Override
      public void settle(long counted) {
        count(finished ? 0 : counted - tokens);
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
