package dev.lanternfish.tables.iceberg;

import dev.lanternfish.tables.spi.PageSource;
import io.trino.spi.connector.SourcePage;
import java.util.Iterator;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Reads several sources in turn, with one open at a time. */
public final class ChainedPageSource implements PageSource {
  private final Iterator<PageSource> rest;
  private @Nullable PageSource current;
  private LongConsumer listener = _ -> {};

  /** Takes an iterator that opens each source as it is asked for. */
  public ChainedPageSource(Iterator<PageSource> sources) {
    rest = sources;
  }

  @Override
  public @Nullable SourcePage next() {
    while (current != null || rest.hasNext()) {
      if (current == null) {
        current = rest.next();
        current.reportMemory(listener);
      }
      SourcePage page = current.next();
      if (page != null) {
        return page;
      }
      close();
    }
    return null;
  }

  @Override
  public void reportMemory(LongConsumer listener) {
    this.listener = listener;
  }

  @Override
  public void close() {
    if (current != null) {
      current.close();
      current = null;
    }
  }
}
