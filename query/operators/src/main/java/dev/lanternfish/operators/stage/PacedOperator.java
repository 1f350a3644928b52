package dev.lanternfish.operators.stage;

import java.util.function.LongUnaryOperator;

/** Runs a stage that holds some rows back, between a LIMIT and the calls that it paces. */
public final class PacedOperator extends StageOperator {
  private final LongUnaryOperator inputRows;

  /**
   * @param inputRows how many more rows to ask for, from how many are lacking
   */
  public PacedOperator(Stage stage, LongUnaryOperator inputRows) {
    super(stage);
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
  public long pace(long lackingRows) {
    return lackingRows == 0 ? 0 : inputRows.applyAsLong(lackingRows);
  }
}
