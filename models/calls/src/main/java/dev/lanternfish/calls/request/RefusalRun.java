package dev.lanternfish.calls.request;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Notices when a model gets nothing but 429s, as when it has a limit of its own that is spent. It
 * is then sent little, and its refusals no longer slow the gateway's other models.
 */
final class RefusalRun {
  private static final long SHUT_AFTER = SECONDS.toNanos(2);
  private static final long FORGOTTEN_AFTER = SECONDS.toNanos(30);

  /** Refusals come back before answers do, so nearly all that was sent must have been refused. */
  private static final double SHUT_SHARE = 0.9;

  private long since;
  private long lastRefusedAt;
  private long sent;
  private long refused;

  void sent() {
    sent++;
  }

  void refused(long now) {
    if (refused == 0 || now - lastRefusedAt > FORGOTTEN_AFTER) {
      since = now;
      sent = 1;
      refused = 0;
    }
    refused++;
    lastRefusedAt = now;
  }

  /** A slow answer to a request from before the run says nothing about it. */
  void taken(long sentAt) {
    refused = sentAt >= since ? 0 : refused;
  }

  boolean isShut(long now) {
    return refused > 1
        && lastRefusedAt - since > SHUT_AFTER
        && now - lastRefusedAt <= FORGOTTEN_AFTER
        && refused >= SHUT_SHARE * sent;
  }
}
