package dev.lanternfish.scheduler.task;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.lanternfish.core.Heap;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.exec.OperatorContext;
import dev.lanternfish.exec.SourceOperator;
import dev.lanternfish.exec.call.EarlierRowKeys;
import dev.lanternfish.exec.memory.Reservation;
import dev.lanternfish.exec.memory.TaskMemory;
import dev.lanternfish.exec.page.RowSizes;
import dev.lanternfish.expr.PageProcessor;
import dev.lanternfish.scheduler.protocol.TaskMethods.NextSplit;
import dev.lanternfish.tables.spi.PageSource;
import dev.lanternfish.tables.spi.Split;
import io.trino.spi.Page;
import io.trino.spi.connector.SourcePage;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads splits, one after another. It filters and projects too, so a column is decoded only for
 * pages that have a row left.
 *
 * <p>A reader is most of what a waiting statement holds. So a scan that is held up while other
 * statements are being turned away parks: it closes its reader, and opens it again when needed. One
 * whose task has deferred its minimums starts parked, and one whose reader outgrows the free
 * memory, as over hundreds of columns, parks until it can have more. A reader of wide rows is such
 * a one, and also parks while other statements hold many of them.
 */
final class ScanOperator implements SourceOperator {
  private static final long PARK_AFTER_MILLIS = 1000;
  private static final long PARK_WIDE_AFTER_MILLIS = 50;
  private static final long RECLAIM_EVERY_MILLIS = 20;
  private static final int MOST_SHORTAGES = 2;
  private static final int LARGE_PART = 8;
  private static final long PATIENCE_MILLIS = 10_000;

  /** The statements that it yields to may be waiting for this one's, on another node. */
  private static final long MOST_YIELDING_MILLIS = 30_000;

  /** A wide row as it is decoded, and as its expressions give it. */
  private static final int COPIES = 2;

  private final Supplier<CompletableFuture<NextSplit>> splits;
  private final Function<Split, Supplier<PageSource>> open;
  private final Consumer<Page> onOutput;
  private final RowFilters filters;
  private final PageProcessor processor;
  private final @Nullable EarlierRowKeys earlierKeys;
  private final ScanCounts.Meter meter;
  private final Runnable onClose;
  private final TaskMemory taskMemory;
  private long readerBytes;

  /** Null while parked. */
  private @Nullable Reservation memory;

  private @Nullable CompletableFuture<NextSplit> asked;

  /** The answered request that the driver has been shown, which is no reason to wake it again. */
  private @Nullable CompletableFuture<?> seenAsked;

  /** The reader's next rows, while they are awaited from another system. */
  private @Nullable CompletableFuture<?> arriving;

  private @Nullable SplitReader reader;
  private CompletableFuture<?> timer = NOT_BLOCKED;
  private boolean pulledSinceTimer;
  private int readRows;
  private long splitRows;
  private int shortages;
  private long waitedMillis;
  private long yieldedMillis;

  /** The width of the last rows that it gave, if they were few. */
  private long rowBytes;

  private boolean refused;
  private boolean finished;

  ScanOperator(
      OperatorContext context,
      Supplier<CompletableFuture<NextSplit>> splits,
      Function<Split, Supplier<PageSource>> open,
      Consumer<Page> onOutput,
      RowFilters filters,
      PageProcessor processor,
      @Nullable EarlierRowKeys earlierKeys,
      ScanCounts.Meter meter,
      Runnable onClose) {
    this.onClose = onClose;
    this.earlierKeys = earlierKeys;
    this.splits = splits;
    this.open = open;
    this.onOutput = onOutput;
    this.filters = filters;
    this.processor = processor;
    this.meter = meter;
    taskMemory = context.task().memory();
    memory = taskMemory.defersMinimums() ? null : context.memory();
    readerBytes = context.memory().minimumBytes();
  }

  @Override
  public @Nullable Page getOutput() {
    pulledSinceTimer = true;
    if (reader == null) {
      takeSplit();
    }
    if (reader == null || (memory == null && !unpark())) {
      return null;
    }
    if (yields(requireNonNull(memory).bytes())) {
      park();
      return null;
    }
    Page page = null;
    try {
      if (arriving != null && !arriving.isDone()) {
        return null;
      }
      arriving = reader.ready();
      if (!arriving.isDone()) {
        return null;
      }
      arriving = null;
      try (var _ = Heap.roomFor(COPIES, rowBytes)) {
        page = read(reader);
      }
    } catch (RepeatedTexts.TooHeavy _) {
      requireNonNull(reader).startSlicing();
      return null;
    } catch (SqlException e) {
      if (!refused && !mayTryAgain(e)) {
        throw e;
      }
      refused = true;
    }
    if (refused) {
      refused = false;
      requireNonNull(reader).takeBack();
      park();
      return null;
    }
    meter.pageRead(readRows, page != null && page.getPositionCount() > 0);
    if (reader == null) {
      meter.splitEnded(splitRows);
    }
    if (page != null) {
      rowBytes = RowSizes.ifFew(page);
      yieldedMillis = 0;
      onOutput.accept(page);
    }
    return page == null || earlierKeys == null ? page : earlierKeys.append(page);
  }

  /** A large reader may have met a full heap only because others had yet to give way to it. */
  private boolean mayTryAgain(SqlException failure) {
    long held = requireNonNull(memory).bytes();
    readerBytes = Math.max(readerBytes, held);
    return failure.state() == SqlState.OUT_OF_MEMORY
        && held > Split.MOST_ESTIMATED_BYTES
        && ++shortages <= MOST_SHORTAGES;
  }

  private @Nullable Page read(SplitReader split) {
    SourcePage page = split.next();
    readRows = page == null ? 0 : page.getPositionCount();
    if (page == null) {
      split.close();
      reader = null;
      requireNonNull(memory).forceResize(0);
      return null;
    }
    return filters.apply(page) ? processor.process(page) : null;
  }

  /** Stops the reader if it holds more than it can have now. It starts again with twice that. */
  private void hold(long bytes) {
    Reservation held = requireNonNull(memory);
    if (bytes <= Split.MOST_ESTIMATED_BYTES) {
      held.forceResize(bytes);
    } else if (held.bytes() <= Split.MOST_ESTIMATED_BYTES && yields(bytes)) {
      refused = true;
      throw new SqlException(SqlState.OUT_OF_MEMORY, "a scan must wait for other statements");
    } else if ((mustBeAlone(bytes) || !held.tryResize(bytes)) && !held.tryOverdraw(bytes)) {
      refused = true;
      readerBytes = 2 * bytes;
      throw new SqlException(SqlState.OUT_OF_MEMORY, "a scan must wait for memory");
    }
  }

  /**
   * The heap may not bear a large reader beside one that overdraws, so it waits to be that one. If
   * that takes long, as behind a scan that feeds calls, it makes do with free memory.
   */
  private boolean mustBeAlone(long bytes) {
    return bytes > Math.max(Split.MOST_ESTIMATED_BYTES, taskMemory.poolBytes() / LARGE_PART)
        && waitedMillis < PATIENCE_MILLIS;
  }

  /** Says whether a reader of this size must wait, and if so notes the size. */
  private boolean yields(long bytes) {
    boolean yields =
        bytes > Split.MOST_ESTIMATED_BYTES
            && yieldedMillis < MOST_YIELDING_MILLIS
            && taskMemory.yieldsToWideRows();
    readerBytes = yields ? Math.max(readerBytes, bytes) : readerBytes;
    return yields;
  }

  private boolean unpark() {
    if (yields(readerBytes)) {
      if (timer.isDone()) {
        yieldedMillis += RECLAIM_EVERY_MILLIS;
        timer = after(RECLAIM_EVERY_MILLIS);
      }
      return false;
    }
    memory =
        (mustBeAlone(readerBytes)
                ? taskMemory.tryReclaimAlone(readerBytes)
                : taskMemory.tryReclaim(readerBytes))
            .orElse(null);
    if (memory == null && timer.isDone()) {
      waitedMillis += RECLAIM_EVERY_MILLIS;
      timer = after(RECLAIM_EVERY_MILLIS);
    }
    return memory != null;
  }

  private void takeSplit() {
    if (asked == null) {
      asked = splits.get();
    }
    if (asked.isDone()) {
      Split split = asked.join().split();
      asked = null;
      finished = split == null;
      if (split != null) {
        reader = new SplitReader(open.apply(split));
        reader.reportMemory(this::hold);
        splitRows = split.rows();
        if (earlierKeys != null) {
          earlierKeys.startPart(split.file().uri(), split.start());
        }
      }
    }
  }

  @Override
  public boolean isWorking() {
    return memory != null && asked == null && arriving == null;
  }

  /**
   * The driver asks whenever it is about to sleep, so this is where a scan sees that it is idle.
   */
  @Override
  public CompletableFuture<?> blocked() {
    CompletableFuture<?> awaited = asked != null ? asked : arriving;
    if (awaited != null && awaited != seenAsked) {
      seenAsked = awaited.isDone() ? awaited : null;
      return awaited;
    }
    if (memory != null && timer.isDone()) {
      if (!pulledSinceTimer
          && timer != NOT_BLOCKED
          && taskMemory.isWantedByOthers()
          && (reader == null || reader.isRepeatable())) {
        park();
      } else {
        pulledSinceTimer = false;
        timer = after(rowBytes < Heap.WIDE_BYTES ? PARK_AFTER_MILLIS : PARK_WIDE_AFTER_MILLIS);
      }
    }
    return timer;
  }

  private static CompletableFuture<?> after(long millis) {
    return new CompletableFuture<>().completeOnTimeout(null, millis, MILLISECONDS);
  }

  @Override
  public boolean isFinished() {
    return finished;
  }

  @Override
  public void close() {
    onClose.run();
    park();
  }

  private void park() {
    timer.cancel(false);
    try (Reservation _ = memory) {
      memory = null;
      if (reader != null) {
        reader.close();
      }
    }
  }
}
