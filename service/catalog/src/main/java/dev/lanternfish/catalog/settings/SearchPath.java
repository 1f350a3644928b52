package dev.lanternfish.catalog.settings;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import dev.lanternfish.sql.syntax.QualifiedName;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/** The text of {@code search_path}: names in SQL's spelling, with commas between them. */
final class SearchPath {
  private static final Pattern NAME =
      Pattern.compile("\\s*+(?:\"((?:[^\"]++|\"\")*+)\"\\s*+|([^,]*+))(?:,|$)");

  private SearchPath() {}

  /** Folds the names that are not quoted. */
  static String parse(String text) {
    return names(text, Ascii::toLowerCase).stream()
        .map(QualifiedName::quoted)
        .collect(joining(", "));
  }

  /** Folds nothing, since an earlier release stored names in capitals without their quotes. */
  static List<String> schemas(String stored) {
    return names(stored, UnaryOperator.identity());
  }

  private static List<String> names(String text, UnaryOperator<String> unquoted) {
    return NAME.matcher(text)
        .results()
        .map(
            name ->
                name.group(1) == null
                    ? unquoted.apply(name.group(2).strip())
                    : name.group(1).replace("\"\"", "\""))
        .filter(name -> !name.isEmpty())
        .toList();
  }
}
