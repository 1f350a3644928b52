package dev.lanternfish.operators.recursion;

import dev.lanternfish.exec.Operator;
import dev.lanternfish.exec.TaskContext;
import dev.lanternfish.exec.exchange.HeldPages;
import dev.lanternfish.exec.exchange.Outlet;
import io.trino.spi.Page;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs a step for one input row after another, and passes on what it gives. */
final class EachRowOperator implements Operator {
  private final TaskContext task;
  private final Function<HeldPages, Round> step;

  /** Readers that never read. They keep the rows from being freed between rounds. */
  private final List<Outlet> invariantPins;

  private Iterator<Page> rows = Collections.emptyIterator();
  private @Nullable Round round;
  private CompletableFuture<?> blocked = NOT_BLOCKED;
  private boolean inputEnded;

  EachRowOperator(TaskContext task, List<HeldPages> invariants, Function<HeldPages, Round> step) {
    this.task = task;
    this.step = step;
    invariantPins = invariants.stream().map(HeldPages::open).toList();
  }

  @Override
  public boolean needsInput() {
    return round == null && !rows.hasNext();
  }

  @Override
  public void addInput(Page page) {
    rows =
        IntStream.range(0, page.getPositionCount()).mapToObj(page::getSingleValuePage).iterator();
  }

  @Override
  public void finish() {
    inputEnded = true;
  }

  @Override
  public @Nullable Page getOutput() {
    blocked = NOT_BLOCKED;
    if (round == null) {
      round = rows.hasNext() ? start(rows.next()) : null;
      return null;
    }
    boolean ended = round.done().isDone();
    Page page = round.rows().poll();
    if (page == null && ended) {
      round.done().join();
      round.stop();
      round = null;
    } else if (page == null) {
      blocked = round.ready();
    }
    return page;
  }

  private Round start(Page row) {
    HeldPages held = new HeldPages(task, 1);
    Outlet pin = held.open();
    try {
      held.add(row);
      held.finishWriter();
      return step.apply(held);
    } finally {
      pin.finishReader();
    }
  }

  @Override
  public boolean isWorking() {
    return !needsInput() && blocked.isDone();
  }

  @Override
  public CompletableFuture<?> blocked() {
    return blocked;
  }

  @Override
  public boolean isFinished() {
    return inputEnded && needsInput();
  }

  @Override
  public void close() {
    if (round != null) {
      round.stop();
    }
    invariantPins.forEach(Outlet::finishReader);
  }
}
