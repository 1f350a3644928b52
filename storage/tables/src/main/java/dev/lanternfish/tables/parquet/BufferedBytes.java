package dev.lanternfish.tables.parquet;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import dev.lanternfish.core.CancellationCheck;
import dev.lanternfish.tables.spi.Split;
import io.trino.memory.context.MemoryReservationHandler;
import java.util.function.LongConsumer;

/** Adds up what Trino's reader holds: a dictionary, a page and some of the file for each column. */
final class BufferedBytes implements MemoryReservationHandler {
  LongConsumer listener = _ -> {};

  private long bytes;

  @Override
  public ListenableFuture<Void> reserveMemory(String tag, long more) {
    bytes += more;
    listener.accept(bytes);
    if (more > 0 && bytes > Split.MOST_ESTIMATED_BYTES) {
      CancellationCheck.spend(more);
    }
    return Futures.immediateVoidFuture();
  }

  @Override
  public boolean tryReserveMemory(String tag, long more) {
    return reserveMemory(tag, more).isDone();
  }
}
