package dev.lanternfish.scheduler.statement;

import dev.lanternfish.core.model.Answer;
import dev.lanternfish.plan.DistributedPlan;
import dev.lanternfish.scheduler.protocol.Report;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Sums over the latest reports of an attempt's nodes. */
record Tally(DistributedPlan plan, List<Report> reports) {
  long bufferedBytes() {
    return reports.stream().mapToLong(Report::bufferedBytes).sum();
  }

  long processedRows() {
    return tasks().mapToLong(Report.Task::processedRows).sum();
  }

  long writtenRows() {
    return tasks().mapToLong(Report.Task::writtenRows).sum();
  }

  Map<Answer.Reason, Long> failedRows() {
    Map<Answer.Reason, Long> sums = new EnumMap<>(Answer.Reason.class);
    tasks()
        .forEach(
            task ->
                task.failedRows().forEach((reason, rows) -> sums.merge(reason, rows, Long::sum)));
    return sums;
  }

  List<List<Long>> rowsByNode() {
    List<long[]> sums =
        plan.fragments().stream()
            .map(each -> new long[(int) each.root().descendants().count()])
            .toList();
    for (Report.Task task : tasks().toList()) {
      for (int node = 0; node < task.rowsByNode().size(); node++) {
        sums.get(task.fragment())[node] += task.rowsByNode().get(node);
      }
    }
    return sums.stream().map(rows -> Arrays.stream(rows).boxed().toList()).toList();
  }

  private Stream<Report.Task> tasks() {
    return reports.stream().flatMap(report -> report.tasks().stream());
  }
}
