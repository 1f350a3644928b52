package dev.lanternfish.calls.request;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Range;
import dev.lanternfish.calls.request.FailureShare.Counts;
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
 * order. Nor does it fail if the gateway's {@link FailureShare} was far above the others' just
 * then.
 */
final class BilledFailures {
  private static final long SHORTEST_WAIT = MILLISECONDS.toNanos(250);
  private static final long LONGEST_WAIT = SECONDS.toNanos(60);

  /**
   * Equal gateways reach the first about once in 1,000 comparisons, and the second once in 10
   * million.
   */
  private static final double EVIDENCE_TO_WAIT = 5;

  private static final double EVIDENCE_TO_RETRY = 14;

  private record Held(Call call, Result.Failure failure, long sentAt, long since) {}

  /** The pool's other gateways, over the requests that were sent between two times. */
  interface Others {
    Counts between(long first, long last);
  }

  final FailureShare share = new FailureShare();
  private final FailedRows failedRows;
  private final SequencedMap<Call, Held> held = new LinkedHashMap<>();
  private long lastRequestWithValue;
  private long lastValueAskedAt = Long.MIN_VALUE;
  private long lastFailedProbe;
  private boolean hasAnsweredProbe;

  /** The times of sending at which the gateway was last found at fault. */
  private Range<Long> spell = Range.closedOpen(0L, 0L);

  BilledFailures(FailedRows failedRows) {
    this.failedRows = failedRows;
  }

  void hold(Call call, Result.Failure failure, long sentAt, long now) {
    held.put(call, new Held(call, failure, sentAt, now));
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
    boolean gotValue = answered.results().stream().anyMatch(Result.Value.class::isInstance);
    share.answered(group, gotValue);
    if (gotValue) {
      hasAnsweredProbe |= group.isProbe();
      lastRequestWithValue = Math.max(lastRequestWithValue, group.number);
      lastValueAskedAt = Math.max(lastValueAskedAt, group.sentAt);
    } else if (group.isProbe() && group.textBytes <= ProbeText.USUAL_BYTES) {
      lastFailedProbe = Math.max(lastFailedProbe, group.number);
    }
  }

  /**
   * Fails the rows that a later value has shown to be bad, and those that nothing has decided in
   * time.
   */
  void decide(Others others, Calls calls, long now) {
    boolean inDoubt = lookForSpell(others);
    fail(
        each -> (!inDoubt && each.since() < lastValueAskedAt) || now - each.since() > LONGEST_WAIT,
        calls);
  }

  /** Returns whether the replies that are still to come may show one. */
  private boolean lookForSpell(Others others) {
    var sent = held.values().stream().mapToLong(Held::sentAt).summaryStatistics();
    Counts here = share.between(sent.getMin(), sent.getMax());
    Counts elsewhere = others.between(sent.getMin(), sent.getMax());
    if (here.atBest().evidenceOfMoreThan(elsewhere.atWorst()) > EVIDENCE_TO_RETRY) {
      spell = Range.closed(sent.getMin() - SHORTEST_WAIT, sent.getMax() + SHORTEST_WAIT);
      return false;
    }
    return here.plus(elsewhere).open() > 0 && here.evidenceOfMoreThan(elsewhere) > EVIDENCE_TO_WAIT;
  }

  void failAll(Calls calls) {
    fail(_ -> true, calls);
  }

  /** Puts the rows in a queue, for another gateway. */
  void retryIn(Calls calls) {
    retry(_ -> true, calls);
  }

  private void retry(Predicate<Held> which, Calls calls) {
    for (Held each : take(which)) {
      if (each.call().isWanted()) {
        // A failed call counts as under way, and so would not be queued.
        calls.move(each.call(), Call.State.SENT);
        calls.retry(each.call());
      } else {
        each.call().abandoned();
      }
    }
  }

  /** Rows that were sent during a spell are queued again instead. */
  private void fail(Predicate<Held> which, Calls calls) {
    retry(which.and(each -> spell.contains(each.sentAt())), calls);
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
