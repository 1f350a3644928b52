package dev.lanternfish.calls.request;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.lanternfish.gateway.provider.Outcome;
import dev.lanternfish.gateway.provider.Result;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Predicate;

/**
 * The rows that one gateway of a pool has filtered, refused, cut off or answered off the schema. It
 * may do that to every request, and the other gateways' answers would hide it. So such a row fails
 * only once the gateway has given a value for a request, if need be a probe, that was sent after
 * the failure came back. Requests that were open together prove nothing: it may take them in any
 * order.
 */
final class BilledFailures {
  private static final long SHORTEST_WAIT = MILLISECONDS.toNanos(250);
  private static final long LONGEST_WAIT = SECONDS.toNanos(60);

  private record Held(Call call, Result.Failure failure, long since) {}

  private final FailedRows failedRows;
  private final SequencedMap<Call, Held> held = new LinkedHashMap<>();
  private long lastRequestWithValue;
  private long lastValueAskedAt = Long.MIN_VALUE;
  private long lastFailedProbe;
  private boolean hasAnsweredProbe;

  BilledFailures(FailedRows failedRows) {
    this.failedRows = failedRows;
  }

  void hold(Call call, Result.Failure failure, long now) {
    held.put(call, new Held(call, failure, now));
  }

  void forget(Call call) {
    held.remove(call);
  }

  boolean isEmpty() {
    return held.isEmpty();
  }

  boolean failsProbes() {
    return lastFailedProbe > lastRequestWithValue;
  }

  /** Unless some gateway has, a failed probe may only mean that the question does not suit it. */
  boolean hasAnsweredProbe() {
    return hasAnsweredProbe;
  }

  /** Whether a later row would have had its value by now. */
  boolean needsProbe(long usualNanos, long now) {
    return !held.isEmpty()
        && !failsProbes()
        && now - held.firstEntry().getValue().since() > SHORTEST_WAIT + usualNanos;
  }

  void observe(CallGroup group, Outcome.Answered answered) {
    if (answered.results().stream().anyMatch(Result.Value.class::isInstance)) {
      hasAnsweredProbe |= group.isProbe();
      lastRequestWithValue = Math.max(lastRequestWithValue, group.number);
      lastValueAskedAt = Math.max(lastValueAskedAt, group.sentAt);
    } else if (group.isProbe() && group.textBytes <= ProbeText.USUAL_BYTES) {
      lastFailedProbe = Math.max(lastFailedProbe, group.number);
    }
  }

  /** Fails the rows that a later value has shown to be bad, and those that no probe has decided. */
  void failDecided(long now) {
    fail(each -> each.since() < lastValueAskedAt || now - each.since() > LONGEST_WAIT);
  }

  void failAll() {
    fail(_ -> true);
  }

  /** Puts the rows in a queue, for another gateway. */
  void retryIn(Calls calls) {
    for (Held each : take(_ -> true)) {
      if (each.call().isWanted()) {
        // A failed call counts as under way, and so would not be queued.
        calls.move(each.call(), Call.State.SENT);
        calls.retry(each.call());
      } else {
        each.call().abandoned();
      }
    }
  }

  private void fail(Predicate<Held> which) {
    take(which).forEach(each -> failedRows.count(each.call(), each.failure()));
  }

  private List<Held> take(Predicate<Held> which) {
    if (held.isEmpty()) {
      return List.of();
    }
    List<Held> taken = held.values().stream().filter(which).toList();
    taken.forEach(each -> held.remove(each.call()));
    return taken;
  }
}
