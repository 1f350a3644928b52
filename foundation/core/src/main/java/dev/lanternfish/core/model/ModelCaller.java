package dev.lanternfish.core.model;

import com.google.common.primitives.Longs;
import io.airlift.slice.Slices;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One task's way to the models. No method blocks, and any thread may call them. */
public interface ModelCaller extends AutoCloseable {
  <R> CallPages<R> open(CallSite site, CallPages.Listener<R> listener);

  /** Asks about one row, as {@link CallPages#add} does. Its number is its key. */
  default CompletableFuture<Answer> ask(CallSite site, List<Object> arguments, long row) {
    return SingleCall.send(
        single -> open(site, single),
        arguments,
        new RowKey(Slices.wrappedBuffer(Longs.toByteArray(row)), null));
  }

  /** Counts rows that needed no ask. */
  void answeredByProxy(CallSite site, int rows);

  /** How many of a site's open asks have no request behind them yet. */
  long unsent(CallSite site);

  /**
   * About how many of those are queued at owners that have fallen behind, beyond what others have.
   * It is 0 except in a job, since a client that stops reading must leave few calls behind.
   */
  default long overflow(CallSite site) {
    return 0;
  }

  /**
   * The bytes of open asks' texts that are in memory. Past a few megabytes, long ones go to disk.
   */
  long heldBytes();

  /** How many of a site's answers so far came from a request that the ask itself caused. */
  long paidAnswers(CallSite site);

  /** Has the stragglers among its open asks hedged, even while the statement has more to send. */
  default void hurry() {}

  /** Withdraws every call that is still open. */
  @Override
  void close();
}
