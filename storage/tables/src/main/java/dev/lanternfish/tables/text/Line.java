package dev.lanternfish.tables.text;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * One record of a file.
 *
 * @param number of the line on which it starts, from 1
 * @param fields null for NULL
 */
public record Line(long number, List<@Nullable String> fields) {
  /** Nothing but white space, not even a delimiter. */
  public boolean isBlank() {
    return fields.size() <= 1 && filledFields() == 0;
  }

  /** Nothing, or only the first cell, as a spreadsheet saves a title. */
  public boolean isTitle() {
    return filledFields() == (!fields.isEmpty() && isFilled(fields.getFirst()) ? 1 : 0);
  }

  public long filledFields() {
    return fields.stream().filter(Line::isFilled).count();
  }

  /** Without the empty fields at its end, other than the first so many. */
  public Line withoutEmptyFieldsAfter(int kept) {
    int end = fields.size();
    while (end > kept && !isFilled(fields.get(end - 1))) {
      end--;
    }
    return new Line(number, fields.subList(0, end));
  }

  /** The fields as a header's column names. */
  public List<String> names() {
    return fields.stream().map(field -> field == null ? "" : name(field)).toList();
  }

  public static String name(String written) {
    return written.strip().toLowerCase(Locale.ROOT);
  }

  int characters() {
    int sum = fields.size();
    for (String field : fields) {
      sum += field == null ? 0 : field.length();
    }
    return sum;
  }

  /** The problem must not quote the line, which may be a customer's words. */
  public static SqlException malformed(long number, String problem) {
    return new SqlException(SqlState.BAD_COPY_FILE_FORMAT, "line " + number + ": " + problem);
  }

  private static boolean isFilled(@Nullable String field) {
    return field != null && !field.isBlank();
  }
}
