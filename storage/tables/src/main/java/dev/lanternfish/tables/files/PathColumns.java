package dev.lanternfish.tables.files;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.base.Utf8;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.type.Category;
import dev.lanternfish.plan.Scan;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.ScanSource.Files.Note;
import dev.lanternfish.tables.parquet.Channel;
import dev.lanternfish.tables.parquet.RowGroupMetrics;
import dev.lanternfish.tables.schema.Pruning;
import dev.lanternfish.tables.schema.TableSchema;
import dev.lanternfish.tables.text.FieldParser;
import dev.lanternfish.tables.text.Line;
import dev.lanternfish.tables.text.TextOptions;
import dev.lanternfish.tables.text.TypeGuess;
import java.math.BigDecimal;
import java.net.URLDecoder;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Columns that a file's path gives: one for each folder such as {@code status=open}, and {@code
 * filename}. They follow the files' own.
 */
final class PathColumns {
  static final String FILENAME = "filename";
  private static final String HIVE_NULL = "__HIVE_DEFAULT_PARTITION__";
  private static final Predicate<String> DIGITS = Pattern.compile("-?\\d{1,18}").asMatchPredicate();
  private static final Predicate<String> UP_TO_THREE_DIGITS =
      Pattern.compile("\\d{1,3}").asMatchPredicate();

  /** Names such as month, eventhour, day_of_year and p_mm. */
  private static final Predicate<String> DATE_PART =
      Pattern.compile(
              ".*UNIT|(.*_)?(UNIT|yy?|mm?|dd?|hh?|mo|mon|wk|hr|min)(_.*)?"
                  .replace("UNIT", "(year|quarter|month|week|day|hour|minute|second)"))
          .asMatchPredicate();

  private PathColumns() {}

  /**
   * Each column's values as they are written, without NULLs. A folder that the path itself spells
   * out is no column.
   */
  static Map<String, Set<String>> ofFolders(
      String path, List<ScanSource.File> files, TextOptions options) {
    Set<String> spelled = folders(path.replaceAll("[^/]*[*?][^/]*", "") + "/").keySet();
    Map<String, Set<String>> columns = new LinkedHashMap<>();
    for (ScanSource.File file : files) {
      folders(file.uri())
          .forEach((name, value) -> columns.computeIfAbsent(name, _ -> new HashSet<>()).add(value));
    }
    columns.keySet().removeAll(spelled);
    columns.values().forEach(values -> values.removeIf(value -> isNull(value, options)));
    return columns;
  }

  /** The names of the folders that all these files lie in. */
  static Set<String> inEvery(List<ScanSource.File> files) {
    Set<String> names = new HashSet<>(folders(files.getFirst().uri()).keySet());
    files.forEach(file -> names.retainAll(folders(file.uri()).keySet()));
    return names;
  }

  /**
   * As for fields, except that {@code month=06} is a number, where {@code state=06} is a code, and
   * that names such as 1.1 and 1.10 must remain two values.
   */
  static SqlType type(String name, Set<String> values) {
    if (DATE_PART.test(name) && !values.isEmpty() && values.stream().allMatch(UP_TO_THREE_DIGITS)) {
      return SqlType.BIGINT;
    }
    TypeGuess guess = new TypeGuess();
    values.forEach(guess::addField);
    return spellOneNumberTwice(values) ? SqlType.TEXT : guess.type();
  }

  private static boolean spellOneNumberTwice(Set<String> values) {
    Set<BigDecimal> numbers = new TreeSet<>();
    return !values.stream()
        .filter(value -> value.matches("-?\\d+(\\.\\d+)?"))
        .allMatch(value -> numbers.add(new BigDecimal(value)));
  }

  static Optional<Column> filename(TextOptions options, Collection<String> others) {
    if (!options.flag(FILENAME, false)) {
      return Optional.empty();
    }
    if (others.contains(FILENAME)) {
      throw new SqlException(
          SqlState.DUPLICATE_COLUMN,
          "option \"filename\" adds a column that the files already have");
    }
    return Optional.of(new Column(FILENAME, SqlType.TEXT));
  }

  /** By position in the source, what a file's path says of the scanned columns that it lacks. */
  static Map<Integer, Channel.Constant> values(
      Scan scan, ScanSource.File file, IntPredicate lacks) {
    var source = (ScanSource.Files) scan.source();
    TextOptions options = FileColumns.options(source);
    Map<String, String> folders = folders(file.uri());
    List<Column> columns = FileNaming.written(source);
    Map<Integer, Channel.Constant> values = new HashMap<>();
    for (int position : scan.columns()) {
      if (position < 0 || !lacks.test(position)) {
        continue;
      }
      Column column = columns.get(position);
      if (column.equals(FileListing.URI)) {
        values.put(position, new Channel.Constant(SqlType.TEXT, file.uri()));
      } else if (column.name().equals(FILENAME) && options.flag(FILENAME, false)) {
        values.put(
            position, new Channel.Constant(SqlType.TEXT, file.uri().replaceFirst("^file://", "")));
      } else if (folders.get(column.name()) instanceof String written
          && !column.type().equals(SqlType.JSONB)) {
        if (source.has(Note.IN_PATH, source.columns().get(position))
            || fits(column, written, options)) {
          values.put(
              position,
              TextReading.naming(
                  file,
                  "",
                  () ->
                      new Channel.Constant(
                          column.type(),
                          parse(column, written, options, TextReading.castsOf(source, position)))));
        }
      }
    }
    return values;
  }

  /** Whether any of these folders can give its value to a column that the files have too. */
  static boolean mayGive(Column column, Set<String> folders, TextOptions options) {
    return !column.type().equals(SqlType.JSONB)
        && (folders.isEmpty()
            || folders.stream().anyMatch(written -> fits(column, written, options)));
  }

  /**
   * For a column that a file's path gives no value. Fails if its folder is like those of earlier
   * loads, since the file would wait for as long as another's own column changes the type.
   */
  static void requireNotHidden(ScanSource.Files source, int position, ScanSource.File file) {
    String name = FileNaming.written(source).get(position).name();
    if (!(folders(file.uri()).get(name) instanceof String written)) {
      return;
    }
    Column column = source.columns().get(position);
    KnownColumn before = KnownColumns.before(source).orElse(KnownColumns.NONE).get(column.name());
    if (before.inPath()
        && !before.guessed().equals(SqlType.UNKNOWN)
        && fits(new Column(name, before.guessed()), written, FileColumns.options(source))) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "a new file has its own column \"%s\" of type %s, which hides the folders of that name; mend that file, or choose the files by filename"
              .formatted(name, column.type()));
    }
  }

  /** A folder such as day=05 may only share its name with the files' own column of dates. */
  private static boolean fits(Column column, String written, TextOptions options) {
    try {
      var _ = parse(column, written, options, Set.of());
      return true;
    } catch (SqlException _) {
      return false;
    }
  }

  private static @Nullable Object parse(
      Column column, String written, TextOptions options, Set<Category> casts) {
    SqlType type = column.type();
    if (isNull(written, options) || (written.isEmpty() && !type.equals(SqlType.TEXT))) {
      return null;
    }
    // A view that was made over month=12 goes on to read month=01 as a number.
    boolean number = Category.of(type) == Category.NUMBER && DIGITS.test(written);
    try {
      var parser =
          new FieldParser(
              type,
              options,
              number ? FieldParser.Types.DECLARED : FieldParser.Types.GUESSED,
              List.of());
      parser.guardCasts(casts);
      return parser.parse(written);
    } catch (SqlException e) {
      throw new SqlException(e.state(), "column \"" + column.name() + "\": " + e.getMessage(), e);
    }
  }

  /** False if the scan's filter rules out a file that has these values. */
  static boolean mayMatch(Scan scan, Map<Integer, Channel.Constant> values) {
    if (values.isEmpty() || scan.filter() == null) {
      return true;
    }
    List<Column> columns = FileNaming.written((ScanSource.Files) scan.source());
    // A filter on a cast to a number says nothing of the text, so it is tried on the number too.
    List<Column> cast = new ArrayList<>(columns);
    Map<Integer, Channel.Constant> numbers = new HashMap<>(values);
    values.forEach(
        (position, constant) -> {
          if (constant.value() instanceof String text && DIGITS.test(text)) {
            cast.set(position, new Column(columns.get(position).name(), SqlType.BIGINT));
            numbers.put(position, new Channel.Constant(SqlType.BIGINT, Long.valueOf(text)));
          }
        });
    return mayMatch(scan, columns, values)
        && (cast.equals(columns) || mayMatch(scan, cast, numbers));
  }

  private static boolean mayMatch(
      Scan scan, List<Column> columns, Map<Integer, Channel.Constant> values) {
    TableSchema schema = TableSchema.ofColumns(columns);
    return RowGroupMetrics.mayMatch(schema, values, Pruning.of(scan, schema, List.of(), true));
  }

  /** How many of the source's first columns are the files' own. */
  static int ownColumns(ScanSource.Files source) {
    return (int)
        source.columns().stream().filter(column -> !source.has(Note.IN_PATH, column)).count();
  }

  private static boolean isNull(String written, TextOptions options) {
    return written.equals(HIVE_NULL) || written.equals(options.values().get("null"));
  }

  private static Map<String, String> folders(String uri) {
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

  /**
   * A plus is itself here, and so is a percent sign that escapes nothing. A name whose escapes give
   * no text, as {@code %E9} does not, stays as it is written.
   */
  private static String decoded(String name) {
    String escaped = name.replaceAll("%(?!\\p{XDigit}{2})", "%25").replace("+", "%2B");
    String bytes = URLDecoder.decode(new String(escaped.getBytes(UTF_8), ISO_8859_1), ISO_8859_1);
    byte[] text = bytes.getBytes(ISO_8859_1);
    return bytes.indexOf(0) < 0 && Utf8.isWellFormed(text) ? new String(text, UTF_8) : name;
  }
}
