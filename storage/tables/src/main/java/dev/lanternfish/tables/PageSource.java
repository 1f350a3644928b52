package dev.lanternfish.tables;

import io.trino.spi.connector.SourcePage;
import org.jspecify.annotations.Nullable;

/**
 * Rows for one thread at a time. Calls block, and so does loading a block. Trouble with the store
 * is a {@link dev.lanternfish.store.StoreException}.
 */
public interface PageSource extends AutoCloseable {
  /**
   * The next rows, about 1 MB of them at most, or null at the end. A column is decoded only if it
   * is asked for, which must happen before the next call. Blocks stay valid for ever.
   */
  @Nullable SourcePage next();

  @Override
  void close();
}
