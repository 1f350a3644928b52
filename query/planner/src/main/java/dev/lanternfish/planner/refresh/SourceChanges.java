package dev.lanternfish.planner.refresh;

import java.util.SortedSet;

/**
 * How the relevant rows of a {@link TracedSource} have changed since a view's last refresh, by the
 * files to which they were first written.
 *
 * @param added rows that the view has to compute
 * @param gone first files of which no row of the view holds any longer
 * @param marked the first files whose lost rows are all still there, marked as deleted, and the
 *     files with those marks
 * @param shrunk what is left of the other first files that have lost some rows
 * @param retried kept rows, among which are all that had a failed call
 */
public record SourceChanges(
    TracedSource.Selection added,
    SortedSet<String> gone,
    TracedSource.Selection marked,
    TracedSource.Selection shrunk,
    TracedSource.Selection retried) {
  boolean lostRows() {
    return hasMarks() || lostUnmarkedRows();
  }

  boolean hasMarks() {
    return !marked.firstFiles().isEmpty();
  }

  boolean lostUnmarkedRows() {
    return !gone.isEmpty() || !shrunk.firstFiles().isEmpty();
  }

  boolean retries() {
    return !retried.firstFiles().isEmpty();
  }
}
