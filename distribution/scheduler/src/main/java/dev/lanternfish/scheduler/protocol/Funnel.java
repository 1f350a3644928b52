package dev.lanternfish.scheduler.protocol;

import dev.lanternfish.exec.call.RowCount.Seen;

/**
 * How a task's input has narrowed down to answers so far.
 *
 * @param scanned the rows of its splits that it has read or skipped
 * @param reached the rows that have passed all before its first calls
 * @param started those that the calls have taken up. Under a CASE, not all need an answer.
 * @param asked the answers that its rows have asked for
 * @param answered those that have come
 */
public record Funnel(Seen scanned, long reached, Seen started, long asked, long answered) {
  public static final Funnel NONE = new Funnel(Seen.NONE, 0, Seen.NONE, 0, 0);

  /** Whether it is done with any row. */
  public boolean hasAdvanced() {
    return scanned.rows() > 0 && (reached == 0 || answered > 0);
  }

  public Funnel plus(Funnel other) {
    return new Funnel(
        scanned.plus(other.scanned),
        reached + other.reached,
        started.plus(other.started),
        asked + other.asked,
        answered + other.answered);
  }
}
