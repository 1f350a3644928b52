package dev.lanternfish.calls;

import dev.lanternfish.core.StatementContext;
import dev.lanternfish.core.model.Model;
import dev.lanternfish.core.model.ModelCaller;
import java.util.function.ToDoubleFunction;

/** What the rest of a node sees of the model calls. */
public interface ModelCalls {
  /** A way to the models for one task of a statement that its coordinator has opened. */
  ModelCaller caller(StatementContext statement);

  /**
   * Starts a statement's books, on its coordinator, once for all its attempts. A statement that
   * passes a budget sees its calls fail with 53400.
   *
   * @param maxHedgesPerSite the part of a LIMIT's slack left for hedges, else Long.MAX_VALUE
   */
  StatementCalls open(StatementContext statement, long maxHedgesPerSite);

  /**
   * Makes the statements that a user has open on this coordinator share one limit. It binds those
   * that have a budget of their own, so give each the user's remainder as its max_model_cost.
   *
   * @param ceilings how high each user's {@link #costSoFar} may go; must not block
   */
  void limitUsers(ToDoubleFunction<String> ceilings);

  /** What a user's statements on this coordinator have cost since it started, ended ones too. */
  double costSoFar(String user);

  /** Deletes the answers of a model's past generation from the store and the nodes. Blocks. */
  void erase(Model retired);

  /** The requests that this node has open at gateways. */
  long callsInFlight();

  /** The bytes that this node holds as the owner of queued and open calls. */
  long bufferedBytes();
}
