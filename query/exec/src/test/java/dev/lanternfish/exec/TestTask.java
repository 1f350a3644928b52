package dev.lanternfish.exec;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.exec.driver.DriverGroup;
import dev.lanternfish.exec.driver.DriverPool;
import dev.lanternfish.exec.driver.Pipeline;
import dev.lanternfish.exec.exchange.ExchangeSink;
import dev.lanternfish.exec.exchange.PageQueue;
import dev.lanternfish.exec.memory.MemoryPool;
import dev.lanternfish.exec.pipeline.FragmentPlanner;
import dev.lanternfish.exec.pipeline.OperatorPlanner;
import dev.lanternfish.exec.pipeline.TaskPlanner;
import dev.lanternfish.exec.stream.PagesSource;
import dev.lanternfish.exec.stream.StreamingOperators;
import dev.lanternfish.plan.PlanNode;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import io.trino.spi.Page;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Runs one fragment on real drivers. Its scan reads the given pages, and the test is its reader.
 */
public final class TestTask implements AutoCloseable {
  public static final long POOL_BYTES = 64 << 20;

  public final MemoryPool memory = new MemoryPool(POOL_BYTES);
  private final DriverPool pool = new DriverPool(3);
  private final TaskContext context;
  private final PageQueue result;
  private final int drivers;
  private final IntFunction<Iterator<Page>> pagesByDriver;
  private DriverGroup group;
  private List<SqlType> types;

  public TestTask(ModelSettings settings, int drivers, IntFunction<Iterator<Page>> pagesByDriver) {
    this.drivers = drivers;
    this.pagesByDriver = pagesByDriver;
    context =
        new TaskContext(
            statement("q", settings), memory.account("q", true), Path.of("target", "spill"));
    result = new PageQueue(context.memory().reserve(), 1 << 16, 1);
  }

  public static StatementContext statement(String id, ModelSettings settings) {
    return new StatementContext(id, "c", "ana", false, Instant.EPOCH, ZoneOffset.UTC, settings);
  }

  public static Scan scan(SqlType... types) {
    List<Column> columns = List.of(types).stream().map(type -> new Column("c", type)).toList();
    return new Scan(
        new ScanSource.Coordinator("t", columns),
        IntStream.range(0, types.length).boxed().toList(),
        null);
  }

  public TestTask start(PlanNode root, OperatorPlanner... more) {
    return startThen(root, (pipeline, _) -> pipeline, more);
  }

  /** As above, with more done to the root's pipeline before the reader. */
  public TestTask startThen(
      PlanNode root, BiFunction<Pipeline, TaskPlanner, Pipeline> then, OperatorPlanner... more) {
    List<OperatorPlanner> planners = new ArrayList<>(List.of(more));
    planners.add(new StreamingOperators());
    planners.add(
        (_, _) ->
            Optional.of(
                new Pipeline(drivers)
                    .then(each -> new PagesSource(pagesByDriver.apply(each.driver())))));
    FragmentPlanner planner = new FragmentPlanner(root, context, drivers, planners);
    planner.end(
        planner
            .gather(then.apply(planner.plan(root), planner))
            .then(_ -> new ExchangeSink.ToAll(List.of(result))));
    context.memory().tryAdmit(planner.minimumBytes());
    types = root.types();
    group = planner.createDrivers();
    group.start(pool);
    return this;
  }

  /** Blocks until at least so many rows have come, or the end. */
  public List<List<Object>> read(int rows) throws Exception {
    List<List<Object>> read = new ArrayList<>();
    while (read.size() < rows && !result.isDrained()) {
      CompletableFuture.anyOf(result.ready(), group.done()).get(30, SECONDS);
      if (group.done().isCompletedExceptionally()) {
        group.done().get();
      }
      Page page = result.poll();
      if (page != null) {
        read.addAll(Values.rows(types, page));
      }
    }
    return read;
  }

  public List<List<Object>> readAll() throws Exception {
    return read(Integer.MAX_VALUE);
  }

  public void cancel() {
    group.done().cancel(false);
    result.finishReader();
  }

  @Override
  public void close() {
    cancel();
    pool.close();
  }
}
