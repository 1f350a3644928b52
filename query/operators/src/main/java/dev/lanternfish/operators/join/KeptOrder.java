package dev.lanternfish.operators.join;

import dev.lanternfish.exec.Operator;
import dev.lanternfish.exec.PendingFailure;
import dev.lanternfish.operators.stage.Pages;
import dev.lanternfish.operators.stage.Stage;
import dev.lanternfish.operators.stage.StageOperator;
import io.trino.spi.Page;
import java.util.Iterator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes on a join's rows, which have the order of its left side. Where it mixes them, this sorts
 * those of each round.
 */
public final class KeptOrder implements Stage {
  private final HashJoin join;
  private final Supplier<Stage> sorters;
  private @Nullable Stage sorter;

  private KeptOrder(HashJoin join, Supplier<Stage> sorters) {
    this.join = join;
    this.sorters = sorters;
  }

  public static Operator above(HashJoin join, Supplier<Stage> sorters) {
    join.keepOrder();
    KeptOrder stage = new KeptOrder(join, sorters);
    return new StageOperator(stage) {
      @Override
      public PendingFailure endGroupsBefore(PendingFailure next) {
        return next;
      }

      @Override
      public @Nullable Page getOutput() {
        if (needsInput() && stage.sorter != null && join.isBetweenRounds()) {
          putOut(stage.finish());
        }
        return super.getOutput();
      }
    };
  }

  @Override
  public Iterator<Page> add(Page page) {
    if (!join.mixesRounds()) {
      return sorter == null ? Pages.of(page) : Pages.then(finish(), () -> Pages.of(page));
    }
    sorter = sorter == null ? sorters.get() : sorter;
    return sorter.add(page);
  }

  @Override
  public Iterator<Page> finish() {
    Stage last = sorter;
    sorter = null;
    return last == null ? Pages.none() : last.finish();
  }
}
