package dev.lanternfish.exec.call;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.core.type.Values;
import dev.lanternfish.expr.format.TextFormat;
import io.airlift.slice.Slice;
import io.airlift.slice.SliceUtf8;
import io.airlift.slice.Slices;
import io.trino.spi.block.Block;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;

/** Tells a user which row a call failed for, although the row no longer holds its text. */
final class FailedRow {
  private static final int SHOWN_CHARACTERS = 60;
  private static final int SHOWN_COLUMNS = 8;

  private FailedRow() {}

  /** What a waiting row keeps of a text, or of a group's first. */
  static byte[] opening(Object text) {
    Object first = text instanceof List<?> group && !group.isEmpty() ? group.getFirst() : text;
    Slice whole = first instanceof Slice bytes ? bytes : Slices.utf8Slice(String.valueOf(first));
    int end = SliceUtf8.offsetOfCodePoint(whole, SHOWN_CHARACTERS);
    return whole.getBytes(0, end < 0 ? whole.length() : end);
  }

  /**
   * @param columns those that the row has carried along, each of one position
   */
  static String describe(byte[] opening, List<SqlType> types, Block[] columns, ZoneId zone) {
    List<String> shown = new ArrayList<>();
    for (int i = 0; i < Math.min(columns.length, SHOWN_COLUMNS); i++) {
      Object value = Values.read(types.get(i), columns[i], 0);
      String text = value == null ? "null" : TextFormat.format(types.get(i), value, zone);
      shown.add(new String(opening(text), UTF_8));
    }
    return ". The row's text begins \"%s\"%s"
        .formatted(
            new String(opening, UTF_8),
            shown.isEmpty() ? "" : ", and the row holds (" + String.join(", ", shown) + ")");
  }
}
