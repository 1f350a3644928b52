package dev.lanternfish.tables.files;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.type.Casts;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.ScanSource.Files.Note;
import dev.lanternfish.tables.text.Loss;
import dev.lanternfish.tables.text.TextOptions;
import dev.lanternfish.tables.text.TypeGuess;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Collects the columns of a call of a {@code read_} function, and makes its source. */
final class FileColumns {
  private static final String ZONE = "time zone";

  static final String UNION_BY_NAME = "union_by_name";

  private static final List<String> SHARED_OPTIONS =
      List.of(
          "only_new",
          "on_change",
          "may_drop_rows",
          "filename",
          "lossy",
          "null",
          "date_order",
          "text_columns",
          UNION_BY_NAME);

  private final TextOptions options;
  private final Feed earlier;
  private final boolean isLoad;

  // These are by the names that the files have.
  private final Map<String, SqlType> types = new LinkedHashMap<>();
  private final Set<String> guessed = new LinkedHashSet<>();
  private final SetMultimap<String, Note> notes = HashMultimap.create();

  /** For a declared column, its type given the earlier one. */
  private final Map<String, UnaryOperator<SqlType>> afterEarlier = new HashMap<>();

  FileColumns(TextOptions options, Feed earlier) {
    this.options = options;
    this.earlier = earlier;
    isLoad = options.flag("only_new", false);
  }

  /** Refuses any option but a format's own and those of every reader. */
  static void allowOnly(TextOptions options, String... own) {
    options.allowing(Stream.concat(Stream.of(own), SHARED_OPTIONS.stream()).toArray(String[]::new));
    Loss.of(options);
  }

  /** The options that a source was made with. */
  static TextOptions options(ScanSource.Files source) {
    return new TextOptions(source.options(), ZoneId.of(source.options().getOrDefault(ZONE, "Z")));
  }

  /**
   * @param hasValues without any, its type does not bind later loads
   */
  void addDeclared(Column column, boolean hasValues, UnaryOperator<SqlType> givenEarlier) {
    types.put(column.name(), column.type());
    afterEarlier.put(column.name(), givenEarlier);
    if (isLoad && !hasValues) {
      notes.put(column.name(), Note.NO_VALUES);
    }
  }

  void addGuessed(String name, TypeGuess guess) {
    types.put(name, guess.type());
    guessed.add(name);
    if (!guess.hasValues()) {
      notes.put(name, Note.NO_VALUES);
    }
  }

  /** Adds the columns that the files' paths give. */
  ScanSource.Files source(ScanSource.Format format, String path, List<ScanSource.File> files) {
    if (types.isEmpty()) {
      // Only a load comes here. Files that show no column have no row, and wait for the next.
      return new ScanSource.Files(path, List.of(), format, List.of(), options.values());
    }
    PathColumns.ofFolders(path, files, options).forEach(this::addFolder);
    if (PathColumns.filename(options, types.keySet()).orElse(null) instanceof Column filename) {
      addDeclared(filename, true, _ -> filename.type());
      notes.put(filename.name(), Note.IN_PATH);
    }
    Map<String, String> names = FileNaming.reachable(types.keySet(), earlier.longNames());
    // Every Parquet file has shown all its columns.
    if (format != ScanSource.Format.PARQUET) {
      addNotSeen(names);
    }
    // Today's files of a load may lack a key that others have.
    if (!isLoad) {
      var _ = options.listed("text_columns", List.copyOf(guessed));
    }
    Map<String, String> values = new HashMap<>(options.values());
    values.put(ZONE, options.zone().getId());
    List<Column> columns = new ArrayList<>();
    Comparator<String> ownFirst =
        Comparator.comparing(each -> notes.containsEntry(each, Note.IN_PATH));
    for (String written : types.keySet().stream().sorted(ownFirst).toList()) {
      String name = requireNonNull(names.get(written));
      var column = new Column(name, settle(written, earlier.typeOf(name)));
      FileNaming.add(column, written, columns, values);
      notes.get(written).forEach(note -> values.put(note.key(column), ""));
    }
    var source = new ScanSource.Files(path, columns, format, files, values);
    return isLoad ? earlier.continuedBy(source) : source;
  }

  /** Files beyond the sample may have any of the earlier columns. */
  private void addNotSeen(Map<String, String> names) {
    Set<String> seen = Set.copyOf(names.values());
    for (Column column : earlier.columns()) {
      if (!seen.contains(column.name())) {
        String written = earlier.writtenName(column);
        names.put(written, column.name());
        addGuessed(written, new TypeGuess());
        notes.put(written, Note.NOT_SEEN);
      }
    }
  }

  /** A column's type, given the options and what earlier loads made it. Updates its notes. */
  private SqlType settle(String written, Optional<SqlType> before) {
    SqlType found = requireNonNull(types.get(written));
    if (!guessed.contains(written)) {
      if (before.isPresent()) {
        notes.remove(written, Note.NO_VALUES);
      }
      return before.map(requireNonNull(afterEarlier.get(written))).orElse(found);
    }
    if (options.lists("text_columns", written)) {
      notes.remove(written, Note.NO_VALUES);
      return SqlType.TEXT;
    }
    SqlType type = found;
    if (before.isPresent()) {
      type = notes.remove(written, Note.NO_VALUES) ? before.get() : wider(before.get(), found);
    }
    if (isLoad && type.equals(SqlType.TEXT)) {
      notes.put(written, Note.UNSURE_TEXT);
    }
    return type;
  }

  /** A subject stays text on a day when the only one looks like a date. */
  private static SqlType wider(SqlType before, SqlType found) {
    return before.equals(SqlType.TEXT) || before.equals(SqlType.JSONB)
        ? before
        : Casts.findCommonType(List.of(before, found)).orElse(found);
  }

  private void addFolder(String name, Set<String> values) {
    SqlType type = PathColumns.type(name, values);
    if (types.putIfAbsent(name, type) != null) {
      return;
    }
    guessed.add(name);
    notes.put(name, Note.IN_PATH);
    if (values.isEmpty()) {
      notes.put(name, Note.NO_VALUES);
    }
  }
}
