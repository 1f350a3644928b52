package dev.lanternfish.calls.request;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * How many of one gateway's recent requests were billed without a value. A pool deals rows without
 * regard to their text, so a gateway that fails far more of them than the others, over the same
 * time, is at fault itself. Knowing that takes no second purchase of any row.
 */
final class FailureShare {
  /**
   * Neighbouring rows are alike and may leave together, so one request counts in each such time.
   */
  private static final long SPACING = MILLISECONDS.toNanos(10);

  private static final long KEPT = SECONDS.toNanos(60);

  private enum Ending {
    OPEN,
    VALUE,
    FAILURE
  }

  record Counts(int failures, int values, int open) {
    static final Counts NONE = new Counts(0, 0, 0);

    Counts plus(Counts other) {
      return new Counts(failures + other.failures, values + other.values, open + other.open);
    }

    Counts atBest() {
      return new Counts(failures, values + open, 0);
    }

    Counts atWorst() {
      return new Counts(failures + open, values, 0);
    }

    /**
     * The log-likelihood ratio for this share being higher than the other, against their being
     * equal.
     */
    double evidenceOfMoreThan(Counts other) {
      return (long) failures * other.values <= (long) other.failures * values
          ? 0
          : logLikelihood() + other.logLikelihood() - plus(other).logLikelihood();
    }

    private double logLikelihood() {
      return timesItsLog(failures) + timesItsLog(values) - timesItsLog(failures + values);
    }

    private static double timesItsLog(int count) {
      return count == 0 ? 0 : count * Math.log(count);
    }
  }

  private record Request(long number, Ending ending) {}

  private final NavigableMap<Long, Request> bySentAt = new TreeMap<>();
  private long lastSentAt = Long.MIN_VALUE / 2;

  void sent(CallGroup group, long now) {
    if (now - lastSentAt >= SPACING) {
      lastSentAt = now;
      bySentAt.put(now, new Request(group.number, Ending.OPEN));
      bySentAt.headMap(now - KEPT).clear();
    }
  }

  void answered(CallGroup group, boolean gotValue) {
    if (counts(group)) {
      bySentAt.put(
          group.sentAt, new Request(group.number, gotValue ? Ending.VALUE : Ending.FAILURE));
    }
  }

  void unanswered(CallGroup group) {
    if (counts(group)) {
      bySentAt.remove(group.sentAt);
    }
  }

  private boolean counts(CallGroup group) {
    return bySentAt.get(group.sentAt) instanceof Request request && request.number == group.number;
  }

  /** Of the requests that were sent at these times or between them. */
  Counts between(long first, long last) {
    Multiset<Ending> endings = EnumMultiset.create(Ending.class);
    bySentAt.subMap(first, true, last, true).values().forEach(each -> endings.add(each.ending));
    return new Counts(
        endings.count(Ending.FAILURE), endings.count(Ending.VALUE), endings.count(Ending.OPEN));
  }
}
