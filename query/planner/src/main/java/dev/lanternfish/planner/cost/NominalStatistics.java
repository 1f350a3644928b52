package dev.lanternfish.planner.cost;

import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.TableStatistics;
import io.trino.spi.connector.SourcePage;
import java.util.Map;
import java.util.function.Consumer;

/** The same figures for every table, so that a plan made from them tells nothing about any. */
public record NominalStatistics() implements StatisticsSource {
  private static final long ROWS = 100_000;

  @Override
  public TableStatistics statistics(Scan scan) {
    return new TableStatistics(ROWS, Map.of());
  }

  @Override
  public double sample(Scan scan, Consumer<SourcePage> rows) {
    return Double.NaN;
  }

  @Override
  public double largestSplitShare(Scan scan) {
    return 0;
  }
}
