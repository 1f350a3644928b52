package dev.lanternfish.cluster.simulation;

/** One direction of a route. What is sent during a cut comes out all at once when it heals. */
final class Path {
  private long cutUntil;

  void cutUntil(long time) {
    cutUntil = Math.max(cutUntil, time);
  }

  /** How long something that is sent now is held back. */
  long delay(long now) {
    return Math.max(0, cutUntil - now);
  }
}
