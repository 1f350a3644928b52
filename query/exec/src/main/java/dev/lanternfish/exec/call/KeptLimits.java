package dev.lanternfish.exec.call;

import dev.lanternfish.exec.Operator;
import dev.lanternfish.exec.driver.Pipeline;
import dev.lanternfish.exec.memory.Reservation;
import dev.lanternfish.exec.pipeline.OperatorPlanner;
import dev.lanternfish.exec.pipeline.TaskPlanner;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.PlanNode;
import io.trino.spi.Page;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Plans the LIMITs that give a replay the rows that they chose before, which may have been paid
 * for. They pass on no row until they have them all, as far as memory allows.
 *
 * @param plain plans a LIMIT that keeps nothing
 */
public record KeptLimits(Map<Limit, KeptRows> kept, OperatorPlanner plain)
    implements OperatorPlanner {
  private static final long MAX_BYTES = 16 << 20;

  @Override
  public Optional<Pipeline> plan(PlanNode node, TaskPlanner planner) {
    return node instanceof Limit limit && kept.get(limit) instanceof KeptRows rows
        ? plain
            .plan(limit, planner)
            .map(
                chosen ->
                    chosen.then(
                        LimitBuffer.MINIMUM_BYTES,
                        context -> new Leader(rows, limit.count(), context.memory())))
        : Optional.empty();
  }

  private static final class Leader implements Operator {
    private final KeptRows kept;
    private final Reservation memory;
    private final ArrayDeque<Page> output = new ArrayDeque<>();
    private long lackingRows;
    private long bytes;
    private boolean holding = true;
    private boolean inputEnded;

    Leader(KeptRows kept, long count, Reservation memory) {
      this.kept = kept;
      this.memory = memory;
      lackingRows = count;
      kept.pages().ifPresent(output::addAll);
      if (!output.isEmpty()) {
        memory.forceResize(output.stream().mapToLong(Page::getRetainedSizeInBytes).sum());
        finish();
      }
    }

    @Override
    public boolean needsInput() {
      return !inputEnded && (holding || output.isEmpty());
    }

    /** Too few rows are not kept: they are all that there are, so a replay finds them again. */
    @Override
    public void addInput(Page page) {
      output.add(page);
      lackingRows -= page.getPositionCount();
      bytes += page.getRetainedSizeInBytes();
      holding = holding && bytes <= MAX_BYTES && memory.tryResize(bytes);
      if (holding && lackingRows == 0) {
        kept.keep(List.copyOf(output));
      }
    }

    @Override
    public void finish() {
      inputEnded = true;
      holding = false;
    }

    @Override
    public @Nullable Page getOutput() {
      return holding ? null : output.poll();
    }

    @Override
    public boolean isFinished() {
      return inputEnded && output.isEmpty();
    }
  }
}
