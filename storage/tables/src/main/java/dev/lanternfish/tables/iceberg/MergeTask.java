package dev.lanternfish.tables.iceberg;

import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.WriteTarget;
import dev.lanternfish.tables.spi.Split;
import java.util.List;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileScanTask;

/**
 * Some files of one partition that are to become one. Any node can do it, and more than once.
 *
 * @param target takes the rows' identity too
 * @param rows how many of the inputs' rows are not marked as deleted
 */
public record MergeTask(
    ScanSource.Table source, WriteTarget target, List<Split> inputs, long rows) {
  public static MergeTask of(
      ScanSource.Table source, WriteTarget target, List<FileScanTask> files) {
    return new MergeTask(
        source,
        target,
        files.stream().map(TableScanner::whole).toList(),
        files.stream().mapToLong(MergeTask::liveRows).sum());
  }

  static long liveRows(FileScanTask task) {
    return task.file().recordCount()
        - task.deletes().stream().mapToLong(DeleteFile::recordCount).sum();
  }
}
