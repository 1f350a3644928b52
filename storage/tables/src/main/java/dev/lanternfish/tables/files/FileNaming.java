package dev.lanternfish.tables.files;

import dev.lanternfish.core.type.Column;
import dev.lanternfish.expr.value.Texts;
import dev.lanternfish.plan.ScanSource;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Gives a file's columns names that SQL can reach, and remembers the names that the file has. */
final class FileNaming {
  private static final String WRITTEN = "written name ";

  private FileNaming() {}

  /**
   * SQL cuts a long name, so these are cut alike. The long ones are added to the scan's options.
   */
  static List<Column> reachable(List<Column> columns, Map<String, String> options) {
    Set<String> taken =
        columns.stream().map(Column::name).collect(Collectors.toCollection(HashSet::new));
    List<Column> named = new ArrayList<>();
    for (Column column : columns) {
      String cut = Texts.cutName(column.name());
      if (!cut.equals(column.name())) {
        options.put(WRITTEN + named.size(), column.name());
        cut = unused(cut, taken);
      }
      named.add(new Column(cut, column.type()));
    }
    return named;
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
