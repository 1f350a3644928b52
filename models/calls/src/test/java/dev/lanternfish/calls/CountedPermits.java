package dev.lanternfish.calls;

import dev.lanternfish.cluster.Permits;
import dev.lanternfish.core.model.Quota;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;

/** Permits that all owners share, and that a test hands out. */
final class CountedPermits implements Permits {
  /** Each request takes one, and none comes back. */
  final Semaphore left = new Semaphore(Integer.MAX_VALUE);

  final AtomicInteger unfinished = new AtomicInteger();

  @Override
  public Permit tryAcquire(long tokens) {
    if (!left.tryAcquire()) {
      return null;
    }
    unfinished.incrementAndGet();
    return new Permit() {
      private boolean finished;

      @Override
      public boolean isValid() {
        return true;
      }

      @Override
      public void delivered() {}

      @Override
      public void settle(long tokens) {
        finished();
      }

      @Override
      public void refused() {
        finished();
      }

      @Override
      public void finished() {
        if (!finished) {
          finished = true;
          unfinished.decrementAndGet();
        }
      }
    };
  }

  @Override
  public long nanosUntilRetry(long tokens) {
    return 1_000_000;
  }

  @Override
  public int mostPerWrite() {
    return 8;
  }

  @Override
  public void onFreeSlot(Runnable task) {}

  @Override
  public Quota.TokenCounting tokenCounting() {
    return Quota.TokenCounting.PROMPT_PLUS_CAP;
  }

  @Override
  public long heaviestRequest() {
    return 1_000_000;
  }

  @Override
  public void setReachable(boolean reachable) {}
}
