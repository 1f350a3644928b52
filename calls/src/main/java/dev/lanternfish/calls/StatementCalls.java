package dev.lanternfish.calls;

import dev.lanternfish.core.model.CallStats;
import java.util.Map;

/** A statement's spending across the cluster. While it runs, the figures lag by about 200 ms. */
public interface StatementCalls extends AutoCloseable {
  /** By call site id, for this run alone. */
  Map<Integer, CallStats> bySite();

  /** All sites, and what earlier runs spent. */
  CallStats total();

  /**
   * Drops the statement's calls on every node and makes its figures final. It blocks for one round
   * trip, or for a second if a node is silent.
   */
  @Override
  void close();
}
