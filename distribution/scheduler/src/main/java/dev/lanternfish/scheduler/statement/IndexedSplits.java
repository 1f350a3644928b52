package dev.lanternfish.scheduler.statement;

import dev.lanternfish.core.expr.Expr;
import dev.lanternfish.expr.library.Distance;
import dev.lanternfish.expr.library.SearchFunctions;
import dev.lanternfish.plan.Fragment;
import dev.lanternfish.plan.Project;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.TextIndex;
import dev.lanternfish.plan.TopK;
import dev.lanternfish.tables.spi.Scanner;
import dev.lanternfish.tables.spi.Split;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Gives a scan through an index one split for each file. It reads a few rows of each, so more
 * splits would only repeat the look-up in that file's index.
 */
final class IndexedSplits {
  private static final Set<String> RANKED_BY = Set.of(Distance.VIA_INDEX, SearchFunctions.BM25);

  /** A filter may keep many rows, so a small table keeps its splits, for the cores to share. */
  private static final int FEWEST_SAVED = 256;

  private IndexedSplits() {}

  /**
   * @param inPieces whether a job records which of the splits are done
   */
  static List<Split> fit(Fragment fragment, Scanner source, List<Split> splits, boolean inPieces) {
    if (inPieces) {
      return splits;
    }
    Scan scan = fragment.scan().orElseThrow();
    if (ranks(fragment)) {
      return source.joinSplits(scan, splits);
    }
    if (scan.filter() instanceof Expr filter
        && TextIndex.filtering(filter, scan).findAny().isPresent()) {
      List<Split> files = source.joinSplits(scan, splits);
      return splits.size() - files.size() >= FEWEST_SAVED ? files : splits;
    }
    return splits;
  }

  private static boolean ranks(Fragment fragment) {
    return fragment.has(TopK.class)
        && fragment
            .root()
            .descendants()
            .flatMap(
                node ->
                    node instanceof Project project
                        ? project.expressions().stream()
                        : Stream.empty())
            .anyMatch(
                value -> value instanceof Expr.Call call && RANKED_BY.contains(call.function()));
  }
}
