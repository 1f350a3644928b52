package dev.lanternfish.scheduler.task;

import dev.lanternfish.tables.spi.PageSource;
import io.trino.spi.connector.SourcePage;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads one split. It can be closed part of the way through, and then goes on where it was. */
final class SplitReader implements PageSource {
  private final Supplier<PageSource> open;
  private @Nullable PageSource source;
  private LongConsumer listener = _ -> {};
  private long returnedRows;
  private long earlierRows;
  private RepeatedTexts texts = new RepeatedTexts();

  /** Whether a page has proved too heavy, so that each is decoded at once and cut. */
  private boolean slicing;

  private final Queue<SourcePage> slices = new ArrayDeque<>();

  /** How far the open source has got. */
  private long sourceRows;

  SplitReader(Supplier<PageSource> open) {
    this.open = open;
  }

  @Override
  public @Nullable SourcePage next() {
    earlierRows = returnedRows;
    PageSource pages = opened();
    for (SourcePage page = nextOf(pages); page != null; page = nextOf(pages)) {
      int rows = page.getPositionCount();
      long seen = returnedRows - sourceRows;
      sourceRows += rows;
      if (seen < rows) {
        if (seen > 0) {
          int[] unseen = IntStream.range((int) seen, rows).toArray();
          page.selectPositions(unseen, 0, unseen.length);
        }
        returnedRows = sourceRows;
        return slicing || !pages.isRepeatable() ? page : texts.guard(page);
      }
    }
    return null;
  }

  private @Nullable SourcePage nextOf(PageSource pages) {
    if (!slicing) {
      return pages.next();
    }
    while (slices.isEmpty() && pages.next() instanceof SourcePage whole) {
      slices.addAll(RepeatedTexts.slices(whole.getPage()));
    }
    return slices.poll();
  }

  /** Takes back a page that was {@link RepeatedTexts.TooHeavy}. */
  void startSlicing() {
    slicing = true;
    takeBack();
  }

  @Override
  public CompletableFuture<?> ready() {
    earlierRows = returnedRows;
    return opened().ready();
  }

  @Override
  public boolean isRepeatable() {
    return source == null || source.isRepeatable();
  }

  private PageSource opened() {
    if (source == null) {
      source = open.get();
      source.reportMemory(listener);
      sourceRows = 0;
    }
    return source;
  }

  /** Closes it, so that it goes on from where it was before the last call of {@link #next}. */
  void takeBack() {
    returnedRows = earlierRows;
    close();
  }

  @Override
  public void reportMemory(LongConsumer listener) {
    this.listener = listener;
  }

  @Override
  public void close() {
    PageSource closing = source;
    source = null;
    slices.clear();
    texts = new RepeatedTexts();
    if (closing != null) {
      closing.close();
    }
  }
}
