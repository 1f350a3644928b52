package dev.lanternfish.planner.cost;

import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.TableStatistics;

/** Where the planner learns about tables and files. */
public interface StatisticsSource {
  /** Figures for the files that the scan's filter cannot rule out. */
  TableStatistics statistics(Scan scan);
}
