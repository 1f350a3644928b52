package dev.lanternfish.scheduler.task;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.exec.Operator;
import dev.lanternfish.exec.driver.Pipeline;
import dev.lanternfish.exec.exchange.HashSink;
import dev.lanternfish.exec.pipeline.TaskPlanner;
import dev.lanternfish.plan.TableWrite;
import dev.lanternfish.tables.Storage;
import dev.lanternfish.tables.iceberg.Partitioner;
import dev.lanternfish.tables.iceberg.TableSink;
import io.trino.spi.Page;
import io.trino.spi.block.LongArrayBlock;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Adds a column that picks the writer of each row. Rows that are scattered over many partitions go
 * to their partition's, so that a task makes one file for each. Others stay with their driver,
 * since a few partitions would leave most writers idle.
 */
final class PartitionRouter implements Operator {
  private final Partitioner partitioner;
  private final long ownKey;
  private @Nullable Page output;
  private boolean inputEnded;

  private PartitionRouter(Partitioner partitioner, long ownKey) {
    this.partitioner = partitioner;
    this.ownKey = ownKey;
  }

  /** The rows for a write's drivers, which ignore a column after the table's. */
  static Pipeline route(TableWrite write, TaskPlanner planner, Storage storage) {
    Pipeline rows = planner.plan(write.input());
    if (rows.drivers() == 1 || !TableSink.Descriptor.of(write.target()).partitioned()) {
      return rows;
    }
    List<SqlType> types = write.input().types();
    return planner.partition(
        rows.then(
            context ->
                new PartitionRouter(
                    storage.partitioner(write.target()),
                    HashSink.keyFor(context.driver() % planner.drivers(), planner.drivers()))),
        Stream.concat(types.stream(), Stream.of(SqlType.BIGINT)).toList(),
        List.of(types.size()));
  }

  @Override
  public boolean needsInput() {
    return output == null;
  }

  @Override
  public void addInput(Page page) {
    long[] keys = new long[page.getPositionCount()];
    if (partitioner.isScattered(page)) {
      Arrays.setAll(keys, position -> partitioner.hash(page, position));
    } else {
      Arrays.fill(keys, ownKey);
    }
    output = page.appendColumn(new LongArrayBlock(keys.length, Optional.empty(), keys));
  }

  @Override
  public @Nullable Page getOutput() {
    Page page = output;
    output = null;
    return page;
  }

  @Override
  public void finish() {
    inputEnded = true;
  }

  @Override
  public boolean isFinished() {
    return inputEnded && output == null;
  }
}
