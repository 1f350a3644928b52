package dev.lanternfish.exec.stream;

import com.google.common.math.LongMath;
import dev.lanternfish.exec.Operator;
import io.trino.spi.Page;
import org.jspecify.annotations.Nullable;

/** Skips some rows, passes some, and then finishes, which closes all that feeds it. */
public final class LimitOperator implements Operator {
  private long toSkip;
  private long toPass;
  private @Nullable Page output;

  public LimitOperator(long offset, long count) {
    this.toSkip = offset;
    this.toPass = count;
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
    return LongMath.saturatedAdd(toSkip, toPass);
  }

  @Override
  public boolean isFinished() {
    return toPass == 0 && output == null;
  }
}
