package dev.lanternfish.scheduler.task;

import dev.lanternfish.exec.Operator;
import dev.lanternfish.exec.Signal;
import dev.lanternfish.scheduler.protocol.TaskMethods.Allowance;
import io.trino.spi.Page;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A piece's part of a LIMIT, which its coordinator raises as earlier pieces reject their rows. */
final class RisingLimit {
  private final Signal raised = new Signal();
  private volatile Allowance allowed = Allowance.NONE;

  /** Any thread, in any order. */
  synchronized void raise(Allowance allowance) {
    if (allowance.exceeds(allowed)) {
      allowed = allowance;
      raised.fire();
    }
  }

  /** It paces the calls by the rows allowed so far, and finishes at the last allowance. */
  Operator newOperator() {
    return new Operator() {
      private @Nullable Page held;
      private long passed;
      private boolean ended;
      private CompletableFuture<?> nextRaise = raised.next();
      private Allowance seen = allowed;

      @Override
      public boolean needsInput() {
        return held == null && passed < seen.rows();
      }

      @Override
      public void addInput(Page page) {
        held = page;
      }

      @Override
      public void finish() {
        ended = true;
      }

      @Override
      public @Nullable Page getOutput() {
        if (nextRaise.isDone()) {
          nextRaise = raised.next();
          seen = allowed;
        }
        Page page = held;
        if (page == null || passed == seen.rows()) {
          return null;
        }
        int rows = (int) Math.min(page.getPositionCount(), seen.rows() - passed);
        int rest = page.getPositionCount() - rows;
        held = rest == 0 ? null : page.getRegion(rows, rest);
        passed += rows;
        return page.getRegion(0, rows);
      }

      @Override
      public long pace(long lackingRows) {
        return seen.rows() - passed;
      }

      @Override
      public CompletableFuture<?> blocked() {
        return nextRaise;
      }

      @Override
      public boolean isFinished() {
        return (ended && held == null) || (seen.last() && passed == seen.rows());
      }
    };
  }
}
