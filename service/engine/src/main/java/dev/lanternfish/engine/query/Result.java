package dev.lanternfish.engine.query;

import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.Values;
import java.util.List;

/** What a statement gives its client. */
public sealed interface Result {
  /** A statement that has run to its end, with its tag. */
  record Command(String tag) implements Result {}

  /** Rows that are made as they are read. The tag is a format for their count. */
  record Rows(List<Column> columns, RowStream stream, String tag) implements Result {
    public static Rows of(List<Column> columns, List<? extends List<?>> rows, String tag) {
      return new Rows(
          columns,
          RowStream.of(Values.page(columns.stream().map(Column::type).toList(), rows)),
          tag);
    }
  }
}
