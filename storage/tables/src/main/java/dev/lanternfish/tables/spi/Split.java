package dev.lanternfish.tables.spi;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.lanternfish.plan.ScanSource;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A piece of a scan that any node can read: the row groups or records that start in a range of a
 * file.
 *
 * @param rows an estimate
 * @param deletes the Iceberg delete files that apply to it
 * @param following small files of the same partition, which are read after it and are in its rows
 * @param partitionFields in another engine's table, the ids of those that its partition gives a
 *     value
 */
public record Split(
    ScanSource.File file,
    long start,
    long length,
    long rows,
    List<DeleteFile> deletes,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Split> following,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Integer> partitionFields) {
  private static final long READER_BYTES = 2 << 20;

  /** The most that {@link #memoryBytes} gives. A reader is never refused this much. */
  public static final long MOST_ESTIMATED_BYTES = 16 << 20;

  /** Deletes rows by position if {@code equalityFields} is empty. */
  public record DeleteFile(
      ScanSource.File file,
      List<Integer> equalityFields,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Vector vector) {}

  /** Where a deletion vector lies in its Puffin file, and how many rows it deletes. */
  public record Vector(long offset, long length, long rows) {}

  public Split(ScanSource.File file, long start, long length, long rows, List<DeleteFile> deletes) {
    this(file, start, length, rows, deletes, List.of(), List.of());
  }

  /** One split that reads several whole files. */
  public static Split chain(List<Split> files) {
    Split first = files.getFirst();
    long rows = files.stream().mapToLong(Split::rows).sum();
    return new Split(
        first.file,
        0,
        first.length,
        rows,
        List.of(),
        List.copyOf(files.subList(1, files.size())),
        List.of());
  }

  /** Joins ranges of bytes that follow each other in one file. See {@link Scanner#joinSplits}. */
  public static List<Split> joinAdjacent(List<Split> splits) {
    List<Split> joined = new ArrayList<>();
    for (Split next : splits) {
      if (!joined.isEmpty()
          && joined.getLast().file.equals(next.file)
          && joined.getLast().start + joined.getLast().length == next.start) {
        Split last = joined.removeLast();
        joined.add(
            new Split(
                last.file,
                last.start,
                last.length + next.length,
                last.rows + next.rows,
                last.deletes,
                List.of(),
                last.partitionFields));
      } else {
        joined.add(next);
      }
    }
    return joined;
  }

  public static Split whole(ScanSource.File file, long rows) {
    return new Split(file, 0, file.bytes(), rows, List.of());
  }

  /** An estimate of the heap that reading it takes. */
  public long memoryBytes() {
    long longest = length;
    for (Split next : following) {
      longest = Math.max(longest, next.length);
    }
    return Math.min(READER_BYTES + 2 * longest, MOST_ESTIMATED_BYTES);
  }
}
