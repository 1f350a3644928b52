package dev.lanternfish.tables.parquet;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.Scan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one block of the pages read from a file holds. */
public sealed interface Channel
    permits FileColumn, Channel.Hidden, Channel.Constant, Channel.Exact {
  record Constant(SqlType type, @Nullable Object value) implements Channel {}

  /** A column whose values may not be changed, even by a scan that accepts a loss. */
  record Exact(FileColumn column) implements Channel {}

  enum Hidden implements Channel {
    FILE_PATH,
    /** The row's position in its file, from 0. */
    ROW_NUMBER
  }

  /** For a file whose rows have never been anywhere else. */
  static List<Channel> of(Scan scan, List<FileColumn> columns) {
    return of(scan, columns, Hidden.FILE_PATH, Hidden.ROW_NUMBER);
  }

  static List<Channel> of(
      Scan scan, List<FileColumn> columns, Channel firstFile, Channel firstPosition) {
    return scan.columns().stream()
        .<Channel>map(
            position ->
                switch (position) {
                  case Scan.FILE_PATH -> Hidden.FILE_PATH;
                  case Scan.ROW_POSITION -> Hidden.ROW_NUMBER;
                  case Scan.FIRST_FILE -> firstFile;
                  case Scan.FIRST_POSITION -> firstPosition;
                  default -> columns.get(position);
                })
        .toList();
  }
}
