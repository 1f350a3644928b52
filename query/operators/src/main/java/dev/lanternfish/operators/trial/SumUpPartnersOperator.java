package dev.lanternfish.operators.trial;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.exec.Operator;
import dev.lanternfish.exec.OperatorContext;
import dev.lanternfish.exec.page.RowCodec;
import dev.lanternfish.operators.aggregate.Aggregation;
import dev.lanternfish.operators.stage.Pages;
import dev.lanternfish.operators.stage.Stage;
import dev.lanternfish.plan.Aggregate;
import dev.lanternfish.plan.SumUpPartners;
import dev.lanternfish.plan.TrialNode;
import dev.lanternfish.plan.ValueRows;
import io.trino.spi.Page;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Aggregates the partners that pass, and puts out each row whose search has ended. */
final class SumUpPartnersOperator implements Operator {
  private final SumUpPartners node;
  private final TrialLevel level;
  private final OperatorContext context;
  private final Aggregate aggregate;
  private final RowCodec owners;
  private final RowCodec partners;
  private final RowCodec results;
  private boolean inputEnded;

  SumUpPartnersOperator(
      SumUpPartners node, TrialNode opener, TrialLevel level, OperatorContext context) {
    this.node = node;
    this.level = level;
    this.context = context;
    level.hasAggregates = !node.calls().isEmpty();
    List<SqlType> types = node.calls().isEmpty() ? List.of() : node.input().types();
    aggregate =
        new Aggregate(
            new ValueRows(types, List.of()), Aggregate.Step.SINGLE, List.of(), node.calls());
    owners = RowCodec.ofAllColumns(opener.input().types());
    partners = RowCodec.ofAllColumns(types);
    results = RowCodec.ofAllColumns(aggregate.types());
  }

  @Override
  public boolean needsInput() {
    return !level.hasRipe();
  }

  @Override
  public void addInput(Page page) {
    level.close(page, node.trial(), node.test(), partners);
  }

  @Override
  public void finish() {
    inputEnded = true;
  }

  @Override
  public @Nullable Page getOutput() {
    if (!level.hasRipe()) {
      return null;
    }
    List<TrialSearch> ended = new ArrayList<>();
    List<byte[]> totals = new ArrayList<>();
    for (long bytes = 0;
        level.hasRipe() && bytes < TrialLevel.PAGE_BYTES && ended.size() < TrialLevel.PAGE_ROWS; ) {
      TrialSearch search = level.takeRipe();
      accumulate(search);
      if (search.isOver()) {
        level.remove(search);
        ended.add(search);
        totals.add(totalsOf(search));
        bytes += search.row.length + totals.getLast().length;
      }
    }
    Page rows =
        new Page(ended.size(), owners.decode(Lists.transform(ended, search -> search.row)))
            .appendColumn(Values.block(SqlType.BIGINT, Lists.transform(ended, TrialSearch::passes)))
            .appendColumn(
                Values.block(SqlType.BIGINT, Lists.transform(ended, TrialSearch::lastPass)));
    return Pages.sideBySide(rows, new Page(ended.size(), results.decode(totals)));
  }

  private void accumulate(TrialSearch search) {
    while (!search.passedRows.isEmpty()) {
      List<byte[]> rows = level.takeRows(search);
      if (!node.calls().isEmpty()) {
        totalsSoFar(search)
            .add(new Page(rows.size(), partners.decode(rows)))
            .forEachRemaining(_ -> {});
      }
    }
  }

  private byte[] totalsOf(TrialSearch search) {
    if (node.calls().isEmpty()) {
      return new byte[0];
    }
    SharedProgress shared = search.progress;
    if (shared != null && shared.totals instanceof byte[] known) {
      return known;
    }
    Iterator<Page> pages = totalsSoFar(search).finish();
    search.totals = null;
    byte[] totals =
        results.encode(
            Streams.stream(pages).filter(page -> page.getPositionCount() > 0).toList().getFirst(),
            0);
    if (shared != null) {
      shared.totals = totals;
    }
    return totals;
  }

  private Stage totalsSoFar(TrialSearch search) {
    if (search.totals == null) {
      search.totals = new Aggregation(aggregate, context);
    }
    return search.totals;
  }

  @Override
  public boolean isFinished() {
    return inputEnded && !level.hasRipe();
  }
}
