package dev.lanternfish.operators.trial;

import com.google.common.math.LongMath;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.exec.Operator;
import dev.lanternfish.exec.OperatorContext;
import dev.lanternfish.exec.PendingFailure;
import dev.lanternfish.exec.page.RowCodec;
import dev.lanternfish.operators.stage.Pages;
import dev.lanternfish.plan.KeepCandidates;
import dev.lanternfish.plan.Limit;
import io.trino.spi.Page;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Puts out the candidates that pass, in order, and tells their search what the LIMIT lacks. */
final class KeepCandidatesOperator implements Operator {
  private final KeepCandidates node;
  private final TrialLevel level;
  private final TrialSearch search;
  private final RowCodec codec;
  private final byte[] nulls;
  private long outputRows;
  private boolean inputEnded;

  /** A new one earns the driver another turn, in which more candidates can be tried. */
  private CompletableFuture<?> raised = NOT_BLOCKED;

  KeepCandidatesOperator(
      KeepCandidates node, TrialLevel level, TrialSearch search, OperatorContext context) {
    this.node = node;
    this.level = level;
    this.search = search;
    codec = RowCodec.ofAllColumns(node.types());
    nulls = codec.encode(Pages.nulls(node.types(), 1), 0);
    level.chargeTo(context);
  }

  @Override
  public boolean needsInput() {
    return true;
  }

  @Override
  public void addInput(Page page) {
    level.close(page, node.trial(), node.test(), codec);
    level.reserve();
  }

  @Override
  public void finish() {
    inputEnded = true;
  }

  @Override
  public @Nullable Page getOutput() {
    List<byte[]> rows = level.takeRows(search);
    // An empty one ends a run of ties.
    outputRows += rows.stream().filter(row -> row.length > 0).count();
    rows.replaceAll(row -> row.length == 0 ? nulls : row);
    return rows.isEmpty() ? null : new Page(rows.size(), codec.decode(rows));
  }

  @Override
  public long pace(long lackingRows) {
    // The sort above asks for more until it sees the end of its ties, which will come unasked.
    if (!search.isInTies() && search.want(LongMath.saturatedAdd(outputRows, lackingRows))) {
      raised = CompletableFuture.completedFuture(null);
    }
    return Limit.ALL;
  }

  @Override
  public @Nullable PendingFailure failedRow() {
    return search.passedRows.isEmpty() && search.failure() instanceof SqlException cause
        ? new PendingFailure(cause, Map.of())
        : null;
  }

  @Override
  public CompletableFuture<?> blocked() {
    return raised;
  }

  @Override
  public boolean isFinished() {
    return inputEnded && search.isIdle() && search.passedRows.isEmpty();
  }
}
