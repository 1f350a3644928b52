package dev.lanternfish.operators;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.math.LongMath;
import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.core.statement.StatementContext;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.exec.SourceOperator;
import dev.lanternfish.exec.TaskContext;
import dev.lanternfish.exec.driver.DriverGroup;
import dev.lanternfish.exec.driver.DriverPool;
import dev.lanternfish.exec.driver.Pipeline;
import dev.lanternfish.exec.memory.MemoryPool;
import dev.lanternfish.exec.memory.TaskMemory;
import dev.lanternfish.exec.pipeline.FragmentPlanner;
import dev.lanternfish.exec.pipeline.TaskPlanner;
import dev.lanternfish.exec.stream.StreamingOperator;
import dev.lanternfish.exec.stream.StreamingOperators;
import dev.lanternfish.operators.stage.Pages;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.ModelCall;
import dev.lanternfish.plan.Pace;
import dev.lanternfish.plan.PlanNode;
import dev.lanternfish.plan.ValueRows;
import io.trino.spi.Page;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Runs plans over given rows on real drivers, with a chosen amount of memory. */
final class Tasks implements AutoCloseable {
  static final StatementContext STATEMENT =
      new StatementContext(
          "test",
          "coordinator",
          "ana",
          false,
          Instant.EPOCH,
          ZoneOffset.UTC,
          ModelSettings.DEFAULT);

  private static final int DRIVERS = 3;
  private static final int PAGE_ROWS = 1000;

  /** How much memory a task gets. */
  enum Memory {
    AMPLE(1L << 30),
    /** Only what admission guarantees, so that any larger input must spill. */
    SCARCE(1);

    final long bytes;

    Memory(long bytes) {
      this.bytes = bytes;
    }
  }

  private final DriverPool pool = new DriverPool(2);
  private final Map<PlanNode, List<? extends List<?>>> inputs = new IdentityHashMap<>();
  private List<? extends List<?>> pacedRows = List.of();
  private int pacedRowsGiven;
  private int pagesPutOut;
  private boolean spilled;

  PlanNode input(List<SqlType> types, List<? extends List<?>> rows) {
    PlanNode node = new ValueRows(types, List.of());
    inputs.put(node, rows);
    return node;
  }

  /** Stands for calls that a LIMIT paces: it gives a row at a time, and only when asked to. */
  PlanNode pacedInput(List<SqlType> types, List<? extends List<?>> rows) {
    List<Integer> columns = IntStream.range(0, types.size()).boxed().toList();
    pacedRows = rows;
    return new ModelCall(
        new ValueRows(types, List.of()), List.of(), columns, true, Limit.ALL, Pace.EXACT);
  }

  int pacedRowsGiven() {
    return pacedRowsGiven;
  }

  int pagesPutOut() {
    return pagesPutOut;
  }

  /** Whether the last run made a spill file. */
  boolean spilled() {
    return spilled;
  }

  List<List<Object>> run(PlanNode root, Memory memory, Path dir) {
    Path spills = dir.resolve("spills");
    List<List<Object>> output = new ArrayList<>();
    try (TaskMemory account = new MemoryPool(memory.bytes).account(STATEMENT.id(), false)) {
      FragmentPlanner planner =
          new FragmentPlanner(
              root,
              new TaskContext(STATEMENT, account, spills),
              DRIVERS,
              List.of(
                  this::source,
                  this::pacedSource,
                  new HoldingOperators(_ -> Optional.empty()),
                  new StreamingOperators()));
      planner.end(
          planner
              .gather(planner.plan(root))
              .then(
                  _ ->
                      new StreamingOperator(
                          page -> {
                            output.addAll(Values.rows(root.types(), page));
                            pagesPutOut++;
                            return Pages.none();
                          })));
      assertThat(account.tryAdmit(planner.minimumBytes())).isTrue();
      DriverGroup drivers = planner.createDrivers();
      drivers.start(pool);
      drivers.done().orTimeout(2, TimeUnit.MINUTES).join();
    }
    spilled = Files.exists(spills);
    return output;
  }

  private Optional<Pipeline> source(PlanNode node, TaskPlanner planner) {
    return Optional.ofNullable(inputs.get(node))
        .map(
            rows -> {
              Iterator<Page> pages =
                  Lists.partition(rows, PAGE_ROWS).stream()
                      .map(part -> Values.page(node.types(), part))
                      .iterator();
              return new Pipeline(DRIVERS)
                  .then(
                      _ ->
                          new SourceOperator() {
                            private boolean ended;

                            @Override
                            public Page getOutput() {
                              synchronized (pages) {
                                ended = !pages.hasNext();
                                return ended ? null : pages.next();
                              }
                            }

                            @Override
                            public boolean isFinished() {
                              return ended;
                            }
                          });
            });
  }

  private Optional<Pipeline> pacedSource(PlanNode node, TaskPlanner planner) {
    SourceOperator source =
        new SourceOperator() {
          private long wanted;

          @Override
          public Page getOutput() {
            return pacedRowsGiven < wanted
                ? Values.page(node.types(), List.of(pacedRows.get(pacedRowsGiven++)))
                : null;
          }

          @Override
          public long pace(long lackingRows) {
            wanted = LongMath.saturatedAdd(pacedRowsGiven, lackingRows);
            return 0;
          }

          @Override
          public boolean isWorking() {
            return pacedRowsGiven < wanted;
          }

          @Override
          public CompletableFuture<?> blocked() {
            return isWorking() ? CompletableFuture.completedFuture(null) : NOT_BLOCKED;
          }

          @Override
          public boolean isFinished() {
            return pacedRowsGiven == pacedRows.size();
          }
        };
    return node instanceof ModelCall
        ? Optional.of(new Pipeline(1).then(_ -> source))
        : Optional.empty();
  }

  static List<Object> row(Object... values) {
    return Arrays.asList(values);
  }

  /** Compares as multisets, and reports only the first difference. */
  static void assertSameRows(List<List<Object>> actual, List<List<Object>> expected) {
    Map<List<Object>, Integer> surplus = new HashMap<>();
    actual.forEach(row -> surplus.merge(row, 1, Integer::sum));
    expected.forEach(row -> surplus.merge(row, -1, Integer::sum));
    assertThat(surplus.entrySet().stream().filter(entry -> entry.getValue() != 0).findFirst())
        .isEmpty();
  }

  @Override
  public void close() {
    pool.close();
  }
}
