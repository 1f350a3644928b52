package dev.lanternfish.operators.stage;

import dev.lanternfish.exec.FailedRow;
import io.trino.spi.block.Block;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;

/** Runs a stage that holds some rows back, between a LIMIT and the calls that it paces. */
public final class PacedOperator extends StageOperator {
  private final GroupedStage stage;
  private final List<Integer> keysInOutput;
  private final LongUnaryOperator inputRows;

  /**
   * @param keysInOutput the output column of each of the stage's keys
   * @param inputRows how many more rows to ask for, from how many are lacking
   */
  public PacedOperator(
      GroupedStage stage, List<Integer> keysInOutput, LongUnaryOperator inputRows) {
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
  public FailedRow endGroupsBefore(FailedRow next) {
    if (stage.waitsFor(next)) {
      putOut(stage.finish());
    }
    Map<Integer, Block> known = new HashMap<>();
    for (int i = 0; i < keysInOutput.size(); i++) {
      if (next.columns().get(stage.keys().get(i)) instanceof Block value) {
        known.put(keysInOutput.get(i), value);
      }
    }
    return new FailedRow(next.cause(), known);
  }

  @Override
  public long pace(long lackingRows) {
    return lackingRows == 0 ? 0 : inputRows.applyAsLong(lackingRows);
  }
}
