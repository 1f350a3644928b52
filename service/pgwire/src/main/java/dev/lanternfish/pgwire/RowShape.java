package dev.lanternfish.pgwire;

import dev.lanternfish.core.type.Column;
import java.util.List;

/** The columns of a result, and the format in which the client wants each. */
public record RowShape(List<Column> columns, List<Format> formats) {
  /** Accepts the formats as a Bind gives them: none for text, one for all, or one each. */
  public RowShape {
    formats = Format.expand(formats, columns.size());
  }

  public static RowShape text(List<Column> columns) {
    return new RowShape(columns, List.of());
  }
}
