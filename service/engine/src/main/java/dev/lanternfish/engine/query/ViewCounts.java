package dev.lanternfish.engine.query;

import static io.trino.spi.type.BigintType.BIGINT;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.engine.prepare.Strategy;
import dev.lanternfish.engine.prepare.Subplans;
import dev.lanternfish.planner.CountedViews;
import dev.lanternfish.planner.PlannedQuery;
import java.util.Optional;

/** Runs the counts that {@link CountedViews} asks for. A job's runs all get the same ones. */
record ViewCounts(StatementScope scope, Subplans subplans) implements Strategy {
  @Override
  public PlannedQuery prepare(PlannedQuery plan) {
    return CountedViews.replan(plan, this::count);
  }

  private Optional<Long> count(PlannedQuery plan) {
    long[] rows = {0};
    try {
      subplans.run(plan, page -> rows[0] = BIGINT.getLong(page.getBlock(0), 0));
      return Optional.of(rows[0]);
    } catch (SqlException e) {
      if (!Queries.isCausedByData(e)) {
        throw e;
      }
      // The join may never need the row that failed.
      scope.tracked().detach();
      return Optional.empty();
    }
  }

  @Override
  public void explain(PlannedQuery plan) {}

  @Override
  public void verify() {}

  @Override
  public void withdraw() {}
}
