package dev.lanternfish.tables.spi;

import io.trino.spi.connector.SourcePage;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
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

  /**
   * Has it say what its buffers hold whenever that changes, if they can be far larger than {@link
   * Split#memoryBytes}. The listener may throw, after which the source can only be closed.
   */
  default void reportMemory(LongConsumer listener) {}

  /** Completes once {@link #next} need not wait for another system. */
  default CompletableFuture<?> ready() {
    return CompletableFuture.completedFuture(null);
  }

  /** Whether opening its split again gives the same rows in the same order. */
  default boolean isRepeatable() {
    return true;
  }

  @Override
  void close();
}
