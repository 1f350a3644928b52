package dev.lanternfish.tables.iceberg;

import com.google.common.primitives.ImmutableLongArray;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.iceberg.DataFile;

/**
 * Cuts data files into splits. A split is one row group, unless the scan has very many and reads
 * little of each: every split costs a round trip to the coordinator, and on most workers a read of
 * its file's footer.
 */
record SplitRanges(long rowGroupsPerSplit) {
  /** The size of a split where the manifest does not say where row groups start. */
  private static final long BLIND_SPLIT_BYTES = 32 << 20;

  /** Row groups are joined only as far as leaves this many splits to share out. */
  private static final int ENOUGH_SPLITS = 128;

  private static final int MOST_ROW_GROUPS = 16;
  private static final long MOST_READ_BYTES = 8 << 20;

  /** All that it needs to know of a file, which is far less than its manifest says. */
  record Layout(ImmutableLongArray rowGroupEnds, long readBytes) {
    static Layout of(DataFile file, List<Integer> readFields) {
      return new Layout(
          ImmutableLongArray.copyOf(SplitRanges.rowGroupEnds(file)),
          SplitRanges.readBytes(file, readFields));
    }
  }

  /** For a scan of so many row groups. */
  static SplitRanges of(long rowGroups) {
    return new SplitRanges(Math.clamp(rowGroups / ENOUGH_SPLITS, 1, MOST_ROW_GROUPS));
  }

  /** Where each of the file's splits ends. The last ends with the file. */
  long[] ends(Layout file) {
    long[] ends = file.rowGroupEnds.toArray();
    long step =
        Math.clamp(
            MOST_READ_BYTES * ends.length / Math.max(1, file.readBytes), 1, rowGroupsPerSplit);
    return IntStream.range(0, ends.length)
        .filter(i -> (i + 1) % step == 0 || i == ends.length - 1)
        .mapToLong(i -> ends[i])
        .toArray();
  }

  private static long readBytes(DataFile file, List<Integer> readFields) {
    Map<Integer, Long> sizes = file.columnSizes();
    return sizes == null || !sizes.keySet().containsAll(readFields)
        ? file.fileSizeInBytes()
        : readFields.stream().map(sizes::get).mapToLong(Long::longValue).sum();
  }

  static long[] rowGroupEnds(DataFile file) {
    long size = file.fileSizeInBytes();
    LongStream starts =
        file.splitOffsets() == null
            ? LongStream.iterate(0, start -> start < size, start -> start + BLIND_SPLIT_BYTES)
            : file.splitOffsets().stream().mapToLong(Long::longValue).sorted();
    return LongStream.concat(starts.skip(1), LongStream.of(size)).toArray();
  }
}
