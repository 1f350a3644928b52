package dev.lanternfish.operators.recursion;

import dev.lanternfish.exec.Operator;
import dev.lanternfish.exec.TaskContext;
import dev.lanternfish.exec.exchange.HeldPages;
import dev.lanternfish.exec.exchange.Outlet;
import dev.lanternfish.exec.memory.Reservation;
import dev.lanternfish.operators.hash.GroupTable;
import dev.lanternfish.operators.stage.Pages;
import dev.lanternfish.operators.stage.Spilling;
import dev.lanternfish.plan.Recursion;
import io.trino.spi.Page;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Passes on the start's rows and then each round's, and keeps each round for the next to read. */
final class RecursionOperator implements Operator {
  private final TaskContext task;
  private final Function<HeldPages, Round> step;
  private final @Nullable GroupTable seen;
  private final Reservation seenMemory;

  /** Readers that never read. They keep the rows from being freed between rounds. */
  private final List<Outlet> invariantPins;

  private Outlet pin;
  private HeldPages current;
  private boolean currentIsEmpty = true;
  private @Nullable Round round;
  private @Nullable Page output;
  private CompletableFuture<?> blocked = NOT_BLOCKED;
  private boolean startEnded;
  private boolean finished;

  RecursionOperator(
      Recursion node,
      TaskContext task,
      List<HeldPages> invariants,
      Function<HeldPages, Round> step) {
    this.task = task;
    this.step = step;
    seen = node.distinct() ? new GroupTable(node.types()) : null;
    seenMemory = task.memory().reserve();
    invariantPins = invariants.stream().map(HeldPages::open).toList();
    current = new HeldPages(task, 1);
    pin = current.open();
  }

  @Override
  public boolean needsInput() {
    return output == null;
  }

  @Override
  public void addInput(Page page) {
    output = keep(page);
  }

  @Override
  public void finish() {
    startEnded = true;
  }

  @Override
  public @Nullable Page getOutput() {
    Page page = output;
    output = null;
    blocked = NOT_BLOCKED;
    if (page != null || !startEnded) {
      return page;
    }
    if (round != null) {
      boolean ended = round.done().isDone();
      page = round.rows().poll();
      if (page != null) {
        return keep(page);
      }
      if (!ended) {
        blocked = round.ready();
        return null;
      }
      round.done().join();
      round.stop();
    }
    nextRound();
    return null;
  }

  private void nextRound() {
    finished = currentIsEmpty;
    if (!finished) {
      current.finishWriter();
      round = step.apply(current);
      pin.finishReader();
      current = new HeldPages(task, 1);
      pin = current.open();
      currentIsEmpty = true;
    }
  }

  private Page keep(Page page) {
    Page fresh = page;
    if (seen != null) {
      int before = seen.size();
      int[] groups = seen.add(page);
      fresh = Pages.select(page, GroupTable.firstRows(groups, before, seen.size()));
      Spilling.require(seenMemory, seen.bytes(), "the rows that a recursive UNION has seen");
    }
    if (fresh.getPositionCount() > 0) {
      current.add(fresh);
      currentIsEmpty = false;
    }
    return fresh;
  }

  @Override
  public boolean isWorking() {
    return startEnded && blocked.isDone();
  }

  @Override
  public CompletableFuture<?> blocked() {
    return blocked;
  }

  @Override
  public boolean isFinished() {
    return finished;
  }

  @Override
  public void close() {
    if (round != null) {
      round.stop();
    }
    pin.finishReader();
    invariantPins.forEach(Outlet::finishReader);
    seenMemory.close();
  }
}
