package dev.lanternfish.operators.join;

import dev.lanternfish.exec.Operator;
import dev.lanternfish.exec.OperatorContext;
import dev.lanternfish.exec.pipeline.ScanFilter;
import dev.lanternfish.expr.nearest.Codebook;
import dev.lanternfish.operators.hash.Partitions;
import dev.lanternfish.operators.stage.StageOperator;
import dev.lanternfish.plan.Join;
import dev.lanternfish.plan.TrialNode;
import java.util.Iterator;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;

/** What the one building driver and the probing drivers of a join share. */
public final class HashJoin {
  private final JoinSpec spec;
  private final CompletableFuture<RightSide> built = new CompletableFuture<>();
  private final CompletableFuture<Void> leftEnded = new CompletableFuture<>();
  private final CompletableFuture<Void> released = new CompletableFuture<>();
  private final AtomicInteger reading;
  private final AtomicInteger open;
  private final AtomicInteger nextPartition = new AtomicInteger();
  private final int probingDrivers;
  private final boolean paced;
  private final boolean inTrial;
  private final SharedPasses passes;
  private boolean ordered;
  private volatile boolean abandoned;
  private volatile boolean betweenRounds;
  private volatile boolean onSingleRow;

  public HashJoin(Join node, int probingDrivers, Function<String, Optional<Codebook>> codebooks) {
    spec = new JoinSpec(node, codebooks);
    this.probingDrivers = probingDrivers;
    paced = node.isPaced();
    inTrial = TrialNode.openerOf(node).isPresent();
    passes = new SharedPasses(spec);
    reading = new AtomicInteger(probingDrivers);
    open = new AtomicInteger(probingDrivers);
  }

  /**
   * The operator that reads the right rows. It owns their memory and files, so it lives until the
   * probes close.
   */
  public Operator builder(OperatorContext context) {
    return new StageOperator(new Build(spec, probingDrivers, context, built::complete)) {
      @Override
      public boolean isFinished() {
        return released.isDone();
      }

      @Override
      public CompletableFuture<?> blocked() {
        return released;
      }
    };
  }

  public Operator prober(OperatorContext context) {
    return new ProbeOperator(this, spec, context);
  }

  /** What the scan on the left side can use to skip rows that have no match. */
  public Optional<ScanFilter> scanFilter() {
    return KeyFilter.of(spec, built);
  }

  /** Whether a LIMIT paces the left rows, which one driver then probes. */
  boolean isPaced() {
    return paced;
  }

  /** Whether further left rows may come only once those so far have been joined. */
  boolean isInTrial() {
    return inTrial;
  }

  /** Says, before any driver runs, that a {@link KeptOrder} stands above its one prober. */
  void keepOrder() {
    ordered = true;
  }

  /** Whether the rows of a round leave out of order. Those of one left row never do. */
  boolean mixesRounds() {
    return hasSpilled() || (padsUnpacedRows() && !onSingleRow);
  }

  void setOnSingleRow(boolean now) {
    onSingleRow = now;
  }

  /** Whether padded rows are kept in place that way, for a LIMIT's pace. */
  boolean takesRowsSingly() {
    return isPaced() && !isInTrial() && spec.padsLeft();
  }

  /** Whether padded rows are put back in place by sorting each round. */
  boolean padsUnpacedRows() {
    return ordered && !paced && spec.padsLeft();
  }

  /** Whether it joins some left rows before it has them all, even if it spills. */
  boolean hasRounds() {
    return (paced || ordered) && !spec.marksRight();
  }

  /** Whether all the rows of the {@link Rounds} so far have been put out, and none of the next. */
  boolean isBetweenRounds() {
    return betweenRounds;
  }

  void setBetweenRounds(boolean now) {
    betweenRounds = now;
  }

  /** Whether left rows are set aside on disk, and so lose their order. */
  boolean hasSpilled() {
    return built.isDone() && built.resultNow().table() == null;
  }

  CompletableFuture<RightSide> built() {
    return built;
  }

  CompletableFuture<Void> leftEnded() {
    return leftEnded;
  }

  /**
   * Says that a driver will try no more left rows, and returns whether it was the last.
   *
   * @param complete false if it was stopped early, after which no right row can be called unmatched
   */
  boolean endLeft(boolean complete) {
    if (!complete) {
      abandoned = true;
    }
    return reading.decrementAndGet() == 0 && leftEnded.complete(null);
  }

  boolean isAbandoned() {
    return abandoned;
  }

  /** The spilled partitions that no other driver has taken, each taken as it is asked for. */
  Iterator<Integer> claimPartitions() {
    return IntStream.generate(nextPartition::getAndIncrement)
        .takeWhile(partition -> partition < Partitions.COUNT)
        .iterator();
  }

  /** Empty unless its spilled rows are to be joined that way. */
  Optional<SharedPasses> sharedPasses() {
    return Optional.of(passes)
        .filter(_ -> spec.nearness() != null && !paced && !spec.marksRight() && !abandoned);
  }

  void release() {
    if (open.decrementAndGet() == 0) {
      released.complete(null);
    }
  }
}
