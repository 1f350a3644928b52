package dev.lanternfish.exec.pipeline;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.exec.TaskContext;
import dev.lanternfish.exec.driver.Pipeline;
import dev.lanternfish.exec.exchange.HeldPages;
import dev.lanternfish.plan.PlanNode;
import dev.lanternfish.plan.SortKey;
import java.util.List;
import java.util.function.Supplier;

/**
 * Lays out one task's pipelines. Rows are in order only within a driver, so a node whose output has
 * an order must end in one driver. The methods that move rows between drivers end the pipeline that
 * they are given, or return it as it is if it already suits.
 */
public interface TaskPlanner {
  TaskContext task();

  /** How many drivers a pipeline may have. */
  int drivers();

  /** The pipeline that puts out a node's rows. */
  Pipeline plan(PlanNode node);

  /** All the rows, behind a buffer that is bounded in bytes. Each page goes to one new driver. */
  Pipeline buffer(Pipeline input, int readers);

  /** All the rows, in one driver. */
  Pipeline gather(Pipeline input);

  /** All the rows in one driver, in the order that each of the input's drivers has them in. */
  Pipeline merge(Pipeline input, List<SqlType> types, List<SortKey> keys);

  /** The rows of one input after those of another, in one driver. */
  Pipeline concatenate(List<Pipeline> inputs);

  /** The rows dealt out so that those with equal keys meet in one driver. No keys gather. */
  Pipeline partition(Pipeline input, List<SqlType> types, List<Integer> keys);

  /** The rows, kept for any number of readers. They are there once operators are being created. */
  Supplier<HeldPages> hold(Pipeline input);

  /** The dynamic filters on the task's scan. Operators add theirs while they are planned. */
  List<ScanFilter> scanFilters();

  /** Ends a pipeline whose last operator puts out nothing, such as a join's build side. */
  void end(Pipeline pipeline);
}
