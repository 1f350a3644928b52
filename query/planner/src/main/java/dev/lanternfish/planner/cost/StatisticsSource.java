package dev.lanternfish.planner.cost;

import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.TableStatistics;
import io.trino.spi.connector.SourcePage;
import java.util.function.Consumer;

/** Where the planner learns about tables and files. */
public interface StatisticsSource {
  /** Figures for the files that the scan's filter cannot rule out. */
  TableStatistics statistics(Scan scan);

  /**
   * Hands over some of the rows of those files, unfiltered.
   *
   * @return how many rows each stands for, or NaN if there is no sample
   */
  double sample(Scan scan, Consumer<SourcePage> rows);

  /** The share of the scan's rows that its largest split holds. */
  double largestSplitShare(Scan scan);
}
