package dev.lanternfish.operators.join;

import dev.lanternfish.exec.OperatorContext;
import dev.lanternfish.operators.hash.Partitions;
import dev.lanternfish.operators.stage.Search;
import io.trino.spi.Page;

/**
 * The left rows of a spilled join that a LIMIT may stop. They are joined as soon as they may be
 * enough, at the price of reading the right rows once a round.
 */
final class Rounds {
  /** Where no calls are paced, each round has this many rows more than all before it. */
  private static final long UNPACED_ROWS = 10_000;

  private final JoinSpec spec;
  private final boolean paced;
  private final OperatorContext context;
  private final Search search = new Search();
  private RightSide.Spilled files;
  private long wantedRows = 1;
  private long heldRows;
  private long joinedRows;

  Rounds(JoinSpec spec, OperatorContext context, RightSide.Spilled files, boolean paced) {
    this.paced = paced;
    this.spec = spec;
    this.context = context;
    this.files = files;
  }

  /** How many more left rows this round needs. */
  long pace(long lackingRows) {
    wantedRows = search.nextRows(lackingRows, joinedRows);
    return Math.max(1, wantedRows - heldRows);
  }

  /** Returns whether the round is full. */
  boolean add(Page page) {
    files.left().add(page);
    heldRows += page.getPositionCount();
    return heldRows >= (paced ? wantedRows : UNPACED_ROWS + joinedRows);
  }

  boolean isEmpty() {
    return heldRows == 0;
  }

  /** This round's files. The next starts empty. */
  RightSide.Spilled take() {
    RightSide.Spilled round = files;
    files =
        new RightSide.Spilled(
            new Partitions(spec.leftTypes(), spec.leftKeys(), 0, context), round.right());
    joinedRows += heldRows;
    heldRows = 0;
    return round;
  }
}
