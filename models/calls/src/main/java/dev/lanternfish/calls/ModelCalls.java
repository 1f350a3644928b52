package dev.lanternfish.calls;

import dev.lanternfish.calls.answers.CacheNamespace;
import dev.lanternfish.calls.spending.Bottleneck;
import dev.lanternfish.calls.spending.DailySpending;
import dev.lanternfish.calls.spending.QuotaUse;
import dev.lanternfish.core.model.ModelCaller;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.net.Peer;

/** What the rest of a node sees of the model calls. */
public interface ModelCalls {
  /**
   * A way to the models for one task of a statement that its coordinator has opened.
   *
   * @param epoch from {@link StatementCalls#outcomes}, when the task was started
   */
  ModelCaller caller(StatementContext statement, long epoch);

  /**
   * Starts a statement's books, on its coordinator, once for all its attempts. A statement that
   * passes a budget sees its calls fail with 53400.
   *
   * @param maxHedgesPerSite the part of a LIMIT's slack left for hedges, else Long.MAX_VALUE
   * @param central whether this node keeps its outcomes, which then end with this node
   */
  StatementCalls open(StatementContext statement, long maxHedgesPerSite, boolean central);

  /** Has a worker pinged for some seconds, since a small statement needs it. */
  default void watch(Peer worker) {}

  /** Whether a worker that is watched answers far later than the others. */
  default boolean isLate(Peer worker) {
    return false;
  }

  /** Calls the listener whenever another worker is found late. It must not block. */
  default void onLate(Runnable listener) {}

  /** Of a statement that this coordinator has opened. */
  default Bottleneck pace(String statementId) {
    return Bottleneck.NO_CALLS;
  }

  /** Of the gateways that such a statement calls. */
  default QuotaUse quotaUse(String statementId) {
    return QuotaUse.NONE;
  }

  /** Has the statements that are opened from now on report there, and keep within its limits. */
  void reportTo(DailySpending daily);

  /** Deletes the answers of a model's past generation from the store and the nodes. Blocks. */
  void erase(CacheNamespace retired);

  /** How long the thread that sends this node's calls has waited for a core in all. */
  default long coreWaitNanos() {
    return 0;
  }

  /** The requests that this node has open at gateways. */
  long callsInFlight();

  /** The bytes that this node holds as the owner of queued and open calls. */
  long bufferedBytes();
}
