package dev.lanternfish.exec.stream;

import com.sun.management.ThreadMXBean;
import dev.lanternfish.core.CancellationCheck;
import io.trino.spi.Page;
import java.lang.management.ManagementFactory;
import java.util.function.UnaryOperator;

/**
 * Works on as many rows at a time as fit in a few megabytes. It guesses that number by what the
 * last slice took, and starts again with fewer if the rows prove larger.
 */
public final class RowSlices {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final long SLICE_BYTES = 4 << 20;
  private static final long MOST_BYTES = 4 * SLICE_BYTES;
  private static final int MAX_ROWS = 1024;

  /** What came of the first {@code rows} rows. */
  public record Part(int rows, Page output) {}

  private int sliceRows;

  public RowSlices(int firstRows) {
    sliceRows = firstRows;
  }

  /**
   * Takes at least one row.
   *
   * @param repeatable whether the work may be abandoned and done again
   */
  public Part first(Page page, UnaryOperator<Page> work, boolean repeatable) {
    while (true) {
      int rows = Math.min(sliceRows, page.getPositionCount());
      long before = THREADS.getCurrentThreadAllocatedBytes();
      long budget = repeatable && rows > 1 ? MOST_BYTES : Long.MAX_VALUE;
      var done = CancellationCheck.within(budget, () -> work.apply(page.getRegion(0, rows)));
      if (done.isPresent()) {
        long bytes =
            Math.max(done.get().bytes(), THREADS.getCurrentThreadAllocatedBytes() - before);
        sliceRows =
            Math.clamp(SLICE_BYTES / (1 + bytes / rows), 1, Math.min(2 * sliceRows, MAX_ROWS));
        return new Part(rows, done.get().result());
      }
      sliceRows = Math.ceilDiv(rows, 4);
    }
  }
}
