package dev.lanternfish.scheduler.task;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.exec.pipeline.ScanFilter;
import dev.lanternfish.plan.Scan;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/** Adds the bounds of a task's dynamic filters to its scan, so that they prune as constants do. */
final class NarrowedScan {
  private NarrowedScan() {}

  /**
   * @param announce is given the condition, if it says more than the scan's own
   */
  static CompletableFuture<Scan> of(
      Scan scan, List<ScanFilter> filters, Function<Expr, CompletableFuture<?>> announce) {
    return CompletableFuture.allOf(
            filters.stream().map(ScanFilter::ready).toArray(CompletableFuture[]::new))
        .thenCompose(
            _ -> {
              List<Expr> bounds = filters.stream().flatMap(each -> each.bounds().stream()).toList();
              if (bounds.isEmpty()) {
                return completedFuture(scan);
              }
              Expr all =
                  new Expr.Special(
                      Expr.Form.AND,
                      Stream.concat(Stream.ofNullable(scan.filter()), bounds.stream()).toList(),
                      SqlType.BOOLEAN);
              return announce
                  .apply(all)
                  .thenApply(_ -> new Scan(scan.source(), scan.columns(), all));
            });
  }
}
