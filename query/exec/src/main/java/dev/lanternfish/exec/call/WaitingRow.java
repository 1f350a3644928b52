package dev.lanternfish.exec.call;

import dev.lanternfish.core.Spool;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.CallPages;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A row inside the call operator. Each call holds the row itself, so an answer has no way to reach
 * another.
 */
final class WaitingRow {
  static final byte[] NO_COLUMNS = {};
  private static final @Nullable Answer[] NO_ANSWERS = {};

  enum Fate {
    UNDECIDED,
    KEPT,
    DROPPED
  }

  /** Its number from {@link EarlierRowKeys}, if it has one. */
  final long key;

  Fate fate = Fate.UNDECIDED;
  CompiledSteps.@Nullable Stop stop;

  /** The columns that it needs at its stop, or once it is kept, those to put out. */
  byte[] carried = NO_COLUMNS;

  /** Where those columns are instead, if they are long and many rows wait. */
  Spool.@Nullable Entry spooled;

  /** The start of each call's text, if a failure is to quote it. */
  byte @Nullable [][] openings;

  /** A hash of each call's text, if the plan has copies of one of them. */
  long @Nullable [] hashes;

  /** Its calls at its stop. */
  List<CallPages.OpenCall> calls = List.of();

  // Kept by the LimitWindow.
  long startedAt;
  boolean needed;
  int hedges;

  /** What it counts for in the operator's reservation. */
  long bytes;

  /** What its columns and texts may take on disk. */
  long diskBytes;

  /** Fails the statement, if rows leave in order and this one's turn comes. */
  @Nullable SqlException failure;

  // One for each question at its stop, and how many of those are still to come.
  @Nullable Answer[] answers = NO_ANSWERS;
  int openCalls;

  WaitingRow(long key) {
    this.key = key;
  }

  /** Gives up the columns that it has waited with. */
  byte[] takeCarried() {
    Spool.Entry entry = spooled;
    if (entry == null) {
      return carried;
    }
    spooled = null;
    byte[] columns = entry.read();
    entry.release();
    return columns;
  }

  /** The size of the row once it is put together again. */
  long fullBytes() {
    return bytes + (spooled == null ? 0 : spooled.length());
  }

  void decide(Fate decided) {
    fate = decided;
    carried = NO_COLUMNS;
    answers = NO_ANSWERS;
    calls = List.of();
    openings = null;
  }
}
