package dev.lanternfish.calls.route;

/**
 * How promptly one worker's call loop has answered pings of late. It counts the asker's beats and
 * not time, so that a pause of the asker condemns no worker.
 */
final class Pulse {
  static final int BEATS_REMEMBERED = 20;

  /** A worker is pinged for so many beats after a small statement has last needed it. */
  private static final int BEATS_WATCHED = 100;

  /** A bit for each beat, the latest lowest. It is set if a ping was still open then. */
  private int missed;

  private int beatsLeft;
  private boolean pingOpen;

  void watch() {
    beatsLeft = BEATS_WATCHED;
  }

  boolean isWatched() {
    return beatsLeft > 0;
  }

  /** For a worker that is watched. */
  void beat() {
    missed =
        --beatsLeft == 0 ? 0 : (missed << 1 | (pingOpen ? 1 : 0)) & (1 << BEATS_REMEMBERED) - 1;
  }

  int missedBeats() {
    return Integer.bitCount(missed);
  }

  /** Says whether a ping is to be sent, which it is unless one is open. */
  boolean tryPing() {
    boolean idle = !pingOpen;
    pingOpen = true;
    return idle;
  }

  void ponged() {
    pingOpen = false;
  }
}
