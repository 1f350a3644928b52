package dev.lanternfish.cluster.simulation;

import static dev.lanternfish.cluster.protocol.Timing.MILLISECOND;
import static dev.lanternfish.cluster.protocol.Timing.SECOND;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.LongUnaryOperator;

/** The gateway: it records what arrives, and refuses what is over a limit of its own. */
final class ModelGateway {
  /**
   * One request.
   *
   * @param late written by a process that froze after it had checked its lease
   */
  record Arrival(long at, long answeredAt, long tokens, boolean refused, boolean late) {}

  final List<Arrival> arrivals = new ArrayList<>();
  private final Timeline time;
  private final Deque<Long> lastWindow = new ArrayDeque<>();
  private long perWindow = Long.MAX_VALUE;
  private long windowSeconds = 1;
  private boolean refusalsCount;
  private double randomRefusals;
  private LongUnaryOperator counting = LongUnaryOperator.identity();
  private long meanLatency = 300 * MILLISECOND;
  private long refusalLatency;

  ModelGateway(Timeline time) {
    this.time = time;
  }

  void limit(long perWindow, boolean refusalsCount) {
    this.perWindow = perWindow;
    this.refusalsCount = refusalsCount;
  }

  void takeInAny(long requests, long seconds) {
    limit(requests, false);
    windowSeconds = seconds;
  }

  void refuseAtRandom(double share) {
    randomRefusals = share;
  }

  /** Sets how many tokens it counts for a request, given the sender's estimate. */
  void count(LongUnaryOperator counting) {
    this.counting = counting;
  }

  void refuseAfter(long latency) {
    refusalLatency = latency;
  }

  void answerAfter(long meanLatency) {
    this.meanLatency = meanLatency;
  }

  Arrival arrive(long estimate, boolean late) {
    long tokens = counting.applyAsLong(estimate);
    long now = time.now();
    while (!lastWindow.isEmpty() && lastWindow.getFirst() <= now - SECOND * windowSeconds) {
      lastWindow.removeFirst();
    }
    boolean overLimit = lastWindow.size() >= perWindow;
    if (!overLimit || refusalsCount) {
      lastWindow.addLast(now);
    }
    boolean refused = overLimit || time.chance(randomRefusals);
    long latency = refused ? refusalLatency : time.between(meanLatency / 3, meanLatency * 5 / 3);
    arrivals.add(new Arrival(now, now + latency, tokens, refused, late));
    return arrivals.getLast();
  }

  List<Arrival> inLast(long nanos) {
    int first = arrivals.size();
    while (first > 0 && arrivals.get(first - 1).at() > time.now() - nanos) {
      first--;
    }
    return List.copyOf(arrivals.subList(first, arrivals.size()));
  }
}
