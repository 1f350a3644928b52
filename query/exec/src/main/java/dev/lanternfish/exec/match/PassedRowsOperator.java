package dev.lanternfish.exec.match;

import dev.lanternfish.exec.PendingFailure;
import dev.lanternfish.exec.page.RowCodec;
import dev.lanternfish.plan.FirstRows;
import io.trino.spi.Page;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tells each group how its rows' tests came out, and puts out those that pass, group by group. */
final class PassedRowsOperator extends GateSteering {
  private final RowCodec rows;

  PassedRowsOperator(FirstRows node, OpenGroups groups) {
    super(groups);
    rows = RowCodec.ofAllColumns(node.types());
  }

  @Override
  boolean hasOutput() {
    return groups.hasRowsToTake();
  }

  @Override
  public @Nullable PendingFailure failedRow() {
    return groups.failedRow();
  }

  @Override
  public PendingFailure endGroupsBefore(PendingFailure next) {
    return next;
  }

  @Override
  public void addInput(Page page) {
    groups.answerAndKeep(page, rows);
  }

  /** A page of no rows says that groups without any have made room for others. */
  @Override
  public @Nullable Page getOutput() {
    if (!hasOutput()) {
      return null;
    }
    List<byte[]> passed = groups.takeRows(GateOperator.PAGE_BYTES);
    return new Page(passed.size(), rows.decode(passed));
  }
}
