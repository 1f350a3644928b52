package dev.lanternfish.exec.stream;

import dev.lanternfish.exec.driver.Pipeline;
import dev.lanternfish.exec.pipeline.OperatorPlanner;
import dev.lanternfish.exec.pipeline.TaskPlanner;
import dev.lanternfish.plan.PlanNode;
import dev.lanternfish.plan.RowIds;
import io.airlift.slice.Slices;
import io.trino.spi.Page;
import io.trino.spi.block.VariableWidthBlock;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/** Plans {@link RowIds}. An id is the task's number and then a count, both big-endian. */
public final class RowIdOperators implements OperatorPlanner {
  private static final int ID_BYTES = 2 * Long.BYTES;

  private final long task;
  private final AtomicLong count = new AtomicLong();

  /**
   * @param task a number that no other task of the same fragment has
   */
  public RowIdOperators(long task) {
    this.task = task;
  }

  @Override
  public Optional<Pipeline> plan(PlanNode node, TaskPlanner planner) {
    return node instanceof RowIds ids
        ? Optional.of(
            planner
                .plan(ids.input())
                .then(_ -> StreamingOperator.mapping(this::numbered).passingOn(row -> row)))
        : Optional.empty();
  }

  private Page numbered(Page page) {
    int rows = page.getPositionCount();
    long first = count.getAndAdd(rows);
    ByteBuffer ids = ByteBuffer.allocate(rows * ID_BYTES);
    int[] offsets = new int[rows + 1];
    for (int row = 0; row < rows; row++) {
      offsets[row + 1] = ids.putLong(task).putLong(first + row).position();
    }
    return page.appendColumn(
        new VariableWidthBlock(rows, Slices.wrappedBuffer(ids.array()), offsets, Optional.empty()));
  }
}
