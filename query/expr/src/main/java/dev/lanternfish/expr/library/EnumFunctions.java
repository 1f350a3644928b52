package dev.lanternfish.expr.library;

import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.expr.function.Library;
import java.util.List;
import java.util.function.BiFunction;

/**
 * Keys that sort as the labels of another database's enum do. Each function takes the labels in
 * order, and a text or an array. A label's key is its number. Other texts follow all labels.
 */
final class EnumFunctions {
  /** Gives all numbers the same length. */
  private static final int FIRST = 1_000_000;

  private static final String OTHER = "~";

  private EnumFunctions() {}

  static void declare(Library library) {
    declare(library, "enum_key", EnumFunctions::key);
    declare(library, "enum_checked_key", EnumFunctions::checkedKey);
    declare(
        library,
        "enum_of_key",
        (labels, key) ->
            key.startsWith(OTHER)
                ? key.substring(1)
                : (String) labels.get(Integer.parseInt(key) - FIRST));
  }

  private static void declare(
      Library library, String name, BiFunction<List<?>, String, String> function) {
    library.add(name + "(text[], text) text", row -> function.apply(row.array(0), row.text(1)));
    library.add(
        name + "(text[], text[]) text[]",
        row ->
            row.array(1).stream()
                .map(each -> each == null ? null : function.apply(row.array(0), (String) each))
                .toList());
  }

  private static String key(List<?> labels, String text) {
    int index = labels.indexOf(text);
    return index < 0 ? OTHER + text : String.valueOf(FIRST + index);
  }

  private static String checkedKey(List<?> labels, String text) {
    if (!labels.contains(text)) {
      throw new SqlException(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "an enum is compared with a text that is none of its labels: cast the enum to text to compare them as texts");
    }
    return key(labels, text);
  }
}
