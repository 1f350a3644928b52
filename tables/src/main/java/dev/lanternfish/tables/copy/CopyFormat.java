package dev.lanternfish.tables.copy;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.tables.PageSource;
import java.io.InputStream;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;

/** The text and csv formats of COPY. */
public final class CopyFormat {
  /** Checks COPY's options, whose names are in lower case. A bare option's value is "true". */
  public static CopyFormat of(Map<String, String> options, ZoneId zone) {
    throw SqlException.unsupported("storage, as yet,");
  }

  /** Reads lazily. An error names the line, the column and the cause. */
  public PageSource reader(InputStream input, List<Column> columns) {
    throw SqlException.unsupported("storage, as yet,");
  }

  public CopyWriter writer(List<Column> columns) {
    throw SqlException.unsupported("storage, as yet,");
  }
}
