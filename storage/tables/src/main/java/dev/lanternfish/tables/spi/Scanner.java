package dev.lanternfish.tables.spi;

import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.TableStatistics;
import java.util.List;

/** Carries out the scans of one kind of source. */
public interface Scanner {
  /** Divides a scan, leaving out what its filter rules out. */
  List<Split> splits(Scan scan);

  /** Divides a scan that may stop early, without listing the splits that it may never get to. */
  default List<SplitGroup> splitLazily(Scan scan) {
    return List.of(SplitGroup.of(splits(scan)));
  }

  /** The same rows in one split for each file, if this source can read such splits. */
  default List<Split> joinSplits(Scan scan, List<Split> splits) {
    return splits;
  }

  /** Reads the scan's columns of one of its splits. */
  PageSource open(Scan scan, Split split);

  /** Estimates for the files that the scan's filter leaves. */
  TableStatistics statistics(Scan scan);
}
