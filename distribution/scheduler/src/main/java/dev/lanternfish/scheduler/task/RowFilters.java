package dev.lanternfish.scheduler.task;

import dev.lanternfish.exec.pipeline.ScanFilter;
import dev.lanternfish.expr.vector.Selection;
import io.trino.spi.connector.SourcePage;
import java.util.List;

/**
 * Applies a task's dynamic filters for one driver, before the other columns are decoded. The join
 * looks a row that passes up again, so a filter that passes most rows rests for a while.
 */
final class RowFilters {
  private static final int RESTING_PAGES = 15;

  private final List<ScanFilter> filters;
  private final int[] rest;

  RowFilters(List<ScanFilter> filters) {
    this.filters = filters;
    rest = new int[filters.size()];
  }

  /** Drops rows from the page, and says whether any are left. */
  boolean apply(SourcePage page) {
    for (int i = 0; i < rest.length; i++) {
      if (rest[i] > 0) {
        rest[i]--;
        continue;
      }
      Selection kept = filters.get(i).test(page);
      if (kept.size() == 0) {
        return false;
      }
      if (kept.size() > page.getPositionCount() / 2) {
        rest[i] = RESTING_PAGES;
      } else {
        page.selectPositions(kept.rows(), 0, kept.size());
      }
    }
    return true;
  }
}
