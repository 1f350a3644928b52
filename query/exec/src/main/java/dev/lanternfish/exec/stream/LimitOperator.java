package dev.lanternfish.exec.stream;

import com.google.common.math.LongMath;
import dev.lanternfish.exec.Operator;
import dev.lanternfish.exec.PendingFailure;
import dev.lanternfish.plan.Limit;
import io.trino.spi.Page;
import org.jspecify.annotations.Nullable;

/** Skips some rows, passes some, and then finishes, which closes all that feeds it. */
public final class LimitOperator implements Operator {
  private final boolean passesDemand;
  private long toSkip;
  private long toPass;
  private @Nullable Page output;

  public LimitOperator(Limit limit) {
    this.passesDemand = limit.passesDemand();
    this.toSkip = limit.offset();
    this.toPass = limit.count();
  }

  @Override
  public boolean needsInput() {
    return toPass > 0 && output == null;
  }

  @Override
  public void addInput(Page page) {
    int skipped = (int) Math.min(toSkip, page.getPositionCount());
    int passed = (int) Math.min(toPass, page.getPositionCount() - skipped);
    toSkip -= skipped;
    toPass -= passed;
    output = page.getRegion(skipped, passed);
  }

  @Override
  public void finish() {
    toPass = 0;
  }

  @Override
  public @Nullable Page getOutput() {
    Page page = output;
    output = null;
    return page;
  }

  @Override
  public long pace(long lackingRows) {
    long wanted = passesDemand ? Math.min(toPass, lackingRows) : toPass;
    return wanted == 0 ? 0 : LongMath.saturatedAdd(toSkip, wanted);
  }

  @Override
  public PendingFailure endGroupsBefore(PendingFailure next) {
    return next;
  }

  @Override
  public boolean isFinished() {
    return toPass == 0 && output == null;
  }
}
