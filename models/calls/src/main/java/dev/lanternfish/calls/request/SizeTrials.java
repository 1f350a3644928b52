package dev.lanternfish.calls.request;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The second trial of a row whose failures may be for its size. It has evidence of its own, in
 * which only requests that are at least as long count. If those fail too, the row is cleared.
 */
final class SizeTrials {
  private static final int FAILED_PROBES_TO_CLEAR = 3;

  private static final class Trial {
    final Evidence evidence;
    int failedProbes;
    int replies;

    Trial(Evidence evidence) {
      this.evidence = evidence;
    }
  }

  private final Map<Call, Trial> trials = new LinkedHashMap<>();
  private long begun;

  void begin(Call call) {
    trials.put(call, new Trial(new Evidence(begun++)));
  }

  void end(Call call) {
    trials.remove(call);
  }

  /** Null unless the call is on trial. */
  @Nullable Evidence evidenceOf(Call call) {
    return trials.get(call) instanceof Trial trial ? trial.evidence : null;
  }

  /** Says whether the reply counts in any trial. */
  boolean replied(CallGroup group, int earlierFailures) {
    boolean counts = false;
    for (Map.Entry<Call, Trial> each : trials.entrySet()) {
      if (group.textBytes >= each.getKey().textBytes()) {
        Trial trial = each.getValue();
        trial.replies++;
        trial.evidence.replied(trial.evidence.periodOf(group.sentAt), earlierFailures);
        counts = true;
      }
    }
    return counts;
  }

  /** Returns the calls that this clears, whose trials have ended. */
  List<Call> probeFailed(CallGroup probe) {
    List<Call> cleared = new ArrayList<>();
    trials.forEach(
        (call, trial) -> {
          if (probe.textBytes <= call.textBytes()) {
            trial.evidence.probeFailed(trial.evidence.periodOf(probe.sentAt));
            if (++trial.failedProbes >= Math.max(FAILED_PROBES_TO_CLEAR, trial.replies + 1)) {
              cleared.add(call);
            }
          }
        });
    cleared.forEach(this::end);
    return cleared;
  }

  /**
   * The median length among the calls on trial that wait for a control, or 0. A probe so long
   * counts for half of them, whether it is answered or fails.
   */
  int medianResting() {
    int[] lengths =
        trials.keySet().stream()
            .filter(call -> call.state == Call.State.RESTING)
            .mapToInt(Call::textBytes)
            .sorted()
            .toArray();
    return lengths.length == 0 ? 0 : lengths[lengths.length / 2];
  }
}
