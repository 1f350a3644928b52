package dev.lanternfish.scheduler.statement;

import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.SiteOutcomes;
import dev.lanternfish.plan.DistributedPlan;
import dev.lanternfish.scheduler.piece.Piece;
import dev.lanternfish.scheduler.protocol.Report;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Sums over finished pieces and the latest reports of running tasks. */
final class Tally {
  private final List<long[]> rowsByNode;
  private final Map<Answer.Reason, Long> failedRows = new EnumMap<>(Answer.Reason.class);
  private long bufferedBytes;
  private long processedRows;
  private long writtenRows;
  private long answers;
  private SiteOutcomes sites = SiteOutcomes.NONE;

  Tally(DistributedPlan plan) {
    rowsByNode =
        plan.fragments().stream()
            .map(each -> new long[(int) each.root().descendants().count()])
            .toList();
  }

  void add(Report report) {
    bufferedBytes += report.bufferedBytes();
    for (Report.Task task : report.tasks()) {
      processedRows += task.processedRows();
      answers += task.answers();
      sites = sites.plus(task.sites());
      add(task.fragment(), task.rowsByNode(), task.writtenRows(), task.failedRows());
    }
  }

  void add(int fragment, Piece piece) {
    answers += piece.answers();
    sites = sites.plus(piece.sites());
    add(fragment, piece.rowsByNode(), piece.writtenRows(), piece.failedRows());
  }

  private void add(int fragment, List<Long> rows, long written, Map<Answer.Reason, Long> failed) {
    for (int node = 0; node < rows.size(); node++) {
      rowsByNode.get(fragment)[node] += rows.get(node);
    }
    writtenRows += written;
    failed.forEach((reason, count) -> failedRows.merge(reason, count, Long::sum));
  }

  long bufferedBytes() {
    return bufferedBytes;
  }

  long processedRows() {
    return processedRows;
  }

  SiteOutcomes sites() {
    return sites;
  }

  long answers() {
    return answers;
  }

  long writtenRows() {
    return writtenRows;
  }

  Map<Answer.Reason, Long> failedRows() {
    return failedRows;
  }

  List<List<Long>> rowsByNode() {
    return rowsByNode.stream().map(rows -> Arrays.stream(rows).boxed().toList()).toList();
  }
}
