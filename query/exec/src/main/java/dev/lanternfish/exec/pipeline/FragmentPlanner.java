package dev.lanternfish.exec.pipeline;

import com.google.common.base.Suppliers;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.exec.TaskContext;
import dev.lanternfish.exec.driver.DriverGroup;
import dev.lanternfish.exec.driver.Pipeline;
import dev.lanternfish.exec.exchange.ConcatenatedSource;
import dev.lanternfish.exec.exchange.ExchangeSink;
import dev.lanternfish.exec.exchange.ExchangeSource;
import dev.lanternfish.exec.exchange.HashSink;
import dev.lanternfish.exec.exchange.HeldPages;
import dev.lanternfish.exec.exchange.MergeSource;
import dev.lanternfish.exec.exchange.PageQueue;
import dev.lanternfish.plan.PlanNode;
import dev.lanternfish.plan.SortKey;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Lays out the pipelines of one task, and works out the memory that it must be admitted with. */
public final class FragmentPlanner implements TaskPlanner {
  private static final long QUEUE_BYTES = 1 << 20;

  private final TaskContext task;
  private final int drivers;
  private final List<OperatorPlanner> planners;
  private final Map<PlanNode, Integer> positions = new IdentityHashMap<>();
  private final List<Pipeline> pipelines = new ArrayList<>();
  private final List<ScanFilter> scanFilters = new ArrayList<>();
  private long queueBytes;

  /**
   * @param drivers how many drivers a pipeline may have
   * @param planners asked in turn about each node
   */
  public FragmentPlanner(
      PlanNode root, TaskContext task, int drivers, List<OperatorPlanner> planners) {
    this.task = task;
    this.drivers = drivers;
    this.planners = planners;
    root.descendants().forEach(node -> positions.put(node, positions.size()));
  }

  @Override
  public TaskContext task() {
    return task;
  }

  @Override
  public int drivers() {
    return drivers;
  }

  @Override
  public Pipeline plan(PlanNode node) {
    Pipeline pipeline =
        planners.stream()
            .flatMap(planner -> planner.plan(node, this).stream())
            .findFirst()
            .orElseThrow(() -> SqlException.unsupported(node.getClass().getSimpleName()));
    pipeline.countAs(positions.getOrDefault(node, -1));
    return pipeline;
  }

  @Override
  public Pipeline buffer(Pipeline input, int readers) {
    Supplier<List<PageQueue>> queue = queues(1, input.drivers());
    end(input.then(_ -> new ExchangeSink.ToAll(queue.get())));
    return new Pipeline(readers).then(_ -> new ExchangeSource(queue.get().getFirst()));
  }

  @Override
  public Pipeline gather(Pipeline input) {
    return input.drivers() == 1 ? input : buffer(input, 1);
  }

  @Override
  public Pipeline merge(Pipeline input, List<SqlType> types, List<SortKey> keys) {
    if (input.drivers() == 1) {
      return input;
    }
    Supplier<List<PageQueue>> queues = queues(input.drivers(), 1);
    end(input.then(context -> new ExchangeSink.ToAll(List.of(queues.get().get(context.driver())))));
    return new Pipeline(1).then(_ -> new MergeSource(queues.get(), types, keys));
  }

  @Override
  public Pipeline concatenate(List<Pipeline> inputs) {
    List<Supplier<List<PageQueue>>> queues = new ArrayList<>();
    for (Pipeline input : inputs) {
      Supplier<List<PageQueue>> queue = queues(1, input.drivers());
      end(input.then(_ -> new ExchangeSink.ToAll(queue.get())));
      queues.add(queue);
    }
    return new Pipeline(1)
        .then(
            _ ->
                new ConcatenatedSource(
                    queues.stream().map(queue -> queue.get().getFirst()).toList()));
  }

  @Override
  public Pipeline partition(Pipeline input, List<SqlType> types, List<Integer> keys) {
    if (keys.isEmpty() || drivers == 1) {
      return gather(input);
    }
    Supplier<List<PageQueue>> queues = queues(drivers, input.drivers());
    end(
        input.then(
            HashSink.BUFFER_BYTES,
            context ->
                new HashSink(queues.get(), types, keys, HashSink.Level.DRIVERS, context.memory())));
    return new Pipeline(drivers)
        .then(context -> new ExchangeSource(queues.get().get(context.driver())));
  }

  @Override
  public Supplier<HeldPages> hold(Pipeline input) {
    Supplier<HeldPages> held = Suppliers.memoize(() -> new HeldPages(task, input.drivers()));
    end(input.then(_ -> new ExchangeSink.ToAll(List.of(held.get()))));
    return held;
  }

  /** Made with the operators, after admission. */
  private Supplier<List<PageQueue>> queues(int count, int writers) {
    queueBytes += count * QUEUE_BYTES;
    return Suppliers.memoize(
        () ->
            Stream.generate(
                    () -> new PageQueue(task.memory().reserve(QUEUE_BYTES), QUEUE_BYTES, writers))
                .limit(count)
                .toList());
  }

  @Override
  public List<ScanFilter> scanFilters() {
    return scanFilters;
  }

  @Override
  public void end(Pipeline pipeline) {
    pipelines.add(pipeline);
  }

  /** What the task must be admitted with before {@link #createDrivers}. */
  public long minimumBytes() {
    return queueBytes + pipelines.stream().mapToLong(Pipeline::minimumBytes).sum();
  }

  /** The pipeline that was ended last must be the one that puts out the task's rows. */
  public DriverGroup createDrivers() {
    return new DriverGroup(pipelines, positions.size(), task);
  }
}
