package dev.lanternfish.calls.answers;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.lanternfish.cluster.ShardAssignment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * Chooses the files of a namespace that are merged next, and the ranges of shards that a merge
 * writes a run for. Ranges are fixed, whoever owns their shards: all shards, a quarter of them, a
 * quarter of that, and so on.
 *
 * @param leastSegments how many are worth a run while more keep coming. Half as many are afterwards
 * @param patience how long fewer stay segments
 */
record CompactionPolicy(int leastSegments, Duration patience) {
  static final CompactionPolicy DEFAULT = new CompactionPolicy(16, Duration.ofMinutes(10));

  /** After so long without a new segment, no more are expected. */
  private static final Duration QUIET = Duration.ofSeconds(5);

  private static final int MOST_SEGMENTS = 256;
  private static final long MOST_SEGMENT_BYTES = 512 << 20;
  private static final int LEAST_RUNS = 4;
  private static final int MOST_RUNS = 16;

  /** A run this small is merged with any three that are smaller. */
  private static final long SMALL_RUN_BYTES = 16 << 20;

  /** A larger merge divides its range, so that an owner opens few runs of others' shards. */
  private static final long RUN_BYTES = 2L << 30;

  private static final long LARGEST_MERGE_BYTES = 8L << 30;
  private static final int PARTS_OF_A_RANGE = 4;

  /** Consecutive shards. */
  record Range(int first, int count) {
    private static final Range ALL = new Range(0, ShardAssignment.SHARDS);

    /** The smallest of the fixed ranges that has all these shards. */
    static Range around(BitSet shards) {
      int lowest = Math.max(0, shards.nextSetBit(0));
      int count = 1;
      while (lowest / count != Math.max(0, shards.length() - 1) / count) {
        count *= PARTS_OF_A_RANGE;
      }
      return new Range(lowest / count * count, count);
    }
  }

  /** Empty if nothing is due. Segments come first, since a new owner must index those. */
  List<AnswerFile> choose(Collection<AnswerFile> files, long nowMillis) {
    List<AnswerFile> segments = files.stream().filter(file -> !file.isRun()).toList();
    if (areDue(segments, nowMillis)) {
      List<AnswerFile> chosen = new ArrayList<>();
      long bytes = 0;
      for (var left = segments.iterator();
          left.hasNext() && chosen.size() < MOST_SEGMENTS && bytes < MOST_SEGMENT_BYTES; ) {
        chosen.add(left.next());
        bytes += chosen.getLast().size();
      }
      return chosen;
    }
    return files.stream()
        .filter(AnswerFile::isRun)
        .sorted(AnswerFile.SMALLEST_FIRST)
        .collect(groupingBy(CompactionPolicy::rangeOf, LinkedHashMap::new, toList()))
        .values()
        .stream()
        .map(CompactionPolicy::ofLikeSize)
        .filter(runs -> !runs.isEmpty())
        .findFirst()
        .orElse(List.of());
  }

  /** Whether the segments are far more, or older, than merges leave them. */
  boolean areOverdue(List<AnswerFile> segments, long nowMillis) {
    return segments.size() > 2 * leastSegments
        || segments.stream()
            .anyMatch(file -> nowMillis - file.name().createdAtMillis() > patience.toMillis());
  }

  private boolean areDue(List<AnswerFile> segments, long nowMillis) {
    boolean quiet =
        segments.stream()
            .allMatch(file -> nowMillis - file.name().createdAtMillis() > QUIET.toMillis());
    return areOverdue(segments, nowMillis)
        || segments.size() >= (quiet ? Math.ceilDiv(leastSegments, 2) : leastSegments);
  }

  /** A small run may lack most shards by chance, so all small ones go together. */
  private static Range rangeOf(AnswerFile run) {
    return run.size() <= SMALL_RUN_BYTES ? Range.ALL : Range.around(run.name().possibleShards());
  }

  /** A large run joins only a merge that at least triples it, so an answer is seldom rewritten. */
  private static List<AnswerFile> ofLikeSize(List<AnswerFile> smallestFirst) {
    int chosen = 0;
    long bytes = 0;
    for (int count = 1; count <= Math.min(smallestFirst.size(), MOST_RUNS); count++) {
      long largest = smallestFirst.get(count - 1).size();
      bytes += largest;
      if (count >= LEAST_RUNS
          && bytes <= LARGEST_MERGE_BYTES
          && largest <= Math.max(SMALL_RUN_BYTES, bytes / 3)) {
        chosen = count;
      }
    }
    return smallestFirst.subList(0, chosen);
  }

  /** The shards of each run that a merge of these files writes. */
  static List<BitSet> outputs(List<AnswerFile> inputs) {
    BitSet shards = new BitSet();
    inputs.forEach(input -> shards.or(input.name().possibleShards()));
    Range range = Range.around(shards);
    boolean divides = inputs.stream().mapToLong(AnswerFile::size).sum() > RUN_BYTES;
    int width = divides ? Math.ceilDiv(range.count(), PARTS_OF_A_RANGE) : range.count();
    List<BitSet> outputs = new ArrayList<>();
    for (int first = range.first(); first < range.first() + range.count(); first += width) {
      BitSet part = new BitSet();
      part.set(first, first + width);
      part.and(shards);
      outputs.add(part);
    }
    return outputs;
  }
}
