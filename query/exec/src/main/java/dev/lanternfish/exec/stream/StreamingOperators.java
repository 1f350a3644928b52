package dev.lanternfish.exec.stream;

import com.google.common.collect.Lists;
import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.exec.Operator;
import dev.lanternfish.exec.driver.Pipeline;
import dev.lanternfish.exec.pipeline.OperatorPlanner;
import dev.lanternfish.exec.pipeline.TaskPlanner;
import dev.lanternfish.expr.ConstantFolder;
import dev.lanternfish.plan.Concatenation;
import dev.lanternfish.plan.Cutoff;
import dev.lanternfish.plan.Filter;
import dev.lanternfish.plan.Generate;
import dev.lanternfish.plan.GroupingSets;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.PlanNode;
import dev.lanternfish.plan.Project;
import dev.lanternfish.plan.ValueRows;
import io.trino.spi.Page;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntPredicate;

/** Plans the nodes that pass rows on as they come. */
public final class StreamingOperators implements OperatorPlanner {
  private static final int VALUE_ROWS_PER_PAGE = 1024;

  private final Map<Generate, IntPredicate> columnsRead = new IdentityHashMap<>();

  @Override
  public Optional<Pipeline> plan(PlanNode node, TaskPlanner planner) {
    StatementContext statement = planner.task().statement();
    return Optional.ofNullable(
        switch (node) {
          case Filter _, Project _ -> {
            Transform transform = Transform.of(node);
            if (transform.input() instanceof Generate generate) {
              columnsRead.put(generate, transform::reads);
            }
            yield planner.plan(transform.input()).then(_ -> transforming(transform, statement));
          }
          case Limit limit ->
              planner.gather(planner.plan(limit.input())).then(_ -> new LimitOperator(limit));
          case Cutoff cutoff -> planner.plan(cutoff.input()).then(_ -> new CutoffOperator(cutoff));
          case Generate generate -> {
            IntPredicate read = Objects.requireNonNullElse(columnsRead.remove(generate), _ -> true);
            yield planner
                .plan(generate.input())
                .then(
                    _ ->
                        new StreamingOperator(new GeneratedPages(generate, read, statement))
                            .passingOn(row -> row));
          }
          case GroupingSets sets ->
              planner
                  .plan(sets.input())
                  .then(_ -> new StreamingOperator(new GroupingSetPages(sets)));
          case Concatenation all ->
              planner.concatenate(all.inputs().stream().map(planner::plan).toList());
          case ValueRows values -> new Pipeline(1).then(_ -> source(values, statement));
          default -> null;
        });
  }

  private static Operator transforming(Transform transform, StatementContext statement) {
    StreamingOperator operator =
        transform.mayInflate()
            ? new StreamingOperator(new SlicedPages(transform, statement))
            : StreamingOperator.mapping(transform.compile(statement)::process);
    return operator.passingOn(row -> transform.passOn(row, statement));
  }

  private static Operator source(ValueRows values, StatementContext statement) {
    List<Page> pages =
        Lists.transform(
            Lists.partition(values.rows(), VALUE_ROWS_PER_PAGE),
            rows ->
                Values.page(
                    values.types(), rows.stream().map(row -> evaluate(row, statement)).toList()));
    return new PagesSource(pages.iterator());
  }

  private static List<?> evaluate(List<Expr> row, StatementContext statement) {
    return row.stream().map(value -> ConstantFolder.evaluate(value, statement)).toList();
  }
}
