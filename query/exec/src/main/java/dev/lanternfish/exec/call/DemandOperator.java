package dev.lanternfish.exec.call;

import dev.lanternfish.exec.Operator;
import dev.lanternfish.plan.Limit;
import io.trino.spi.Page;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Passes every row on, and paces the calls before it by the rows that the client still lacks. */
public final class DemandOperator implements Operator {
  private final ClientDemand demand;
  private CompletableFuture<?> nextRaise;
  private @Nullable Page output;
  private long passedRows;
  private boolean inputEnded;
  private boolean satisfied;

  public DemandOperator(ClientDemand demand) {
    this.demand = demand;
    this.nextRaise = demand.nextRaise();
  }

  /** A gate runs ahead of the rows that are taken from it, so none is taken before it is wanted. */
  @Override
  public boolean needsInput() {
    return output == null && passedRows < demand.rows();
  }

  @Override
  public void addInput(Page page) {
    output = page;
    passedRows += page.getPositionCount();
  }

  @Override
  public void finish() {
    inputEnded = true;
  }

  @Override
  public @Nullable Page getOutput() {
    Page page = output;
    output = null;
    return page;
  }

  @Override
  public long pace(long lackingRows) {
    if (nextRaise.isDone()) {
      nextRaise = demand.nextRaise();
    }
    long wanted = demand.rows();
    satisfied = passedRows >= wanted;
    return wanted == Limit.ALL ? Limit.ALL : Math.max(0, wanted - passedRows);
  }

  @Override
  public CompletableFuture<?> blocked() {
    return satisfied ? nextRaise : NOT_BLOCKED;
  }

  @Override
  public boolean isFinished() {
    return inputEnded && output == null;
  }
}
