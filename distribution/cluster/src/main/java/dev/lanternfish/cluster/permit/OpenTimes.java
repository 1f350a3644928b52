package dev.lanternfish.cluster.permit;

import dev.lanternfish.cluster.protocol.PermitUsage;
import java.util.LinkedHashMap;
import java.util.Map;

/** How long one owner's requests stay open. */
final class OpenTimes {
  /** The weight of the newest request. */
  private static final double NEWEST = 1.0 / 64;

  private static final int TIMES_THE_MEAN = 2;

  /** When each was sent, oldest first. */
  private final Map<Object, Long> open = new LinkedHashMap<>();

  private double meanNanos;
  private long ended;

  void opened(Object request, long now) {
    open.put(request, now);
  }

  void closed(Object request, long now) {
    if (!open.isEmpty() && open.remove(request) instanceof Long sentAt) {
      meanNanos += (now - sentAt - meanNanos) * Math.max(NEWEST, 1.0 / ++ended);
    }
  }

  PermitUsage.Open report(long now) {
    long usual = (long) (TIMES_THE_MEAN * meanNanos);
    return new PermitUsage.Open(
        usual, open.values().stream().takeWhile(sentAt -> now - sentAt > usual).count());
  }
}
