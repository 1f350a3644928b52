package dev.lanternfish.scheduler.statement;

import dev.lanternfish.core.model.Answer;
import dev.lanternfish.core.model.CopiedFailures;
import dev.lanternfish.core.model.SiteOutcomes;
import dev.lanternfish.plan.DistributedPlan;
import dev.lanternfish.scheduler.Submitter;
import dev.lanternfish.scheduler.piece.Piece;
import dev.lanternfish.scheduler.protocol.Funnel;
import dev.lanternfish.scheduler.protocol.Report;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Sums over finished pieces and the latest reports of running tasks. */
final class TaskTally {
  private final List<long[]> rowsByNode;
  private final Map<Answer.Reason, Long> failedRows = new EnumMap<>(Answer.Reason.class);
  private long bufferedBytes;
  private final Map<Integer, Funnel> funnels = new HashMap<>();
  private long writtenRows;
  private long answers;
  private boolean metTimeWord;
  private final Set<Integer> answeredSites = new HashSet<>();
  private final Map<Integer, Long> failedBySite = new HashMap<>();

  private final List<SiteOutcomes.CopiedFailure> inCopies = new ArrayList<>();

  TaskTally(DistributedPlan plan) {
    rowsByNode =
        plan.fragments().stream()
            .map(each -> new long[(int) each.root().descendants().count()])
            .toList();
  }

  void add(Report report) {
    bufferedBytes += report.bufferedBytes();
    metTimeWord |= report.metTimeWord();
    for (Report.Task task : report.tasks()) {
      funnels.merge(task.fragment(), task.funnel(), Funnel::plus);
      answers += task.answers();
      add(task.sites());
      add(task.fragment(), task.rowsByNode(), task.writtenRows(), task.failedRows());
    }
  }

  void add(int fragment, Piece piece) {
    answers += piece.answers();
    metTimeWord |= piece.metTimeWord();
    add(piece.sites());
    add(fragment, piece.rowsByNode(), piece.writtenRows(), piece.failedRows());
  }

  /** Takes one that has only finished pieces. */
  void addPieces(TaskTally finished) {
    answers += finished.answers;
    metTimeWord |= finished.metTimeWord;
    add(new SiteOutcomes(finished.answeredSites, finished.failedBySite, finished.inCopies));
    List<List<Long>> rows = finished.rowsByNode();
    for (int fragment = 0; fragment < rows.size(); fragment++) {
      add(fragment, rows.get(fragment), 0, Map.of());
    }
    add(0, List.of(), finished.writtenRows, finished.failedRows);
  }

  private void add(int fragment, List<Long> rows, long written, Map<Answer.Reason, Long> failed) {
    for (int node = 0; node < rows.size(); node++) {
      rowsByNode.get(fragment)[node] += rows.get(node);
    }
    writtenRows += written;
    failed.forEach((reason, count) -> failedRows.merge(reason, count, Long::sum));
  }

  private void add(SiteOutcomes sites) {
    answeredSites.addAll(sites.answered());
    sites.failedRows().forEach((site, rows) -> failedBySite.merge(site, rows, Long::sum));
    inCopies.addAll(sites.inCopies());
  }

  long bufferedBytes() {
    return bufferedBytes;
  }

  Funnel funnel(int fragment) {
    return funnels.getOrDefault(fragment, Funnel.NONE);
  }

  SiteOutcomes sites() {
    return new SiteOutcomes(answeredSites, failedBySite, List.of());
  }

  long answers() {
    return answers;
  }

  long writtenRows() {
    return writtenRows;
  }

  /** Like {@link #answers}, the failures count in each copy of an expression. */
  Submitter.Totals totals() {
    long failures =
        failedRows.values().stream().mapToLong(Long::longValue).sum()
            - failedRows.getOrDefault(Answer.Reason.NOT_STORED, 0L);
    return new Submitter.Totals(answers, failures, metTimeWord);
  }

  /** An input's rows count only in the copy that had most of them. */
  Map<Answer.Reason, Long> failedRows() {
    Map<Answer.Reason, Long> once = new EnumMap<>(Answer.Reason.class);
    once.putAll(failedRows);
    var copies = new CopiedFailures(Integer.MAX_VALUE);
    inCopies.forEach(copies::add);
    copies.repeatedRows().forEach((reason, rows) -> once.merge(reason, -rows, Long::sum));
    return once;
  }

  List<List<Long>> rowsByNode() {
    return rowsByNode.stream().map(rows -> Arrays.stream(rows).boxed().toList()).toList();
  }
}
