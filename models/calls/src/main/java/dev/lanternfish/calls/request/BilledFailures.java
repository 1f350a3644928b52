package dev.lanternfish.calls.request;

import dev.lanternfish.gateway.provider.Outcome;
import dev.lanternfish.gateway.provider.Result;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/**
 * The rows that one gateway of a pool has filtered, refused, cut off or answered off the schema.
 * Each waits here until another gateway can be asked. If that one gives a value, this one is
 * probed, since it may be failing every request. See journal/second-opinions.md.
 */
final class BilledFailures {

  private final SequencedSet<Call> held = new LinkedHashSet<>();
  private long lastRequestWithValue;
  private long lastValueAskedAt = Long.MIN_VALUE;
  private long lastOverturned = Long.MIN_VALUE;
  private long lastFailedProbe;
  private boolean hasAnsweredProbe;

  void hold(Call call) {
    held.add(call);
  }

  void forget(Call call) {
    if (!held.isEmpty()) {
      held.remove(call);
    }
  }

  boolean holds(Call call) {
    return held.contains(call);
  }

  boolean isEmpty() {
    return held.isEmpty();
  }

  List<Call> held() {
    return List.copyOf(held);
  }

  /** Another gateway had a value for a row that this one failed. */
  void overturned(Call.Unconfirmed failure) {
    lastOverturned = Math.max(lastOverturned, failure.since());
  }

  boolean failsProbes() {
    return lastFailedProbe > lastRequestWithValue;
  }

  /** Unless some gateway has, a failed probe may only mean that the question does not suit it. */
  boolean hasAnsweredProbe() {
    return hasAnsweredProbe;
  }

  /** Requests that were open together with the failed one prove nothing: they go in any order. */
  boolean needsProbe() {
    return lastOverturned > lastValueAskedAt && !failsProbes();
  }

  void observe(CallGroup group, Outcome.Answered answered) {
    if (answered.results().getFirst() instanceof Result.Value
        || answered.results().stream().anyMatch(Result.Value.class::isInstance)) {
      hasAnsweredProbe |= group.isProbe();
      lastRequestWithValue = Math.max(lastRequestWithValue, group.number);
      lastValueAskedAt = Math.max(lastValueAskedAt, group.sentAt);
    } else if (group.isProbe() && group.textBytes <= ProbeText.USUAL_BYTES) {
      lastFailedProbe = Math.max(lastFailedProbe, group.number);
    }
  }
}
