package dev.lanternfish.exec.match;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * One group, from its first row until its result leaves.
 *
 * <p>Its rows are tested in waves of half as many as have failed so far. So a small group wastes no
 * call, a large one takes few round trips, and a second run asks about the same rows.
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
  private long allowedRows = 1;
  private boolean ended;
  private @Nullable Boolean result;

  Group(long number, byte[] keys) {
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
    if (passed != null && !hasMatch()) {
      result = passed;
    }
    if (answeredRows == allowedRows || answeredRows >= SLIDING_ROWS) {
      allowedRows = answeredRows + Math.max(1, answeredRows / 2);
    }
  }

  /** Notes that its last row has arrived. */
  void end() {
    ended = true;
  }

  boolean hasMatch() {
    return Boolean.TRUE.equals(result);
  }

  boolean isDecided() {
    return hasMatch() || (ended && parked.isEmpty() && awaitedRows() == 0);
  }

  /** Null if every test was NULL. */
  @Nullable Boolean result() {
    return result;
  }
}
