package dev.lanternfish.planner.cost;

import com.google.common.collect.Maps;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.TableStatistics;
import io.trino.spi.connector.SourcePage;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Figures that no constant of a query changes, so that a plan confirms no guess about hidden rows.
 */
public record BlindStatistics(StatisticsSource source) implements StatisticsSource {
  @Override
  public TableStatistics statistics(Scan scan) {
    TableStatistics whole = source.statistics(unfiltered(scan));
    return new TableStatistics(
        whole.rows(),
        Map.copyOf(
            Maps.transformValues(
                whole.columns(),
                column ->
                    new TableStatistics.ColumnStatistics(
                        column.distinctValues(),
                        column.nullFraction(),
                        column.averageBytes(),
                        Double.NaN,
                        Double.NaN,
                        Map.of()))));
  }

  @Override
  public double sample(Scan scan, Consumer<SourcePage> rows) {
    return Double.NaN;
  }

  @Override
  public double largestSplitShare(Scan scan) {
    return source.largestSplitShare(unfiltered(scan));
  }

  private static Scan unfiltered(Scan scan) {
    return new Scan(scan.source(), scan.columns(), null);
  }
}
