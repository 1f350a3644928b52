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

  /**
   * @param tied whether it is needed if the row before it is
   */
  record Row(byte[] bytes, boolean tied) {}

  final long number;
  final byte[] keys;

  /** The rows that have not been let through yet. */
  final ArrayDeque<Row> parked = new ArrayDeque<>();

  /** The rows that have passed, where they must wait for earlier groups. */
  final ArrayDeque<byte[]> passed = new ArrayDeque<>();

  private final boolean hasTies;
  private long sentRows;
  private long answeredRows;
  private long allowedRows;
  private long lackingMatches;
  private boolean ended;
  private boolean knownDecided;
  private long failedRows;
  private boolean anyFalse;

  Group(long number, byte[] keys, long matches, boolean hasTies) {
    this.hasTies = hasTies;
    allowedRows = matches;
    lackingMatches = matches;
    this.number = number;
    this.keys = keys;
  }

  boolean canSend() {
    return !parked.isEmpty() && (hasEnough() ? parked.element().tied : sentRows < allowedRows);
  }

  /** Whether the next row that can be sent is needed, whatever the awaited answers are. */
  boolean needsNext() {
    return hasEnough() || surplusRows() < 0;
  }

  Row send() {
    sentRows++;
    return parked.remove();
  }

  long awaitedRows() {
    return sentRows - answeredRows;
  }

  /** How many of the awaited rows would pass in vain if all passed. Below 0, more are needed. */
  long surplusRows() {
    return awaitedRows() - Math.max(lackingMatches, 0);
  }

  void answer(@Nullable Boolean test) {
    answeredRows++;
    lackingMatches -= Boolean.TRUE.equals(test) ? 1 : 0;
    failedRows += Boolean.TRUE.equals(test) ? 0 : 1;
    anyFalse |= Boolean.FALSE.equals(test);
    if (answeredRows == allowedRows || failedRows >= SLIDING_ROWS) {
      allowedRows = answeredRows + Math.max(lackingMatches, failedRows / 2);
    }
  }

  /** Notes that its last row has arrived. */
  void end() {
    ended = true;
  }

  private boolean hasEnough() {
    return lackingMatches <= 0;
  }

  /** Whether no more of its rows will be sent. */
  boolean isDecided() {
    if (hasEnough()) {
      return !hasTies || knownDecided || (parked.isEmpty() ? ended : !parked.element().tied);
    }
    return ended && parked.isEmpty() && awaitedRows() == 0;
  }

  boolean isWaitingForRows() {
    return !isDecided() && parked.isEmpty() && awaitedRows() == 0;
  }

  /** True once, when it is first found to be decided. */
  boolean isNewlyDecided() {
    boolean before = knownDecided;
    knownDecided = isDecided();
    return knownDecided && !before;
  }

  /** Whether no more answers will come. A row that passes late may precede those that did. */
  boolean isComplete() {
    return isDecided() && awaitedRows() == 0;
  }

  /** Null if every test was NULL. */
  @Nullable Boolean result() {
    return hasEnough() || anyFalse ? hasEnough() : null;
  }
}
