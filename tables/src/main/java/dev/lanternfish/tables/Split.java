package dev.lanternfish.tables;

import java.util.List;

/**
 * A piece of a scan that any node can read: the row groups or lines that start in a range of a
 * file.
 *
 * @param rows an estimate
 * @param deletes the Iceberg delete files that apply to it
 */
public record Split(
    String uri, long fileBytes, long start, long length, long rows, List<DeleteFile> deletes) {
  private static final long READER_BYTES = 2 << 20;
  private static final long MOST_BUFFERED_BYTES = 14 << 20;

  /** Deletes rows by position if {@code equalityFields} is empty. */
  public record DeleteFile(String uri, long bytes, List<Integer> equalityFields) {}

  /** An estimate of the heap that reading it takes. */
  public long memoryBytes() {
    return READER_BYTES + Math.min(2 * length, MOST_BUFFERED_BYTES);
  }
}
