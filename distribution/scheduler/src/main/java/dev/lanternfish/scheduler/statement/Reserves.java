package dev.lanternfish.scheduler.statement;

import com.google.common.collect.Sets;
import dev.lanternfish.exec.memory.Reserve;
import dev.lanternfish.plan.Aggregate;
import dev.lanternfish.plan.Generate;
import dev.lanternfish.plan.Join;
import dev.lanternfish.plan.Limit;
import dev.lanternfish.plan.LimitReach;
import dev.lanternfish.plan.PlanNode;
import dev.lanternfish.plan.Recursion;
import dev.lanternfish.plan.TableWrite;
import dev.lanternfish.plan.TopK;
import dev.lanternfish.scheduler.Submitter;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Decides which {@link Reserve} of memory a statement may draw on, once it is opened. */
final class Reserves {
  private static final long FEW_CALLS = 2000;
  static final long FEW_SCANNED_ROWS = 2_000_000;

  /** A cursor's tasks end by themselves if its rows fit in the buffers on their way. */
  static final long FEW_RESULT_ROWS = 1000;

  private Reserves() {}

  static Reserve of(ScheduledStatement statement, Submitter submitter) {
    if (statement.workload().job()) {
      return Reserve.JOB;
    }
    if (!isBounded(statement)) {
      return statement.isPaced() ? Reserve.CURSOR : Reserve.NONE;
    }
    return submitter.isAdministrator() ? Reserve.ADMINISTRATOR : Reserve.SMALL;
  }

  /** Whether its result is sure to fit in the buffers on its way, unless the rows are very wide. */
  static boolean returnsFewRows(ScheduledStatement statement) {
    boolean multiplies = statement.has(Generate.class) || statement.has(Recursion.class);
    return statement.has(TableWrite.class)
        || hasRootNode(statement, Reserves::isSmallLimit)
        || hasRootNode(statement, node -> node instanceof Aggregate all && all.keys().isEmpty())
        || (statement.splitRows() <= FEW_RESULT_ROWS && !multiplies);
  }

  /** Whether the root is such a node, or only passes on its rows. */
  private static boolean hasRootNode(ScheduledStatement statement, Predicate<PlanNode> wanted) {
    PlanNode node = statement.plan.root().root();
    while (!wanted.test(node) && node.inputs().size() == 1 && !(node instanceof Generate)) {
      node = node.inputs().getFirst();
    }
    return wanted.test(node);
  }

  private static boolean isSmallLimit(PlanNode node) {
    return (node instanceof Limit limit && limit.count() <= FEW_RESULT_ROWS)
        || (node instanceof TopK top && top.count() <= FEW_RESULT_ROWS);
  }

  /** Whether its plan alone shows that it will soon end, which is all there is to go by so far. */
  private static boolean isBounded(ScheduledStatement statement) {
    List<PlanNode> limits =
        statement
            .plan
            .root()
            .root()
            .descendants()
            .filter(node -> node instanceof Limit limit && limit.count() <= FEW_RESULT_ROWS)
            .toList();
    boolean limited = !limits.isEmpty();
    Set<PlanNode> stopped = Sets.newIdentityHashSet();
    limits.stream().flatMap(new LimitReach(statement.plan)::from).forEach(stopped::add);
    // A join holds one side whole, however few of its rows are read.
    boolean stopsEarly =
        limited
            && !statement.has(Join.class)
            && statement.plan.fragments().stream()
                .flatMap(each -> each.scan().stream())
                .allMatch(stopped::contains);
    boolean mayIdle = statement.isPaced() && !limited && statement.splitRows() > FEW_RESULT_ROWS;
    return !mayIdle
        && statement.plan.estimatedCalls() <= FEW_CALLS
        && (stopsEarly || statement.splitRows() <= FEW_SCANNED_ROWS);
  }
}
