package dev.lanternfish.engine.prepare;

import dev.lanternfish.core.model.ModelSettings;
import dev.lanternfish.engine.activity.Purpose;
import dev.lanternfish.plan.logical.Query;
import dev.lanternfish.planner.PlannedQuery;
import io.trino.spi.Page;
import java.util.Iterator;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Runs queries on a statement's behalf, under its snapshot, budgets and cancel. */
public interface Subplans {
  PlannedQuery plan(Query query);

  /**
   * @param inputs the rows of the sources that only this query has, by name
   */
  void run(
      PlannedQuery plan, Map<String, Iterator<Page>> inputs, Purpose purpose, Consumer<Page> rows);

  /** Runs a plan that makes no call. */
  default void run(PlannedQuery plan, Consumer<Page> rows) {
    run(plan, Map.of(), new Purpose(Purpose.Kind.SAMPLE, Map.of()), rows);
  }

  /** Any thread may call it. */
  void checkNotCancelled();

  ModelSettings.Cache cache();

  /** What a job's first run made under this name. Other statements just make it. */
  byte[] once(String name, Supplier<byte[]> make);

  /** Empty unless the statement refreshes a materialized view. */
  Optional<ViewDecisions> view();
}
