package dev.lanternfish.operators.join;

import dev.lanternfish.operators.stage.Pages;
import dev.lanternfish.operators.stage.Stage;
import io.trino.spi.Page;
import java.util.Iterator;

/** Passes on a join's rows, which have the order of its left side, or sorts them if it spilled. */
public record KeptOrder(HashJoin join, Stage sorter) implements Stage {
  @Override
  public Iterator<Page> add(Page page) {
    return join.hasSpilled() ? sorter.add(page) : Pages.of(page);
  }

  @Override
  public Iterator<Page> finish() {
    return sorter.finish();
  }
}
