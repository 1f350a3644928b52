package dev.lanternfish.operators.trial;

import com.google.common.collect.Lists;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.exec.Operator;
import dev.lanternfish.exec.OperatorContext;
import dev.lanternfish.exec.page.RowCodec;
import dev.lanternfish.plan.TryPartners;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** Begins a search for each row, and repeats the row for each trial that the search opens. */
final class TryPartnersOperator implements Operator {
  private static final int REMEMBERED_GROUPS = 1024;

  private final TryPartners node;
  private final TrialLevel owners;
  private final TrialLevel level;
  private final RowCodec codec;
  private final @Nullable RowCodec groups;

  /** The least recently used comes first. */
  private final SequencedMap<Slice, SharedProgress> progress = new LinkedHashMap<>(16, 0.75f, true);

  private boolean inputEnded;

  TryPartnersOperator(
      TryPartners node, TrialLevel owners, TrialLevel level, OperatorContext context) {
    level.chargeTo(context);
    this.node = node;
    this.owners = owners;
    this.level = level;
    groups = node.sharedBy() == null ? null : new RowCodec(node.input().types(), node.sharedBy());
    codec = RowCodec.ofAllColumns(node.input().types());
  }

  /** Guesses may wait for a needed row, so they alone must not keep it out. */
  @Override
  public boolean needsInput() {
    return level.hasOnlyGuesses() || level.reserve();
  }

  @Override
  public void addInput(Page page) {
    for (int position = 0; position < page.getPositionCount(); position++) {
      if (owners.find(page.getBlock(node.owner()), position) instanceof Trial owner) {
        level.begin(
            owner,
            codec.encode(page, position),
            count(page.getBlock(node.size()), position),
            count(page.getBlock(node.wanted()), position),
            progressOf(page, position));
      }
    }
  }

  private @Nullable SharedProgress progressOf(Page page, int position) {
    // A row that needs no lookup has no size, and its empty totals are not its group's.
    if (groups == null || count(page.getBlock(node.size()), position) <= 0) {
      return null;
    }
    if (progress.size() > REMEMBERED_GROUPS) {
      progress.pollFirstEntry();
    }
    return progress.computeIfAbsent(
        Slices.wrappedBuffer(groups.encode(page, position)), _ -> new SharedProgress());
  }

  private static long count(Block counts, int position) {
    return Values.read(SqlType.BIGINT, counts, position) instanceof Long count ? count : 0;
  }

  @Override
  public void finish() {
    inputEnded = true;
  }

  @Override
  public @Nullable Page getOutput() {
    List<Trial> trials = level.openTrials(level.reserve());
    return trials.isEmpty()
        ? null
        : new Page(trials.size(), codec.decode(Lists.transform(trials, trial -> trial.search.row)))
            .appendColumn(
                Values.block(SqlType.BIGINT, Lists.transform(trials, trial -> trial.number)))
            .appendColumn(Values.block(SqlType.BIGINT, Lists.transform(trials, trial -> trial.id)));
  }

  @Override
  public boolean isFinished() {
    return inputEnded && level.isEmpty();
  }
}
