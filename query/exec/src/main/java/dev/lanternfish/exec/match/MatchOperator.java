package dev.lanternfish.exec.match;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.exec.PendingFailure;
import dev.lanternfish.exec.page.RowCodec;
import dev.lanternfish.plan.FirstMatch;
import dev.lanternfish.plan.GroupGate;
import io.trino.spi.Page;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Tells each group how its rows' tests came out, and puts out the groups that are decided. */
final class MatchOperator extends GateSteering {
  private final RowCodec keys;

  MatchOperator(FirstMatch node, OpenGroups groups) {
    super(groups);
    GroupGate gate = GroupGate.below(node);
    keys = new RowCodec(gate.types(), gate.keys());
  }

  @Override
  boolean hasOutput() {
    return groups.hasResult();
  }

  @Override
  public @Nullable PendingFailure failedRow() {
    return groups.failedRow(group -> new Page(1, keys.decode(List.of(group.keys))));
  }

  @Override
  public PendingFailure endGroupsBefore(PendingFailure next) {
    return Objects.requireNonNullElse(groups.failedAhead, next.only(List.of()));
  }

  @Override
  public void addInput(Page page) {
    groups.answer(page);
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
}
