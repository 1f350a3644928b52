package dev.lanternfish.operators.stage;

import dev.lanternfish.exec.PendingFailure;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;

/** Runs a stage that holds some rows back, between a LIMIT and the calls that it paces. */
public final class PacedOperator extends StageOperator {
  private final GroupedStage stage;
  private final UnaryOperator<PendingFailure> keysInOutput;
  private final LongUnaryOperator inputRows;

  /**
   * @param keysInOutput moves the keys of a row's group to their output columns, and drops the rest
   * @param inputRows how many more rows to ask for, from how many are lacking
   */
  public PacedOperator(
      GroupedStage stage, UnaryOperator<PendingFailure> keysInOutput, LongUnaryOperator inputRows) {
    super(stage);
    this.stage = stage;
    this.keysInOutput = keysInOutput;
    this.inputRows = inputRows;
  }

  /**
   * For a stage that puts out each of its rows, but needs later ones first. Many rows in few pages
   * may all stem from one answer, so they are no reason to read far ahead.
   */
  public static long inputFor(long lackingRows, long heldRows, long heldPages) {
    long ahead = (long) (Math.min(heldRows, heldPages * heldPages) * Search.READ_AHEAD);
    return Math.max(lackingRows - heldRows, Math.max(1, ahead));
  }

  @Override
  public PendingFailure endGroupsBefore(PendingFailure next) {
    if (stage.waitsFor(next)) {
      putOut(stage.finish());
    }
    return keysInOutput.apply(next);
  }

  @Override
  public long pace(long lackingRows) {
    return lackingRows == 0 ? 0 : inputRows.applyAsLong(lackingRows);
  }
}
