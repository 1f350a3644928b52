package dev.lanternfish.operators;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.exec.OperatorContext;
import dev.lanternfish.exec.driver.Pipeline;
import dev.lanternfish.exec.pipeline.OperatorPlanner;
import dev.lanternfish.exec.pipeline.TaskPlanner;
import dev.lanternfish.expr.nearest.Codebook;
import dev.lanternfish.operators.aggregate.Aggregation;
import dev.lanternfish.operators.join.HashJoin;
import dev.lanternfish.operators.join.KeptOrder;
import dev.lanternfish.operators.sort.Sorter;
import dev.lanternfish.operators.sort.TopRows;
import dev.lanternfish.operators.stage.PacedOperator;
import dev.lanternfish.operators.stage.Runs;
import dev.lanternfish.operators.stage.Stage;
import dev.lanternfish.operators.stage.StageOperator;
import dev.lanternfish.operators.window.Windowing;
import dev.lanternfish.plan.Aggregate;
import dev.lanternfish.plan.Join;
import dev.lanternfish.plan.PlanNode;
import dev.lanternfish.plan.Sort;
import dev.lanternfish.plan.SortKey;
import dev.lanternfish.plan.TopK;
import dev.lanternfish.plan.Window;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Maps the plan nodes that hold rows to their operators, and deals the rows among a task's drivers.
 */
public final class HoldingOperators implements OperatorPlanner {
  private final IdentityHashMap<PlanNode, HashJoin> joins = new IdentityHashMap<>();
  private final Function<String, Optional<Codebook>> codebooks;

  /** Takes a way to read the codebook of a vector index, by its key. */
  public HoldingOperators(Function<String, Optional<Codebook>> codebooks) {
    this.codebooks = codebooks;
  }

  @Override
  public Optional<Pipeline> plan(PlanNode node, TaskPlanner planner) {
    return Optional.ofNullable(
        switch (node) {
          case Aggregate aggregate -> aggregate(aggregate, planner);
          case Join join -> join(join, planner);
          case Sort sort when sort.presorted() > 0 -> sortRuns(sort, planner);
          case Sort sort ->
              planner.merge(
                  then(planner.plan(sort.input()), context -> sorter(sort, context)),
                  sort.types(),
                  sort.keys());
          case TopK top -> topK(top, planner);
          case Window window when window.isPaced() ->
              planner
                  .plan(window.input())
                  .then(
                      Pipeline.HOLDING_BYTES,
                      context -> {
                        Windowing stage = new Windowing(window, context);
                        return new PacedOperator(
                            stage, row -> row.only(window.partitionBy()), stage::inputFor);
                      });
          case Window window ->
              then(
                  planner.partition(
                      planner.plan(window.input()), window.input().types(), window.partitionBy()),
                  context -> new Windowing(window, context));
          default -> null;
        });
  }

  private static Pipeline aggregate(Aggregate node, TaskPlanner planner) {
    Pipeline input = planner.plan(node.input());
    if (node.isPaced()) {
      return input.then(
          Pipeline.HOLDING_BYTES,
          context ->
              new Runs(node.input().types(), node.keys(), () -> new Aggregation(node, context))
                  .ofGroups());
    }
    if (node.step() == Aggregate.Step.PARTIAL) {
      return then(input, context -> new Aggregation(node, context));
    }
    Optional<Aggregate> partial =
        input.drivers() > 1 ? Aggregation.partialStepOf(node) : Optional.empty();
    if (partial.isEmpty()) {
      return complete(input, node, planner);
    }
    Aggregate last =
        new Aggregate(
            partial.get(),
            Aggregate.Step.FINAL,
            IntStream.range(0, node.keys().size()).boxed().toList(),
            partial.get().calls());
    return complete(then(input, context -> new Aggregation(partial.get(), context)), last, planner);
  }

  private static Pipeline complete(Pipeline input, Aggregate node, TaskPlanner planner) {
    return then(
        planner.partition(input, node.input().types(), node.keys()),
        context -> new Aggregation(node, context));
  }

  private Pipeline join(Join node, TaskPlanner planner) {
    Pipeline right = planner.gather(planner.plan(node.right()));
    Pipeline left = planner.plan(node.left());
    HashJoin join = new HashJoin(node, left.drivers(), codebooks);
    joins.put(node, join);
    join.scanFilter().ifPresent(planner.scanFilters()::add);
    planner.end(right.then(Pipeline.HOLDING_BYTES, join::builder));
    return left.then(Pipeline.HOLDING_BYTES, join::prober);
  }

  private Pipeline sortRuns(Sort sort, TaskPlanner planner) {
    Pipeline input = planner.plan(sort.input());
    if (sort.presorted() == sort.keys().size()) {
      HashJoin join = requireNonNull(joins.get(sort.input()));
      return input.then(
          Pipeline.HOLDING_BYTES, context -> KeptOrder.above(join, () -> sorter(sort, context)));
    }
    List<Integer> keys = sort.keys().stream().limit(sort.presorted()).map(SortKey::column).toList();
    return input.then(
        Pipeline.HOLDING_BYTES,
        context -> new Runs(sort.types(), keys, () -> sorter(sort, context)).ofRows());
  }

  private static Stage sorter(Sort sort, OperatorContext context) {
    return new Sorter(sort.types(), sort.keys(), context, context.memory());
  }

  private static Pipeline topK(TopK node, TaskPlanner planner) {
    Function<OperatorContext, Stage> top = context -> new TopRows(node, context);
    Pipeline each = then(planner.plan(node.input()), top);
    return each.drivers() == 1 ? each : then(planner.gather(each), top);
  }

  private static Pipeline then(Pipeline input, Function<OperatorContext, Stage> stage) {
    return input.then(Pipeline.HOLDING_BYTES, context -> new StageOperator(stage.apply(context)));
  }
}
