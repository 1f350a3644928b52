package dev.lanternfish.exec.call;

import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.CallSite;
import dev.lanternfish.core.model.CopiedFailures;
import dev.lanternfish.core.model.SiteOutcomes;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/** What a task's call operators have done so far. Any thread may read it. */
public final class CallCounters {
  /** They are in every report. */
  private static final int MOST_IN_COPIES = 4096;

  private final CopiedFailures inCopies = new CopiedFailures(MOST_IN_COPIES);
  private final Map<Answer.Reason, Long> failedRows = new EnumMap<>(Answer.Reason.class);
  private final Map<Integer, Long> failedBySite = new HashMap<>();
  private final Set<Integer> answeredSites = ConcurrentHashMap.newKeySet();
  private final AtomicLong answers = new AtomicLong();
  private final AtomicLong waitingOperators = new AtomicLong();
  private final AtomicLong receivedRows = new AtomicLong();
  private final AtomicLong decidedRows = new AtomicLong();

  private final AtomicLong droppedRows = new AtomicLong();
  private final AtomicLong asked = new AtomicLong();
  private final RowCount startedRows = new RowCount();
  private final LongAdder slackWaitNanos;

  /**
   * @param slackWaitNanos receives the time for which only a LIMIT's slack held rows back
   */
  public CallCounters(LongAdder slackWaitNanos) {
    this.slackWaitNanos = slackWaitNanos;
  }

  void waitedForSlack(long nanos) {
    slackWaitNanos.add(nanos);
  }

  /** The answers that became NULL, by reason. */
  public synchronized Map<Answer.Reason, Long> failedRows() {
    return Map.copyOf(failedRows);
  }

  /** How many answers its rows have had, failures included. */
  public long answers() {
    return answers.get();
  }

  void answered(int count) {
    answers.addAndGet(count);
  }

  /** How many answers its rows have asked for. */
  public long asked() {
    return asked.get();
  }

  void askedFor(long count) {
    asked.addAndGet(count);
  }

  /** The rows that the task's first call operator has taken up. */
  public RowCount startedRows() {
    return startedRows;
  }

  /** Whether more tasks would only lengthen the queue for permits. */
  public boolean waitsForQuota() {
    return waitingOperators.get() > 0;
  }

  void waitsForQuota(boolean begins) {
    waitingOperators.addAndGet(begins ? 1 : -1);
  }

  public long receivedRows() {
    return receivedRows.get();
  }

  /** The share of the rows received that no longer wait. */
  public double decidedShare() {
    long decided = decidedRows.get();
    long received = receivedRows.get();
    return received == 0 ? 1 : (double) decided / received;
  }

  /**
   * @param hash of the row's text, if the site is one of several copies
   */
  synchronized void failed(CallSite site, long hash, Answer.Reason reason) {
    if (site.original() instanceof Integer original) {
      inCopies.add(
          new SiteOutcomes.CopiedFailure(
              site.id(), new SiteOutcomes.FailedInput(original, hash, reason), 1, 0));
    }
    failedRows.merge(reason, 1L, Long::sum);
    if (reason != Answer.Reason.NOT_STORED) {
      failedBySite.merge(site.id(), 1L, Long::sum);
    }
  }

  void gotValue(int site) {
    answeredSites.add(site);
  }

  public synchronized SiteOutcomes sites() {
    return new SiteOutcomes(Set.copyOf(answeredSites), Map.copyOf(failedBySite), inCopies.toList());
  }

  void received(int rows) {
    receivedRows.addAndGet(rows);
  }

  void decided(int rows, WaitingRow.Fate fate) {
    decidedRows.addAndGet(rows);
    if (fate == WaitingRow.Fate.DROPPED) {
      droppedRows.addAndGet(rows);
    }
  }

  /** The rows that a model predicate has rejected. */
  public long droppedRows() {
    return droppedRows.get();
  }
}
