package dev.lanternfish.operators.recursion;

import dev.lanternfish.exec.TaskContext;
import dev.lanternfish.exec.driver.DriverGroup;
import dev.lanternfish.exec.driver.DriverPool;
import dev.lanternfish.exec.driver.Pipeline;
import dev.lanternfish.exec.exchange.ExchangeSink;
import dev.lanternfish.exec.exchange.ExchangeSource;
import dev.lanternfish.exec.exchange.HeldPages;
import dev.lanternfish.exec.exchange.Inlet;
import dev.lanternfish.exec.exchange.PageQueue;
import dev.lanternfish.exec.memory.TaskMemory;
import dev.lanternfish.exec.pipeline.FragmentPlanner;
import dev.lanternfish.exec.pipeline.OperatorPlanner;
import dev.lanternfish.exec.pipeline.TaskPlanner;
import dev.lanternfish.plan.PlanNode;
import dev.lanternfish.plan.Recursion;
import dev.lanternfish.plan.RoundSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Plans a {@link Recursion}, and each of its rounds as a small task of its own. */
public final class RecursionOperators implements OperatorPlanner {
  private static final long RESULT_BYTES = 1 << 20;

  private final Supplier<List<OperatorPlanner>> planners;
  private final Supplier<DriverPool> pool;

  /**
   * @param planners new ones for a round, for every kind of node that a step may have
   * @param pool asked for once the task runs
   */
  public RecursionOperators(Supplier<List<OperatorPlanner>> planners, Supplier<DriverPool> pool) {
    this.planners = planners;
    this.pool = pool;
  }

  @Override
  public Optional<Pipeline> plan(PlanNode node, TaskPlanner planner) {
    if (!(node instanceof Recursion recursion)) {
      return Optional.empty();
    }
    List<Supplier<HeldPages>> invariants =
        recursion.invariants().stream().map(input -> planner.hold(planner.plan(input))).toList();
    Supplier<HeldPages> none = () -> new HeldPages(planner.task(), 0);
    long roundBytes =
        layOut(
                recursion,
                planner.task(),
                Collections.nCopies(1 + invariants.size(), none),
                none::get)
            .minimumBytes();
    return Optional.of(
        planner
            .gather(planner.plan(recursion.start()))
            .then(
                roundBytes,
                context -> {
                  // Each round's own account takes over what was admitted for it.
                  context.memory().close();
                  List<HeldPages> held = invariants.stream().map(Supplier::get).toList();
                  Function<HeldPages, Round> step =
                      last -> start(recursion, context.task(), roundBytes, last, invariants);
                  return recursion.eachRow()
                      ? new EachRowOperator(context.task(), held, step)
                      : new RecursionOperator(recursion, context.task(), held, step);
                }));
  }

  private Round start(
      Recursion recursion,
      TaskContext outer,
      long minimumBytes,
      HeldPages last,
      List<Supplier<HeldPages>> invariants) {
    TaskMemory memory = outer.memory().forSubtask(minimumBytes);
    try {
      PageQueue rows = new PageQueue(memory.reserve(), RESULT_BYTES, 1);
      List<Supplier<HeldPages>> inputs = new ArrayList<>(List.of(() -> last));
      inputs.addAll(invariants);
      DriverGroup drivers =
          layOut(recursion, outer.with(memory), inputs, () -> rows).createDrivers();
      drivers.start(pool.get());
      return new Round(rows, drivers.done(), memory);
    } catch (RuntimeException e) {
      memory.close();
      throw e;
    }
  }

  private FragmentPlanner layOut(
      Recursion recursion,
      TaskContext task,
      List<Supplier<HeldPages>> given,
      Supplier<Inlet> result) {
    List<Supplier<HeldPages>> parts = new ArrayList<>();
    IntFunction<Supplier<HeldPages>> inputs =
        source -> source < 0 ? parts.get(-source - 1) : given.get(source);
    OperatorPlanner sources =
        (node, planner) ->
            node instanceof RoundSource source
                ? Optional.of(
                    planner.gather(
                        new Pipeline(source.sources().size())
                            .then(
                                context ->
                                    new ExchangeSource(
                                        inputs
                                            .apply(source.sources().get(context.driver()))
                                            .get()
                                            .open()))))
                : Optional.empty();
    PlanNode step = recursion.parts().getLast();
    FragmentPlanner planner =
        new FragmentPlanner(
            step, task, 1, Stream.concat(Stream.of(sources), planners.get().stream()).toList());
    for (PlanNode part : recursion.parts().subList(0, recursion.parts().size() - 1)) {
      parts.add(planner.hold(planner.plan(part)));
    }
    planner.end(
        planner
            .gather(planner.plan(step))
            .then(_ -> new ExchangeSink.ToAll(List.of(result.get()))));
    return planner;
  }
}
