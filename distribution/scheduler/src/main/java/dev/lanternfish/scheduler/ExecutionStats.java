package dev.lanternfish.scheduler;

import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.CallStats;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * How far a statement has got. Calls count every attempt; the rest only those that still count.
 *
 * @param queued whether it is waiting for memory
 * @param waitingFor why it is not advancing, if that is known
 * @param progress from 0 to 1, by the answers that it needs or, if it needs none, the rows scanned
 * @param rowsDone rows written, or else rows that have reached the coordinator
 * @param bufferedBytes the memory that its tasks hold, on all nodes
 * @param rowsByNode rows put out, by fragment and then by position in its root's descendants
 * @param failedRows the answers that became NULL under the 'null' error policy
 */
public record ExecutionStats(
    boolean queued,
    Optional<String> waitingFor,
    double progress,
    long rowsDone,
    long bufferedBytes,
    List<List<Long>> rowsByNode,
    Map<Integer, CallStats> callsBySite,
    Map<Answer.Reason, Long> failedRows) {
  public CallStats calls() {
    return callsBySite.values().stream().reduce(CallStats.ZERO, CallStats::plus);
  }
}
