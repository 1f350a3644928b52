package dev.lanternfish.exec.call;

import dev.lanternfish.exec.Operator;
import dev.lanternfish.exec.memory.Reservation;
import io.trino.spi.Page;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Holds back a LIMIT's rows until it has them all, as far as memory allows. A replay may choose
 * other rows, so paying for some while the rest can still be lost could pay for twice the limit.
 */
final class LimitBuffer implements Operator {
  static final long MINIMUM_BYTES = 128 << 10;
  private static final long MAX_BYTES = 16 << 20;

  private final Reservation memory;
  private final ArrayDeque<Page> pages = new ArrayDeque<>();
  private long bytes;
  private boolean open;
  private boolean inputEnded;

  LimitBuffer(Reservation memory) {
    this.memory = memory;
  }

  @Override
  public boolean needsInput() {
    return !open || pages.isEmpty();
  }

  @Override
  public void addInput(Page page) {
    pages.add(page);
    bytes += page.getRetainedSizeInBytes();
    open |= bytes > MAX_BYTES || !memory.tryResize(bytes);
  }

  @Override
  public void finish() {
    inputEnded = true;
    open = true;
  }

  @Override
  public @Nullable Page getOutput() {
    Page page = open ? pages.poll() : null;
    if (page != null) {
      bytes -= page.getRetainedSizeInBytes();
      memory.forceResize(bytes);
    }
    return page;
  }

  @Override
  public boolean isFinished() {
    return inputEnded && pages.isEmpty();
  }
}
