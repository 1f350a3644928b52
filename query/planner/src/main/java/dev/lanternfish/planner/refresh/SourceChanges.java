package dev.lanternfish.planner.refresh;

import java.util.SortedSet;

/**
 * How the relevant rows of a {@link TracedSource} have changed since a view's last refresh, by the
 * files to which they were first written.
 *
 * @param added rows that the view has to compute
 * @param gone first files of which no row of the view holds any longer
 * @param shrunk what is left of the first files that have lost some rows
 * @param retried kept rows, among which are all that had a failed call
 */
public record SourceChanges(
    TracedSource.Selection added,
    SortedSet<String> gone,
    TracedSource.Selection shrunk,
    TracedSource.Selection retried) {
  boolean lostRows() {
    return !gone.isEmpty() || !shrunk.firstFiles().isEmpty();
  }

  boolean retries() {
    return !retried.firstFiles().isEmpty();
  }
}
