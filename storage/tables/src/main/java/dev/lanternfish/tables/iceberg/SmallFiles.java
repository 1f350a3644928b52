package dev.lanternfish.tables.iceberg;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.StructLike;

/** Which of a table's files are worth merging. */
public final class SmallFiles {
  private static final long SMALL_BYTES = 32 << 20;
  private static final int MOST_IN_A_GROUP = 200;

  /** A write merges its own files if many are this small, several a partition. */
  private static final long TINY_BYTES = 2 << 20;

  private static final int FILES_A_PARTITION = 2;

  /** Files of so many rows read well enough to be left to the automatic merges. */
  private static final long TINY_ROWS = 25_000;

  private SmallFiles() {}

  /** The small files that share a partition with another. */
  public static List<DataFile> mergeable(PartitionSpec spec, List<DataFile> files) {
    return byPartition(spec, files, SMALL_BYTES).stream()
        .filter(partition -> partition.size() > 1)
        .flatMap(List::stream)
        .toList();
  }

  /** Of the files of one write, the tiny ones that share a partition with several others. */
  public static List<DataFile> scattered(PartitionSpec spec, List<DataFile> written) {
    return byPartition(spec, written, TINY_BYTES).stream()
        .filter(partition -> partition.size() > FILES_A_PARTITION)
        .filter(
            partition ->
                partition.stream().mapToLong(DataFile::recordCount).sum()
                    < TINY_ROWS * partition.size())
        .flatMap(List::stream)
        .toList();
  }

  /** Each partition's small files, in groups that would make one file that is no longer small. */
  static List<List<DataFile>> groups(PartitionSpec spec, List<DataFile> files) {
    List<List<DataFile>> groups = new ArrayList<>();
    for (List<DataFile> partition : byPartition(spec, files, SMALL_BYTES)) {
      long bytes = SMALL_BYTES;
      for (DataFile file : partition) {
        if (bytes >= SMALL_BYTES || groups.getLast().size() == MOST_IN_A_GROUP) {
          groups.add(new ArrayList<>());
          bytes = 0;
        }
        groups.getLast().add(file);
        bytes += file.fileSizeInBytes();
      }
    }
    return groups;
  }

  static boolean isSmall(DataFile file) {
    return file.fileSizeInBytes() < SMALL_BYTES;
  }

  /** A key for a file's partition. Its path alone is the same for NULL and the text "null". */
  static String partitionOf(PartitionSpec spec, DataFile file) {
    StructLike values = file.partition();
    List<Boolean> nulls =
        IntStream.range(0, values.size())
            .mapToObj(i -> values.get(i, Object.class) == null)
            .toList();
    return spec.partitionToPath(values) + " " + nulls;
  }

  private static Collection<List<DataFile>> byPartition(
      PartitionSpec spec, List<DataFile> files, long underBytes) {
    return files.stream()
        .filter(file -> file.fileSizeInBytes() < underBytes)
        .collect(
            Collectors.groupingBy(
                file -> partitionOf(spec, file), TreeMap::new, Collectors.toList()))
        .values();
  }
}
