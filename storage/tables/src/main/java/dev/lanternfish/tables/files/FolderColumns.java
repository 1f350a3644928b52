package dev.lanternfish.tables.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.format.TextFormat;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.tables.parquet.Channel;
import dev.lanternfish.tables.parquet.FileColumn;
import dev.lanternfish.tables.text.Line;
import dev.lanternfish.tables.text.TypeGuess;
import java.net.URLDecoder;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Columns that the names of folders give, such as {@code status=open}. */
final class FolderColumns {
  private static final String NULL = "__HIVE_DEFAULT_PARTITION__";

  private FolderColumns() {}

  /** A folder that the path itself spells out is no column. */
  static List<Column> of(String path, List<ScanSource.File> files) {
    Set<String> spelled = values(path.replaceAll("[^/]*[*?][^/]*", "") + "/").keySet();
    Map<String, Set<SqlType>> types = new LinkedHashMap<>();
    for (ScanSource.File file : files) {
      values(file.uri())
          .forEach(
              (name, value) -> {
                if (!spelled.contains(name)) {
                  Set<SqlType> seen = types.computeIfAbsent(name, _ -> new HashSet<>());
                  if (!value.equals(NULL)) {
                    seen.add(typeOf(value));
                  }
                }
              });
    }
    return types.entrySet().stream()
        .map(
            column ->
                new Column(
                    column.getKey(),
                    column.getValue().size() == 1
                        ? column.getValue().iterator().next()
                        : SqlType.TEXT))
        .toList();
  }

  private static SqlType typeOf(String value) {
    return value.matches("-?\\d{1,18}") && !value.matches("-?0\\d{2,}")
        ? SqlType.BIGINT
        : value.matches("\\d{4}-\\d\\d-\\d\\d") ? TypeGuess.ofField(value) : SqlType.TEXT;
  }

  /** By position, the values of the columns that a file leaves to its folders. */
  static Map<Integer, Channel.Constant> constants(ScanSource.File file, List<FileColumn> columns) {
    Map<String, String> values = values(file.uri());
    Map<Integer, Channel.Constant> constants = new HashMap<>();
    for (int i = 0; i < columns.size(); i++) {
      FileColumn column = columns.get(i);
      String value = values.get(column.field().name());
      if (value != null && column.stored() == null) {
        constants.put(
            i,
            new Channel.Constant(
                column.type(),
                value.equals(NULL)
                    ? null
                    : TextFormat.parse(column.type(), value, ZoneOffset.UTC)));
      }
    }
    return constants;
  }

  private static Map<String, String> values(String uri) {
    Map<String, String> values = new LinkedHashMap<>();
    for (String folder : Splitter.on('/').split(uri.substring(0, uri.lastIndexOf('/')))) {
      int equals = folder.indexOf('=');
      if (equals > 0) {
        values.put(
            Line.name(decoded(folder.substring(0, equals))), decoded(folder.substring(equals + 1)));
      }
    }
    return values;
  }

  /** A plus is itself here, and so is a percent sign that escapes nothing. */
  private static String decoded(String text) {
    return URLDecoder.decode(
            text.replaceAll("%(?!\\p{XDigit}{2})", "%25").replace("+", "%2B"), UTF_8)
        .replace('\0', '\uFFFD');
  }
}
