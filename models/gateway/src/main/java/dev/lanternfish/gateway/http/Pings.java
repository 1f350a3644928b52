package dev.lanternfish.gateway.http;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Proves arrivals on one HTTP/2 connection: what was written before a PING has arrived once that is
 * answered. One is open at a time, since servers take a flood of them for an attack.
 */
final class Pings {
  private final List<Exchange> written = new ArrayList<>();
  private final List<Exchange> pinged = new ArrayList<>();
  private long number;
  private long sentAt;

  void written(Exchange exchange) {
    written.add(exchange);
  }

  /** Has the writer send a PING with this number, if one is wanted and none is open. */
  void sendIfDue(LongConsumer writer) {
    if (!isOpen() && isWanted()) {
      pinged.addAll(written);
      written.clear();
      sentAt = System.nanoTime();
      writer.accept(++number);
    }
  }

  void answered(long answeredNumber) {
    if (answeredNumber == number) {
      arrive(pinged);
    }
  }

  /** The connection has closed, so nothing more can arrive. */
  void closed() {
    arrive(pinged);
    arrive(written);
  }

  boolean isOpen() {
    return !pinged.isEmpty();
  }

  boolean isWanted() {
    return !written.isEmpty();
  }

  long silentNanos(long now) {
    return isOpen() ? now - sentAt : 0;
  }

  private static void arrive(List<Exchange> exchanges) {
    exchanges.forEach(Exchange::arrive);
    exchanges.clear();
  }
}
