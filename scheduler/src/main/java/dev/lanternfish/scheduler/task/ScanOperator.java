package dev.lanternfish.scheduler.task;

import dev.lanternfish.exec.SourceOperator;
import dev.lanternfish.expr.PageProcessor;
import dev.lanternfish.scheduler.protocol.TaskMethods.NextSplit;
import dev.lanternfish.tables.PageSource;
import dev.lanternfish.tables.Split;
import io.trino.spi.Page;
import io.trino.spi.connector.SourcePage;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads splits, asking for each only when it has read the last. It filters and projects too, so a
 * column is decoded only for pages that have a row left.
 */
final class ScanOperator implements SourceOperator {
  private final Supplier<CompletableFuture<NextSplit>> splits;
  private final Function<Split, PageSource> open;
  private final PageProcessor processor;
  private final LongAdder scannedRows;
  private @Nullable CompletableFuture<NextSplit> asked;
  private @Nullable PageSource source;
  private boolean finished;

  ScanOperator(
      Supplier<CompletableFuture<NextSplit>> splits,
      Function<Split, PageSource> open,
      PageProcessor processor,
      LongAdder scannedRows) {
    this.splits = splits;
    this.open = open;
    this.processor = processor;
    this.scannedRows = scannedRows;
  }

  @Override
  public @Nullable Page getOutput() {
    if (source == null) {
      openNext();
      return null;
    }
    SourcePage page = source.next();
    if (page == null) {
      close();
      return null;
    }
    scannedRows.add(page.getPositionCount());
    return processor.process(page);
  }

  private void openNext() {
    if (asked == null) {
      asked = splits.get();
    }
    if (asked.isDone()) {
      Split split = asked.join().split();
      asked = null;
      finished = split == null;
      source = split == null ? null : open.apply(split);
    }
  }

  @Override
  public boolean isWorking() {
    return asked == null;
  }

  @Override
  public CompletableFuture<?> blocked() {
    return asked == null ? NOT_BLOCKED : asked;
  }

  @Override
  public boolean isFinished() {
    return finished;
  }

  @Override
  public void close() {
    PageSource closing = source;
    source = null;
    if (closing != null) {
      closing.close();
    }
  }
}
