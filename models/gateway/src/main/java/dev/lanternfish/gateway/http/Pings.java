package dev.lanternfish.gateway.http;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Proves arrivals on one HTTP/2 connection: what was written before a PING has arrived once that is
 * answered. PINGs overlap, so that a request waits one round trip for its proof and not up to two.
 * They are spaced, and few are open, so that even a server that stalls reads no flood of them.
 */
final class Pings {
  static final int MOST_OPEN = 10;

  private record Ping(long number, long sentAt, List<Exchange> covered) {}

  private final long leastSpacing;
  private final Deque<Ping> open = new ArrayDeque<>();
  private List<Exchange> written = new ArrayList<>();
  private long number;
  private long nextAt;
  private long quickestTrip = Long.MAX_VALUE;

  Pings(long leastSpacing, long now) {
    this.leastSpacing = leastSpacing;
    nextAt = now;
  }

  long leastSpacing() {
    return leastSpacing;
  }

  void written(Exchange exchange) {
    written.add(exchange);
  }

  boolean maySend(long now) {
    return now - nextAt >= 0 && open.size() < MOST_OPEN;
  }

  /** Has the writer send a PING with this number, if one is wanted and allowed. */
  void sendIfDue(long now, LongConsumer writer) {
    if (isWanted() && maySend(now)) {
      open.add(new Ping(++number, now, written));
      written = new ArrayList<>();
      long spread = quickestTrip == Long.MAX_VALUE ? 0 : quickestTrip / (MOST_OPEN - 1);
      nextAt = now + Math.max(leastSpacing, spread);
      writer.accept(number);
    }
  }

  void answered(long answeredNumber, long now) {
    while (answeredNumber <= number && isOpen() && open.getFirst().number() <= answeredNumber) {
      Ping ping = open.removeFirst();
      quickestTrip = Math.min(quickestTrip, now - ping.sentAt());
      ping.covered().forEach(Exchange::arrive);
    }
  }

  /** The connection has closed, so nothing more can arrive. */
  void closed(long now) {
    answered(number, now);
    written.forEach(Exchange::arrive);
    written.clear();
  }

  boolean isOpen() {
    return !open.isEmpty();
  }

  boolean isWanted() {
    return !written.isEmpty();
  }

  long silentNanos(long now) {
    return isOpen() ? now - open.getFirst().sentAt() : 0;
  }
}
