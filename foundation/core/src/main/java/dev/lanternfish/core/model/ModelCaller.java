package dev.lanternfish.core.model;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One task's way to the models. No method blocks, and any thread may call them. */
public interface ModelCaller extends AutoCloseable {
  /**
   * Asks about one row. The future completes on a network thread, so its listeners only hand over.
   * It fails with a SqlException if the whole statement must fail. Cancelling it withdraws the
   * call.
   *
   * @param arguments none null, and of the function's parameter types, except that a first argument
   *     of type text is a Slice of UTF-8 that the callee may keep
   * @param draw tells apart rows with equal arguments when the temperature is above 0
   */
  CompletableFuture<Answer> ask(CallSite site, List<Object> arguments, long draw);

  /** Counts rows that needed no ask. */
  void answeredByProxy(CallSite site, int rows);

  /** Races an ask that holds up a result, if hedging and the LIMIT's allowance permit. */
  void hedge(CompletableFuture<Answer> asked);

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

  /** Withdraws every call that is still open. */
  @Override
  void close();
}
