package dev.lanternfish.operators.window;

import static java.util.Objects.requireNonNull;

import dev.lanternfish.expr.vector.Vector;
import io.trino.spi.Page;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive rows of a window's input, with the places where partitions and groups of peers start.
 */
final class Chunk {
  /**
   * The two kinds of run: a stretch of rows that are equal in the partition's keys, or in the
   * order's too.
   */
  enum Run {
    PARTITION,
    PEERS
  }

  /**
   * What is known of one kind of run even while the rows are on disk. Runs are numbered from 0,
   * across chunks.
   */
  record Summary(long before, int count, int firstStart) {
    long after() {
      return before + count;
    }
  }

  /** The rows while they are in memory. */
  record Contents(Page page, List<Vector> columns, Map<Run, int[]> starts) {
    int[] starts(Run run) {
      return requireNonNull(starts.get(run));
    }

    long bytes() {
      return page.getRetainedSizeInBytes()
          + starts.values().stream().mapToLong(each -> (long) each.length * Integer.BYTES).sum();
    }
  }

  final long firstRow;
  final long endRow;
  private final Map<Run, Summary> summaries = new EnumMap<>(Run.class);
  @Nullable Contents contents;
  @Nullable Segment segment;
  int numberInSegment;

  Chunk(@Nullable Chunk previous, Contents contents) {
    this.firstRow = previous == null ? 0 : previous.endRow;
    this.endRow = firstRow + contents.page().getPositionCount();
    this.contents = contents;
    for (Run run : Run.values()) {
      int[] starts = contents.starts(run);
      summaries.put(
          run,
          new Summary(
              previous == null ? 0 : previous.summary(run).after(),
              starts.length,
              starts.length == 0 ? -1 : starts[0]));
    }
  }

  Summary summary(Run run) {
    return requireNonNull(summaries.get(run));
  }
}
