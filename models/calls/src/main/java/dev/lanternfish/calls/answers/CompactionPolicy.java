package dev.lanternfish.calls.answers;

import dev.lanternfish.calls.answers.SegmentListing.Listed;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Chooses the files that a worker merges next. A file is the task of the owner of its first shard.
 *
 * @param leastSeries how many series of segments are worth a run
 * @param patience how long fewer stay segments
 */
record CompactionPolicy(int leastSeries, Duration patience) {
  static final CompactionPolicy DEFAULT = new CompactionPolicy(8, Duration.ofMinutes(10));

  private static final int MOST_SEGMENTS = 32;
  private static final int LEAST_RUNS = 4;
  private static final int MOST_RUNS = 16;

  /** A run this small is merged with any three that are smaller. */
  private static final long SMALL_RUN_BYTES = 16 << 20;

  private static final long LARGEST_RUN_BYTES = 8L << 30;

  /** Empty if nothing is due. Segments come first, since a new owner must index those. */
  List<Listed> choose(List<Listed> files, BitSet owned, long nowMillis) {
    List<Listed> segments = new ArrayList<>();
    List<Listed> runs = new ArrayList<>();
    for (Listed each : files) {
      int first = each.name().possibleShards().nextSetBit(0);
      if (first >= 0 && owned.get(first)) {
        (CacheNamespace.isRun(each.file().key()) ? runs : segments).add(each);
      }
    }
    boolean due =
        segments.stream().map(each -> each.name().series()).distinct().count() >= leastSeries
            || segments.stream()
                .anyMatch(each -> nowMillis - each.name().createdAtMillis() > patience.toMillis());
    return due ? segments.stream().limit(MOST_SEGMENTS).toList() : ofLikeSize(runs);
  }

  /** A large run joins only a merge that at least triples it, so an answer is seldom rewritten. */
  private static List<Listed> ofLikeSize(List<Listed> runs) {
    runs.sort(Listed.SMALLEST_FIRST);
    int chosen = 0;
    long bytes = 0;
    for (int count = 1; count <= Math.min(runs.size(), MOST_RUNS); count++) {
      long largest = runs.get(count - 1).file().size();
      bytes += largest;
      if (count >= LEAST_RUNS
          && bytes <= LARGEST_RUN_BYTES
          && largest <= Math.max(SMALL_RUN_BYTES, bytes / 3)) {
        chosen = count;
      }
    }
    return runs.subList(0, chosen);
  }
}
