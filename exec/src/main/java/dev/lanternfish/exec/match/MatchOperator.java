package dev.lanternfish.exec.match;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.exec.Operator;
import dev.lanternfish.exec.page.RowCodec;
import dev.lanternfish.plan.FirstMatch;
import dev.lanternfish.plan.GroupGate;
import dev.lanternfish.plan.Limit;
import io.trino.spi.Page;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Tells each group how its rows' tests came out, and puts out the groups that are decided. */
final class MatchOperator implements Operator {
  private final OpenGroups groups;
  private final RowCodec keys;
  private boolean inputEnded;

  /** A new one earns the driver another turn, in which the gate can open more groups. */
  private CompletableFuture<?> raised = NOT_BLOCKED;

  MatchOperator(FirstMatch node, OpenGroups groups) {
    this.groups = groups;
    GroupGate gate = GroupGate.below(node);
    keys = new RowCodec(gate.types(), gate.keys());
  }

  @Override
  public boolean needsInput() {
    return !groups.hasResult();
  }

  @Override
  public void addInput(Page page) {
    groups.answer(page);
  }

  @Override
  public void finish() {
    inputEnded = true;
  }

  @Override
  public @Nullable Page getOutput() {
    List<Group> decided = groups.take(GateOperator.PAGE_BYTES);
    return decided.isEmpty()
        ? null
        : new Page(decided.size(), keys.decode(decided.stream().map(group -> group.keys).toList()))
            .appendColumn(
                Values.block(SqlType.BOOLEAN, decided.stream().map(Group::result).toList()));
  }

  @Override
  public long pace(long lackingRows) {
    if (groups.want(lackingRows)) {
      raised = CompletableFuture.completedFuture(null);
    }
    return Limit.ALL;
  }

  @Override
  public CompletableFuture<?> blocked() {
    return raised;
  }

  @Override
  public boolean isFinished() {
    return inputEnded && !groups.hasResult();
  }
}
