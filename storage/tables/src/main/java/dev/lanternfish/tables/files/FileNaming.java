package dev.lanternfish.tables.files;

import com.google.common.collect.Sets;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.expr.value.Texts;
import dev.lanternfish.plan.ScanSource;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** Gives a file's columns names that SQL can reach, and remembers the names that the file has. */
final class FileNaming {
  private static final String WRITTEN = "written name ";

  private FileNaming() {}

  /**
   * By written name, the names for SQL, which cuts a long one.
   *
   * @param earlier what earlier loads have cut, by the name that they gave it
   */
  static Map<String, String> reachable(Set<String> written, Map<String, String> earlier) {
    Set<String> taken = new HashSet<>(Sets.union(written, earlier.keySet()));
    Map<String, String> names = new HashMap<>();
    earlier.forEach(
        (cut, whole) -> {
          if (written.contains(whole) && !written.contains(cut)) {
            names.put(whole, cut);
          }
        });
    for (String whole : written) {
      String cut = Texts.cutName(whole);
      names.computeIfAbsent(whole, _ -> cut.equals(whole) ? cut : unused(cut, taken));
    }
    return names;
  }

  /** Adds a column to those of a source, and its written name to the options if that differs. */
  static void add(
      Column column, String written, List<Column> columns, Map<String, String> options) {
    if (!written.equals(column.name())) {
      options.put(WRITTEN + columns.size(), written);
    }
    columns.add(column);
  }

  /** By column, the written names that were cut. */
  static Map<String, String> longNames(ScanSource.Files source) {
    Map<String, String> names = new HashMap<>();
    for (int i = 0; i < source.columns().size(); i++) {
      if (source.options().get(WRITTEN + i) instanceof String written) {
        names.put(source.columns().get(i).name(), written);
      }
    }
    return names;
  }

  /** The scan's columns under the files' own names. */
  static List<Column> written(ScanSource.Files source) {
    List<Column> columns = source.columns();
    return IntStream.range(0, columns.size())
        .mapToObj(
            i ->
                new Column(
                    source.options().getOrDefault(WRITTEN + i, columns.get(i).name()),
                    columns.get(i).type()))
        .toList();
  }

  /** Takes the name, or else the first of name_2, name_3 and so on that is free. */
  static String unused(String name, Set<String> taken) {
    String free = name;
    for (int number = 2; !taken.add(free); number++) {
      String suffix = "_" + number;
      free = Texts.cutName(suffix + name).substring(suffix.length()) + suffix;
    }
    return free;
  }
}
