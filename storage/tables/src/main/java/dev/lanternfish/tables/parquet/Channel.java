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
    return scan.columns().stream().map(position -> of(position, columns)).toList();
  }

  static Channel of(int position, List<FileColumn> columns) {
    return switch (position) {
      case Scan.FILE_PATH, Scan.FIRST_FILE -> Hidden.FILE_PATH;
      case Scan.ROW_POSITION, Scan.FIRST_POSITION -> Hidden.ROW_NUMBER;
      default -> columns.get(position);
    };
  }
}
