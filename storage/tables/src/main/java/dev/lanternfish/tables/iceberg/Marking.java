package dev.lanternfish.tables.iceberg;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileScanTask;

/** Which files should have their changed rows marked as deleted, instead of being rewritten. */
public final class Marking {
  /** Rewriting this much is as quick as marking, and leaves fewer files. */
  private static final long CHEAP_REWRITE_BYTES = 1 << 20;

  /** A file is rewritten once a scan of it would pass over this share of rows, or this many. */
  private static final double MOST_DELETED_SHARE = 0.05;

  private static final long MOST_DELETED_ROWS = 50_000;

  /** The coordinator holds a statement's positions. */
  private static final long MOST_POSITIONS = 500_000;

  private Marking() {}

  /**
   * @param changedRows how many rows a statement removes from each of some files
   */
  public static Set<String> choose(List<FileScanTask> files, Map<String, Long> changedRows) {
    Set<String> chosen = new TreeSet<>();
    long positions = 0;
    long bytes = 0;
    for (FileScanTask task :
        files.stream().sorted(Comparator.comparingLong(FileScanTask::length).reversed()).toList()) {
      long changed = changedRows.getOrDefault(task.file().location(), 0L);
      long deleted = changed + task.deletes().stream().mapToLong(DeleteFile::recordCount).sum();
      if (changed > 0
          && deleted <= Math.min(MOST_DELETED_ROWS, task.file().recordCount() * MOST_DELETED_SHARE)
          && positions + changed <= MOST_POSITIONS) {
        chosen.add(task.file().location());
        positions += changed;
        bytes += task.length();
      }
    }
    return bytes > CHEAP_REWRITE_BYTES ? chosen : Set.of();
  }
}
