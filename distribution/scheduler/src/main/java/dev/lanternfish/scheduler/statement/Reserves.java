package dev.lanternfish.scheduler.statement;

import dev.lanternfish.exec.memory.Reserve;
import dev.lanternfish.plan.Aggregate;
import dev.lanternfish.plan.Join;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.Sort;
import dev.lanternfish.plan.TopK;
import dev.lanternfish.plan.Window;
import dev.lanternfish.scheduler.Submitter;
import java.util.stream.Stream;

/** Decides which {@link Reserve} of memory a statement may draw on, once it is opened. */
final class Reserves {
  static final long FEW_CALLS = 2000;
  private static final long FEW_SCANNED_ROWS = 2_000_000;

  /** A cursor's tasks end by themselves if its rows fit in the buffers on their way. */
  private static final long FEW_RESULT_ROWS = 1000;

  private Reserves() {}

  static Reserve of(Statement statement, Submitter submitter) {
    if (statement.context.job()) {
      return Reserve.JOB;
    }
    if (!isSmall(statement)) {
      return statement.isPaced() ? Reserve.CURSOR : Reserve.NONE;
    }
    return submitter.isAdministrator() ? Reserve.ADMINISTRATOR : Reserve.SMALL;
  }

  private static boolean isSmall(Statement statement) {
    boolean limited =
        statement
            .plan
            .root()
            .root()
            .descendants()
            .anyMatch(node -> node instanceof Limit limit && limit.count() <= FEW_RESULT_ROWS);
    boolean stopsEarly =
        limited
            && Stream.of(Aggregate.class, Sort.class, TopK.class, Window.class, Join.class)
                .noneMatch(statement::has);
    boolean mayIdle = statement.isPaced() && !limited && statement.splitRows() > FEW_RESULT_ROWS;
    return !mayIdle
        && statement.plan.estimatedCalls() <= FEW_CALLS
        && (stopsEarly || statement.splitRows() <= FEW_SCANNED_ROWS);
  }
}
