package dev.lanternfish.calls.request;

import static java.util.Comparator.comparingInt;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one site's requests say about who is to blame for a failure. A row is blamed once it has
 * failed so often, with answers to others in between, that chance is no explanation. Requests are
 * compared by when they were sent, since failures come back sooner than answers.
 */
final class Evidence {
  static final long PERIOD = MILLISECONDS.toNanos(50);

  /** The chance that one owner blames a good row, shared out over all its suspects. */
  private static final double WRONG_BLAME = 1e-4;

  private static final int GAPS_PER_FAILURE = 4;
  private static final int LONGEST_GAP = 32;

  /** The requests sent in a stretch of time. Only later ones are linked, so old ones are freed. */
  static final class Period {
    final long start;
    private @Nullable Period next;
    private int replies;

    /** Failures that were not a row's fault: those of probes, and of rows answered in the end. */
    private int innocentFailures;

    private Period(long start) {
      this.start = start;
    }
  }

  /** A row that has failed. */
  static final class Suspect {
    private final Period since;
    private Period lastStrikeIn;
    private Period strikeBeforeIn;

    /** For each strike but the first, how often others failed just then. */
    private final List<Double> ratesAtStrikes = new ArrayList<>(0);

    int failures;

    /** Failures of requests that held only this row, with a reply to another between each two. */
    int strikes;

    private final Multiset<FailureCause> causes = LinkedHashMultiset.create(1);

    /** How many other requests it lets go before its next try. */
    private int gap;

    private Suspect(Period since) {
      this.since = since;
      lastStrikeIn = since;
      strikeBeforeIn = since;
    }

    /** The failure that it met most often, since any one may be another's doing. */
    FailureCause cause() {
      return Collections.max(causes.elementSet(), comparingInt(causes::count));
    }

    long failedAt() {
      return lastStrikeIn.start;
    }
  }

  private Period current = new Period(-PERIOD);
  private long lastReplyStart = Long.MIN_VALUE;
  private long suspects;

  /**
   * @param otherSuspects those in other evidence, with which the chance of wrong blame is shared
   */
  Evidence(long otherSuspects) {
    suspects = otherSuspects;
  }

  Period periodOf(long now) {
    if (now - current.start >= PERIOD) {
      current.next = new Period(now);
      current = current.next;
    }
    return current;
  }

  /** The model took a request. Says whether that is news to any suspect. */
  boolean replied(Period sentIn, int earlierFailures) {
    sentIn.replies++;
    sentIn.innocentFailures += earlierFailures;
    boolean news = sentIn.start > lastReplyStart;
    lastReplyStart = Math.max(lastReplyStart, sentIn.start);
    return news;
  }

  void probeFailed(Period sentIn) {
    sentIn.innocentFailures++;
  }

  /** Notes one more failure of a row, or its first. */
  Suspect failed(@Nullable Suspect known, FailureCause cause, boolean alone, long now) {
    Suspect suspect = known == null ? new Suspect(periodOf(now)) : known;
    suspects += known == null ? 1 : 0;
    if (alone && (known == null || hasWorkedSince(known))) {
      suspect.strikes++;
    }
    suspect.failures++;
    suspect.causes.add(cause);
    suspect.strikeBeforeIn = suspect.lastStrikeIn;
    suspect.lastStrikeIn = periodOf(now);
    return suspect;
  }

  /** Whether the model took a request that was sent after the suspect's last failure. */
  boolean hasWorkedSince(Suspect suspect) {
    return hasWorkedSince(suspect.lastStrikeIn);
  }

  boolean hasWorkedSince(Period period) {
    return lastReplyStart > period.start;
  }

  /**
   * Fisher's exact test: were the suspect no worse than the requests sent since its first failure,
   * how likely would its further strikes be? No strike counts as rarer than failures were at its
   * own time, or a calm minute would convict for what happened in a bad one. Each is judged once.
   */
  boolean convicts(Suspect suspect) {
    List<Double> rates = suspect.ratesAtStrikes;
    if (rates.size() >= suspect.strikes - 1) {
      return false;
    }
    Others lately = othersAfter(suspect.strikeBeforeIn);
    rates.add(lately.failures() / Math.max(1, lately.failures() + lately.replies()));
    if (suspect.strikes < suspect.cause().fewestStrikes()) {
      return false;
    }
    Others all = othersAfter(suspect.since);
    double chance = 1;
    for (int strike = 1; strike <= rates.size(); strike++) {
      double pooled = (all.failures() + strike) / (all.failures() + all.replies() + strike);
      chance *= Math.max(pooled, rates.get(strike - 1));
    }
    return chance * suspects < WRONG_BLAME;
  }

  /**
   * How many other requests must go before the suspect's next try. A balancer takes its replicas in
   * turn, so tries at a fixed distance from an answer could all meet a broken one. The distances
   * sweep a range that grows with the share of other requests that are failing.
   */
  int nextGap(Suspect suspect) {
    Others lately = othersAfter(suspect.strikeBeforeIn);
    double longest = 1 + GAPS_PER_FAILURE * lately.failures() / Math.max(1, lately.replies());
    int gap = suspect.gap;
    suspect.gap = gap < Math.min(longest, LONGEST_GAP) ? gap + 1 : 0;
    return gap;
  }

  private record Others(double replies, double failures) {}

  private static Others othersAfter(Period start) {
    double replies = 0;
    double failures = 0;
    for (Period period = start.next; period != null; period = period.next) {
      replies += period.replies;
      failures += period.innocentFailures;
    }
    return new Others(replies, failures);
  }
}
