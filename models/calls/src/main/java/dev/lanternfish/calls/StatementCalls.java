package dev.lanternfish.calls;

import dev.lanternfish.calls.outcomes.StatementOutcomes;
import dev.lanternfish.core.model.CallStats;
import dev.lanternfish.net.Peer;
import java.util.Map;
import java.util.Optional;

/** A statement's spending across the cluster. While it runs, the figures lag by 200 to 600 ms. */
public interface StatementCalls extends AutoCloseable {
  /** Must be told of each node that gets a task, before that asks anything. */
  void runsOn(Peer node);

  StatementOutcomes outcomes();

  /** By call site id. */
  Map<Integer, CallStats> bySite();

  /** What keeps its calls from being answered, such as a gateway that is down. */
  default Optional<String> waitingFor() {
    return Optional.empty();
  }

  /** Once it is closed: why a job must not commit, as when none of its inputs got an answer. */
  default Optional<String> objection() {
    return Optional.empty();
  }

  default CallStats total() {
    return bySite().values().stream().reduce(CallStats.ZERO, CallStats::plus);
  }

  /**
   * Drops the statement's calls on the nodes that took part, and makes its figures final. It blocks
   * for one or two round trips, or for a second if a node is silent.
   */
  @Override
  void close();
}
