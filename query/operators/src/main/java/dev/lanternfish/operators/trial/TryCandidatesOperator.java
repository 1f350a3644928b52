package dev.lanternfish.operators.trial;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.exec.Operator;
import dev.lanternfish.exec.PendingFailure;
import dev.lanternfish.exec.page.RowOrder;
import dev.lanternfish.plan.TryCandidates;
import io.trino.spi.Page;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Holds each candidate back until its search may try it. */
final class TryCandidatesOperator implements Operator {
  private final TrialLevel level;
  private final TrialSearch search;
  private final @Nullable RowOrder ties;
  private @Nullable Page lastRow;
  private @Nullable Page input;
  private boolean inputEnded;

  TryCandidatesOperator(TryCandidates node, TrialLevel level, TrialSearch search) {
    ties = node.ties().isEmpty() ? null : RowOrder.ofKeys(node.types(), node.ties());
    this.level = level;
    this.search = search;
  }

  @Override
  public boolean needsInput() {
    return input == null;
  }

  @Override
  public void addInput(Page page) {
    input = page;
  }

  @Override
  public void finish() {
    inputEnded = true;
  }

  @Override
  public @Nullable Page getOutput() {
    Page page = input;
    // Rows that have passed and were not taken show that the reader has stopped.
    if (page == null || !search.passedRows.isEmpty()) {
      return null;
    }
    int rows = page.getPositionCount();
    boolean room = level.reserve();
    List<Long> ids = new ArrayList<>();
    while (ids.size() < Math.min(rows, TrialLevel.PAGE_ROWS)) {
      if (ties != null) {
        boolean tied = lastRow != null && ties.compare(lastRow, 0, page, ids.size()) == 0;
        search.expect(tied ? TrialSearch.Next.TIED : TrialSearch.Next.APART);
      }
      if (!search.canOpen() || !(room || search.isIdle())) {
        break;
      }
      lastRow = ties == null ? null : page.getRegion(ids.size(), 1);
      ids.add(level.openTrial(search).id);
    }
    if (ids.isEmpty()) {
      return null;
    }
    input = ids.size() == rows ? null : page.getRegion(ids.size(), rows - ids.size());
    return page.getRegion(0, ids.size()).appendColumn(Values.block(SqlType.BIGINT, ids));
  }

  @Override
  public long pace(long lackingRows) {
    return search.lacking();
  }

  @Override
  public @Nullable PendingFailure endGroupsBefore(PendingFailure next) {
    return search.isIdle() && search.passedRows.isEmpty() ? next.only(List.of()) : null;
  }

  @Override
  public boolean isFinished() {
    return inputEnded && input == null;
  }
}
