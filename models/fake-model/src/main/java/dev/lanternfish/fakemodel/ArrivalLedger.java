package dev.lanternfish.fakemodel;

import com.google.common.base.Ascii;
import dev.lanternfish.fakemodel.Traffic.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.StampedLock;
import java.util.function.Consumer;

/** Records arrivals and their outcomes, and decides which are within the quota. */
final class ArrivalLedger {
  private final long originNanos = System.nanoTime();
  private final double originSeconds = System.currentTimeMillis() / 1e3;
  private final Stats stats = new Stats();
  private final DistinctInputs asked = new DistinctInputs();
  private final DistinctInputs answered = new DistinctInputs();
  private final AnswerCounts answerCounts = new AnswerCounts();
  private final Windows arrived = new Windows();
  private final Windows admitted = new Windows();

  /**
   * Distinct inputs are noted outside the monitor, since a pack's rows would hold it for long.
   * Whoever notes them shares this lock, and a report takes it alone, so that its counts agree.
   */
  private final StampedLock reporting = new StampedLock();

  /** Returns whether the request is within the quota. */
  boolean arrive(Exchange exchange, Question question, Behavior behavior) {
    long stamp = reporting.readLock();
    try {
      asked.addAll(question);
      return admit(exchange, question, behavior);
    } finally {
      reporting.unlockRead(stamp);
    }
  }

  private synchronized boolean admit(Exchange exchange, Question question, Behavior behavior) {
    long nanos = Math.max(0, exchange.arrivalNanos - originNanos);
    double time = originSeconds + nanos / 1e9;
    stats.arrive(question.rows.size(), time);
    question.tags.forEach((tag, rows) -> traffic(tag).arrive(rows.size(), time));
    stats.arrivalsHttp2 += exchange.http2 ? 1 : 0;
    int tokens = Math.clamp(question.countedTokens(behavior.tokenCounting), 0, 10_000_000);
    int output = Math.clamp(question.outputTokens, 0, 10_000_000);
    boolean within =
        (behavior.refusedCount ? arrived : admitted).haveRoom(nanos, tokens, output, behavior)
            && (behavior.maxInFlight == 0 || stats.inFlight <= behavior.maxInFlight);
    arrived.add(nanos, tokens, output);
    question.arrivedAt = time;
    add(stats.arrivalsPerSecond, secondOf(time), 1);
    add(stats.tokensPerSecond, secondOf(time), tokens);
    add(stats.refusedPerSecond, secondOf(time), within ? 0 : 1);
    if (within) {
      admitted.add(nanos, tokens, output);
    }
    return within;
  }

  void answered(Question question, Behavior behavior) {
    recordAnswer(question, behavior, () -> end(question, Outcome.ANSWERED));
  }

  void answeredInBatch(Question question, Behavior behavior) {
    recordAnswer(question, behavior, () -> stats.batches.billedLines++);
  }

  private void recordAnswer(Question question, Behavior behavior, Runnable count) {
    long stamp = reporting.readLock();
    try {
      answered.addAll(question);
      synchronized (this) {
        count.run();
        bill(question, behavior);
      }
    } finally {
      reporting.unlockRead(stamp);
    }
  }

  synchronized void countBatches(Consumer<BatchStats> change) {
    change.accept(stats.batches);
  }

  private void bill(Question question, Behavior behavior) {
    question.tags.forEach(this::countRepeats);
    stats.inputTokens += question.inputTokens;
    stats.outputTokens += question.outputTokens;
    stats.cachedTokens += question.cachedTokens;
    stats.cacheWriteTokens += question.cacheWriteTokens;
    double cost = question.cost(behavior);
    stats.bill += cost;
    question.tags.keySet().forEach(tag -> traffic(tag).bill += cost);
    stats.billByTier.merge(Ascii.toLowerCase(question.tier.name()), cost, Double::sum);
  }

  synchronized void tokenRequested() {
    stats.tokenRequests++;
  }

  synchronized void refused(Question question) {
    end(question, Outcome.REFUSED);
  }

  synchronized void failed(Question question, String cause) {
    end(question, Outcome.FAILED);
    stats.failedBy.merge(cause, 1L, Long::sum);
  }

  synchronized void abandoned(Question question) {
    end(question, Outcome.ABANDONED);
    stats.abandonedInputTokens += question.inputTokens;
  }

  Reply report() {
    long stamp = reporting.writeLock();
    try {
      return snapshot();
    } finally {
      reporting.unlockWrite(stamp);
    }
  }

  private synchronized Reply snapshot() {
    stats.distinctInputs = asked.count();
    stats.distinctAnswered = answered.count();
    stats.maxWindow = arrived.second.most();
    stats.maxMinute = arrived.minute.most();
    stats.maxMinuteTokens = arrived.minuteTokens.most();
    stats.maxMinuteOutputTokens = arrived.minuteOutput.most();
    stats.now = now();
    return Reply.json(stats);
  }

  private Traffic traffic(String tag) {
    return stats.tags.computeIfAbsent(tag, _ -> new Traffic());
  }

  private void countRepeats(String tag, List<Answers> rows) {
    for (Answers row : rows) {
      int before = answerCounts.add(tag, row);
      if (before > 0) {
        add(stats.repeats.computeIfAbsent(tag, _ -> new ArrayList<>()), before - 1, 1);
      }
    }
  }

  private void end(Question question, Outcome outcome) {
    stats.end(question.rows.size(), outcome);
    question.tags.forEach((tag, rows) -> stats.tag(tag).end(rows.size(), outcome));
    double now = now();
    for (int second = secondOf(question.arrivedAt); second <= secondOf(now); second++) {
      double start = stats.firstArrival + second;
      double open = Math.min(now, start + 1) - Math.max(question.arrivedAt, start);
      add(stats.openMicrosPerSecond, second, Math.round(open * 1e6));
    }
  }

  private double now() {
    return originSeconds + (System.nanoTime() - originNanos) / 1e9;
  }

  private int secondOf(double time) {
    return (int) (time - stats.firstArrival);
  }

  private static void add(List<Long> counts, int index, long amount) {
    while (counts.size() <= index) {
      counts.add(0L);
    }
    counts.set(index, counts.get(index) + amount);
  }

  private static final class Windows {
    final SlidingWindow second = new SlidingWindow(Duration.ofSeconds(1));
    final SlidingWindow minute = new SlidingWindow(Duration.ofMinutes(1));
    final SlidingWindow minuteTokens = new SlidingWindow(Duration.ofMinutes(1));
    final SlidingWindow minuteOutput = new SlidingWindow(Duration.ofMinutes(1));

    void add(long nanos, int tokens, int output) {
      minuteOutput.add(nanos, output);
      second.add(nanos, 1);
      minute.add(nanos, 1);
      minuteTokens.add(nanos, tokens);
    }

    boolean haveRoom(long nanos, int tokens, int output, Behavior limits) {
      return (limits.quota == 0 || second.sum(nanos) < limits.quota)
          && (limits.requestsPerMinute == 0 || minute.sum(nanos) < limits.requestsPerMinute)
          && (limits.tokensPerMinute == 0
              || minuteTokens.sum(nanos) + tokens <= limits.tokensPerMinute)
          && (limits.outputTokensPerMinute == 0
              || minuteOutput.sum(nanos) + output <= limits.outputTokensPerMinute);
    }
  }
}
