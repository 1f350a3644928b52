package dev.lanternfish.engine.batch;

import dev.lanternfish.calls.spending.Amount;
import dev.lanternfish.catalog.CatalogView;
import dev.lanternfish.core.model.CallStats;
import java.time.Instant;

/** What batches need of the jobs that have ordered them. */
public interface BatchBuyers {
  enum Standing {
    RUNNING,
    /** Its batches could pass a daily or monthly limit that has changed since their order. */
    LIMITED,
    STOPPED,
    DROPPED
  }

  Standing standing(CatalogView catalog, BatchOrder order);

  /** False from the loss of a run until the next has taken the order over. */
  boolean hasLiveRun(CatalogView catalog, BatchOrder order);

  /** That of the whole job, which may have later rounds. */
  Instant deadline(CatalogView catalog, BatchOrder order);

  /**
   * What a job's budget and its owner's limits leave to its batches.
   *
   * @param whole if no batch were open
   * @param free beside those that are
   */
  record Allowance(Amount whole, Amount free) {}

  /**
   * @param reserved by the job's own open batches
   */
  Allowance allowance(CatalogView catalog, BatchOrder order, Amount reserved);

  /** A part of the commit that takes in a batch's receipt, even after its job was dropped. */
  void bill(CatalogView catalog, BatchOrder order, String model, CallStats bill);

  /** Records the most that the job's open batches can cost, in each commit that changes them. */
  void reserve(CatalogView catalog, BatchOrder order, Amount reserved);
}
