package dev.lanternfish.tables.iceberg;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import com.google.common.math.LongMath;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.TableMetadata;

/** Chooses the files that are merged unasked. See journal/automatic-merges.md. */
public final class MergePolicy {
  /** A file with a full row group is read as fast as a larger one. */
  private static final long SMALL_BYTES = 8 << 20;

  /**
   * Reading so many rows costs several times as much as opening their file, however short they are.
   */
  private static final long FEW_ROWS = 1 << 16;

  /** Rewriting this much costs no more than the commit. */
  private static final long TINY_BYTES = 1 << 20;

  /** Files are merged with those whose numbers of rows have as many octal digits. */
  private static final int BITS_PER_TIER = 3;

  private static final int FILES_PER_TIER = 4;
  private static final double MOST_MARKED_SHARE = 0.01;

  /** A merge is lost if another writer changes one of its files, so each commit is kept short. */
  private static final int FILES_PER_COMMIT = 400;

  private static final long BYTES_PER_COMMIT = 64 << 20;

  /** A writer of more columns takes too much of a node's memory outside its pool. */
  private static final int MOST_COLUMNS = 250;

  private record Tier(String partition, int level) {}

  private final List<List<FileScanTask>> groups = new ArrayList<>();
  private int files;
  private long bytes;

  private MergePolicy() {}

  /**
   * The groups for one commit, each of which becomes one file.
   *
   * @param quiet whether the table's writers have paused, so that a little more tidying will last
   */
  public static List<List<FileScanTask>> choose(
      TableMetadata table, ManifestIndex index, boolean quiet) {
    if (table.schema().columns().size() > MOST_COLUMNS) {
      return List.of();
    }
    List<FileScanTask> tasks = index.smallOrMarked(table);
    ListMultimap<Tier, FileScanTask> tiers =
        MultimapBuilder.treeKeys(
                Comparator.comparingInt(Tier::level).thenComparing(Tier::partition))
            .arrayListValues()
            .build();
    tasks.stream()
        .filter(task -> isSmall(task.file()))
        .sorted(Comparator.comparing(task -> task.file().dataSequenceNumber()))
        .forEach(
            task ->
                tiers.put(
                    new Tier(SmallFiles.partitionOf(table.spec(), task.file()), level(task, quiet)),
                    task));

    var policy = new MergePolicy();
    Multimaps.asMap(tiers)
        .forEach(
            (tier, alike) -> policy.take(alike, quiet && tier.level == 0 ? 2 : FILES_PER_TIER));
    Set<FileScanTask> taken = Sets.newIdentityHashSet();
    policy.groups.forEach(taken::addAll);
    tasks.stream()
        .filter(task -> !taken.contains(task) && hasManyMarks(task, quiet))
        .forEach(task -> policy.take(List.of(task), 1));
    return policy.groups;
  }

  /** Any other file is rewritten only for its marked rows. */
  static boolean isSmall(DataFile file) {
    return file.fileSizeInBytes() < SMALL_BYTES && file.recordCount() < FEW_ROWS;
  }

  private static int level(FileScanTask task, boolean quiet) {
    return quiet && task.length() < TINY_BYTES
        ? 0
        : LongMath.log2(Math.max(1, task.file().recordCount()), RoundingMode.FLOOR) / BITS_PER_TIER;
  }

  private static boolean hasManyMarks(FileScanTask task, boolean quiet) {
    long marked = task.deletes().stream().mapToLong(DeleteFile::recordCount).sum();
    return marked
        > (quiet && isSmall(task.file()) ? 0 : task.file().recordCount() * MOST_MARKED_SHARE);
  }

  /** Makes a group of as many as the commit has room for, unless those are too few. */
  private void take(List<FileScanTask> alike, int fewest) {
    int count = 0;
    long total = bytes;
    while (count < alike.size() && files + count < FILES_PER_COMMIT && total < BYTES_PER_COMMIT) {
      total += alike.get(count++).length();
    }
    if (count >= fewest) {
      groups.add(List.copyOf(alike.subList(0, count)));
      files += count;
      bytes = total;
    }
  }
}
