package dev.lanternfish.tables.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.expr.format.JsonValues;
import dev.lanternfish.expr.value.JsonText;
import io.trino.spi.Page;
import java.time.ZoneId;
import java.util.List;
import java.util.StringJoiner;

/** A JSON object for each row, with values as {@code to_json} gives them. */
public final class JsonLines implements LineFormat {
  /** In valid JSON they can only be space between tokens, which a json value keeps. */
  private static final CharMatcher LINE_BREAKS = CharMatcher.anyOf("\r\n");

  private final List<Column> columns;
  private final List<String> keys;
  private final ZoneId zone;

  public JsonLines(List<Column> columns, ZoneId zone) {
    ParquetExport.requireDistinctNames(columns);
    this.columns = columns;
    this.zone = zone;
    keys = columns.stream().map(column -> JsonText.quote(column.name()) + ":").toList();
  }

  @Override
  public byte[] line(Page page, int position) {
    var line = new StringJoiner(",", "{", "}\n");
    for (int i = 0; i < columns.size(); i++) {
      SqlType type = columns.get(i).type();
      String json = JsonValues.toJson(Values.read(type, page.getBlock(i), position), type, zone);
      line.add(keys.get(i) + LINE_BREAKS.replaceFrom(json, ' '));
    }
    return line.toString().getBytes(UTF_8);
  }
}
