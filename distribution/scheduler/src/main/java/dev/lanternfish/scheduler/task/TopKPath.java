package dev.lanternfish.scheduler.task;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.exec.stream.Transform;
import dev.lanternfish.expr.PageProcessor;
import dev.lanternfish.expr.library.Functions;
import dev.lanternfish.plan.Filter;
import dev.lanternfish.plan.PlanNode;
import dev.lanternfish.plan.Project;
import dev.lanternfish.plan.TopK;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import io.trino.spi.connector.SourcePage;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;

/** The projections and filters between a task's scan and the top-k that takes its rows. */
final class TopKPath {
  final TopK top;

  /** From the scan upwards. */
  private final List<Transform> steps;

  /** Compiled steps serve one thread at a time. */
  private final Queue<List<PageProcessor>> idle = new ConcurrentLinkedQueue<>();

  private final StatementContext statement;

  private TopKPath(TopK top, List<Transform> steps, StatementContext statement) {
    this.top = top;
    this.steps = steps;
    this.statement = statement;
  }

  /** Empty if anything else lies between, or anything that cannot safely be computed twice. */
  static Optional<TopKPath> between(
      PlanNode scanned, PlanNode consumer, StatementContext statement) {
    if (!(consumer instanceof TopK top) || top.count() == 0 || top.keys().isEmpty()) {
      return Optional.empty();
    }
    List<Transform> steps = new ArrayList<>();
    for (PlanNode node = top.input(); !node.equals(scanned); node = steps.getFirst().input()) {
      Transform step =
          switch (node) {
            case Project project -> new Transform(project.input(), null, project.expressions());
            case Filter filter when !filter.isBarrier() -> Transform.of(filter);
            default -> null;
          };
      if (step == null
          || step.mayInflate()
          || Stream.concat(Stream.ofNullable(step.filter()), step.projections().stream())
              .anyMatch(Functions::isVolatile)) {
        return Optional.empty();
      }
      steps.addFirst(step);
    }
    return Optional.of(new TopKPath(top, steps, statement));
  }

  boolean filters() {
    return steps.stream().anyMatch(step -> step.filter() != null);
  }

  /** The first sort key, as it is written where it is computed. */
  Expr key(Transform scan) {
    int column = top.keys().getFirst().column();
    for (Transform step : steps.reversed()) {
      if (!(step.projections().get(column) instanceof Expr.ColumnRef below)) {
        return step.projections().get(column);
      }
      column = below.index();
    }
    return scan.projections().get(column);
  }

  /** The same key over the scan's own columns. Many steps can make it very large. */
  Expr keyOverScan(Transform scan) {
    Expr key = new Expr.ColumnRef(top.keys().getFirst().column(), SqlType.DOUBLE);
    for (Transform step : steps.reversed()) {
      key = inline(key, step);
    }
    return inline(key, scan);
  }

  private static Expr inline(Expr value, Transform below) {
    return value instanceof Expr.ColumnRef column
        ? below.projections().get(column.index())
        : value.mapArguments(argument -> inline(argument, below));
  }

  /** That key for each row of a scanned page that reaches the top-k. Thread-safe. */
  Block keysOf(Page scanned) {
    List<PageProcessor> compiled =
        Objects.requireNonNullElseGet(
            idle.poll(), () -> steps.stream().map(step -> step.compile(statement)).toList());
    Page page = scanned;
    for (PageProcessor step : compiled) {
      page = step.process(SourcePage.create(page));
    }
    idle.add(compiled);
    return page.getBlock(top.keys().getFirst().column());
  }
}
