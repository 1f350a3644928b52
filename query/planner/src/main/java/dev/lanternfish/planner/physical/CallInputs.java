package dev.lanternfish.planner.physical;

import dev.lanternfish.plan.Fragment.Placement;
import dev.lanternfish.plan.Partitioning;
import dev.lanternfish.plan.PlanNode;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.logical.Rel;
import dev.lanternfish.planner.cost.Estimate;
import dev.lanternfish.planner.cost.Estimator;
import java.util.List;
import java.util.Optional;

/**
 * Brings rows to calls that ask about all of them, so that many workers can ask. A job stages each
 * exchange in the store, so one below its calls also lets it ask in pieces.
 */
record CallInputs(FlowBuilder flows, Estimator estimator, int workers, boolean job) {
  /** One task asks about fewer rows and bytes than these as fast as several would. */
  private static final double FEW_ROWS = 10_000;

  private static final double FEW_BYTES = 16 << 20;

  /** A job can redo no less than a split. */
  private static final double MOST_JOB_SPLIT_ROWS = 400_000;

  /** Where fewer of a scan's rows reach the calls, one task reads too slowly to fill a quota. */
  private static final double LEAST_SHARE_FOR_ONE_READER = 0.02;

  /** As many as ask at first. */
  private static final int ASKING_WORKERS = 8;

  Flow calls(Rel.Calls calls, Flow input, CallPlanner planner) {
    if (input.node().isPaced() || (input.ordered() && !job)) {
      return planner.calls(calls, input);
    }
    if (input.ordered()) {
      return staged(planner.calls(calls, staged(input)));
    }
    return planner.calls(
        calls,
        needsSpreading(calls, input)
            ? flows.send(input, Partitioning.SPREAD, Placement.WORKERS)
            : input);
  }

  /**
   * The input of a job's calls that a LIMIT stops. Their pieces read one after the other, straight
   * from a scan where they can, since staging reads all of a table however few rows are wanted.
   */
  Flow forLimitedPieces(Rel.Calls calls, Flow input) {
    Optional<Scan> scan = streamedScan(input.node()).filter(_ -> input.isDistributed());
    if (scan.isEmpty()) {
      return staged(input);
    }
    double rows = estimator.of(calls.input()).rows();
    return rows < LEAST_SHARE_FOR_ONE_READER * flows.estimatedRows(scan.get())
            || rows * estimator.largestSplitShare(scan.get()) > MOST_JOB_SPLIT_ROWS
        ? staged(input)
        : new Flow(input.node(), input.columns(), Placement.SINGLE, List.of(), false);
  }

  Flow staged(Flow input) {
    return flows.send(input, Partitioning.GATHER, Placement.SINGLE).withOrder(input.ordered());
  }

  private boolean needsSpreading(Rel.Calls calls, Flow input) {
    Estimate rows = estimator.of(calls.input());
    if (!input.isDistributed()) {
      return job || rows.rows() > FEW_ROWS;
    }
    Optional<Scan> scan = streamedScan(input.node());
    if (scan.isEmpty()) {
      return job;
    }

    double bytes = rows.bytes(input.columns());
    if (rows.rows() <= FEW_ROWS && bytes <= FEW_BYTES) {
      return false;
    }
    double share = estimator.largestSplitShare(scan.get());
    boolean uneven =
        share * Math.min(workers, ASKING_WORKERS) > 1.5
            && (share * rows.rows() > FEW_ROWS || share * bytes > FEW_BYTES);
    return uneven || (job && share * rows.rows() > MOST_JOB_SPLIT_ROWS);
  }

  /** The scan whose rows reach a node one by one, past any joins with small sides. */
  private static Optional<Scan> streamedScan(PlanNode node) {
    return node instanceof Scan scan
        ? Optional.of(scan)
        : node.inputs().stream().findFirst().flatMap(CallInputs::streamedScan);
  }
}
