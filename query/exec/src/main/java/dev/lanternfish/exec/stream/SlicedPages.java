package dev.lanternfish.exec.stream;

import com.sun.management.ThreadMXBean;
import dev.lanternfish.expr.PageProcessor;
import io.trino.spi.Page;
import java.lang.management.ManagementFactory;
import java.util.Iterator;
import java.util.function.Function;

/**
 * Evaluates expressions that can make far more bytes than they read, a few rows at a time. It goes
 * by what the last slice allocated, since the large value may be one that is never put out.
 */
final class SlicedPages implements Function<Page, Iterator<Page>> {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final long SLICE_BYTES = 4 << 20;
  private static final int MAX_ROWS = 1024;

  private final PageProcessor processor;
  private int sliceRows = 1;

  SlicedPages(PageProcessor processor) {
    this.processor = processor;
  }

  @Override
  public Iterator<Page> apply(Page page) {
    return new Iterator<>() {
      private int position;

      @Override
      public boolean hasNext() {
        return position < page.getPositionCount();
      }

      @Override
      public Page next() {
        int rows = Math.min(sliceRows, page.getPositionCount() - position);
        long before = THREADS.getCurrentThreadAllocatedBytes();
        Page output = processor.process(page.getRegion(position, rows));
        long rowBytes = 1 + (THREADS.getCurrentThreadAllocatedBytes() - before) / rows;
        sliceRows = Math.clamp(SLICE_BYTES / rowBytes, 1, Math.min(2 * sliceRows, MAX_ROWS));
        position += rows;
        return output;
      }
    };
  }
}
