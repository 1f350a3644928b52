package dev.lanternfish.tables;

import dev.lanternfish.plan.ScanSource;
import java.util.List;

/**
 * A piece of a scan that any node can read: the row groups that start in a range of a file, or a
 * whole text file.
 *
 * @param rows an estimate
 * @param deletes the Iceberg delete files that apply to it
 */
public record Split(
    ScanSource.File file, long start, long length, long rows, List<DeleteFile> deletes) {
  private static final long READER_BYTES = 2 << 20;
  private static final long MOST_BUFFERED_BYTES = 14 << 20;

  /** Deletes rows by position if {@code equalityFields} is empty. */
  public record DeleteFile(ScanSource.File file, List<Integer> equalityFields) {}

  public static Split whole(ScanSource.File file, long rows) {
    return new Split(file, 0, file.bytes(), rows, List.of());
  }

  /** An estimate of the heap that reading it takes. */
  public long memoryBytes() {
    return READER_BYTES + Math.min(2 * length, MOST_BUFFERED_BYTES);
  }
}
