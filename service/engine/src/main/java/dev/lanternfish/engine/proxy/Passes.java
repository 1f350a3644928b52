package dev.lanternfish.engine.proxy;

import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.planner.PlannedQuery;
import io.trino.spi.Page;
import java.util.Iterator;
import java.util.Map;
import java.util.function.Consumer;

/** Runs queries on a statement's behalf, under its snapshot, budgets and cancel. */
public interface Passes {
  PlannedQuery plan(Query query);

  /**
   * @param inputs the rows of the sources that only this query has, by name
   */
  void run(PlannedQuery plan, Map<String, Iterator<Page>> inputs, Consumer<Page> rows);
}
