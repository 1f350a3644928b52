package dev.lanternfish.exec.match;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * One group, from its first row until its result leaves.
 *
 * <p>Its rows are tested in waves of half as many as have failed so far, or as many as must yet
 * pass. So a small group wastes no call, a large one takes few round trips, and a second run asks
 * about the same rows.
 */
final class Group {
  /** After this many failures a wave no longer waits for its slowest answer. */
  private static final long SLIDING_ROWS = 256;

  final long number;
  final byte[] keys;

  /** The rows that have not been let through yet. */
  final ArrayDeque<byte[]> parked = new ArrayDeque<>();

  private long sentRows;
  private long answeredRows;
  private long allowedRows;
  private long lackingMatches;
  private boolean ended;
  private long failedRows;
  private boolean anyFalse;

  Group(long number, byte[] keys, long matches) {
    allowedRows = matches;
    lackingMatches = matches;
    this.number = number;
    this.keys = keys;
  }

  boolean canSend() {
    return !parked.isEmpty() && sentRows < allowedRows;
  }

  byte[] send() {
    sentRows++;
    return parked.remove();
  }

  long awaitedRows() {
    return sentRows - answeredRows;
  }

  void answer(@Nullable Boolean passed) {
    answeredRows++;
    lackingMatches -= Boolean.TRUE.equals(passed) ? 1 : 0;
    failedRows += Boolean.TRUE.equals(passed) ? 0 : 1;
    anyFalse |= Boolean.FALSE.equals(passed);
    if (answeredRows == allowedRows || failedRows >= SLIDING_ROWS) {
      allowedRows = answeredRows + Math.max(lackingMatches, failedRows / 2);
    }
  }

  /** Notes that its last row has arrived. */
  void end() {
    ended = true;
  }

  boolean hasEnough() {
    return lackingMatches <= 0;
  }

  boolean isDecided() {
    return hasEnough() || (ended && parked.isEmpty() && awaitedRows() == 0);
  }

  /** Null if every test was NULL. */
  @Nullable Boolean result() {
    return hasEnough() || anyFalse ? hasEnough() : null;
  }
}
