package dev.lanternfish.tables.files;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Joiner;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.ScanSource.Files.Note;
import dev.lanternfish.tables.text.Line;
import dev.lanternfish.tables.text.Loss;
import dev.lanternfish.tables.text.TextOptions;
import dev.lanternfish.tables.text.TypeGuess;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Collects the columns of a call of a {@code read_} function, and makes its source. */
public final class FileColumns {
  private static final String ZONE = "time zone";

  private static final List<String> SHARED_OPTIONS =
      List.of(
          "only_new",
          "on_change",
          "on_error",
          "may_drop_rows",
          "former_part",
          "filename",
          "lossy",
          "null",
          "date_order",
          "text_columns",
          ExpectedColumns.OPTIONAL,
          ExpectedColumns.UNION_BY_NAME);

  private final TextOptions options;
  private final Interpretation kept;
  private final KnownColumns known;
  private final boolean isLoad;

  // These are by the names that the files have.
  private final Map<String, SqlType> types = new LinkedHashMap<>();
  private final Set<String> guessed = new LinkedHashSet<>();
  private final SetMultimap<String, Note> notes = HashMultimap.create();

  /** For a declared column, its type given the earlier one. */
  private final Map<String, UnaryOperator<SqlType>> afterEarlier = new HashMap<>();

  /** In a first load, the names that every record has had so far. Null before the first. */
  private @Nullable Set<String> common;

  private boolean sawAllRecords = true;

  FileColumns(TextOptions options, Interpretation kept, KnownColumns known) {
    this.options = options;
    this.kept = kept;
    this.known = known;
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

  /** Those that its call gave. What a reader adds to them has a space in its name. */
  public static TextOptions givenOptions(ScanSource.Files source) {
    return new TextOptions(
        Maps.filterKeys(source.options(), name -> !name.contains(" ")), options(source).zone());
  }

  /**
   * @param hasValues without any, its type does not bind later loads
   */
  void addDeclared(Column column, boolean hasValues, UnaryOperator<SqlType> givenEarlier) {
    types.put(column.name(), column.type());
    afterEarlier.put(column.name(), givenEarlier);
    if (!hasValues) {
      notes.put(column.name(), Note.NO_VALUES);
    }
  }

  void addGuessed(String name, TypeGuess guess) {
    types.put(name, guess.type());
    guessed.add(name);
    if (!guess.hasValues()) {
      notes.put(name, Note.NO_VALUES);
      if (guess.hasEmptyStrings()) {
        notes.put(name, Note.EMPTY_STRINGS);
      }
    }
  }

  /** Takes the names of one header, schema or object. */
  void noteRecord(Collection<String> names) {
    if (isLoad && known.byName().isEmpty() && !names.isEmpty()) {
      common = common == null ? new HashSet<>(names) : common;
      common.retainAll(new HashSet<>(names));
    }
  }

  void noteSkippedRecords() {
    sawAllRecords = false;
  }

  /** Adds the columns that the files' paths give, and those that only other files have. */
  ScanSource.Files source(ScanSource.Format format, String path, List<ScanSource.File> files) {
    if (types.isEmpty()) {
      // Files that show no column have no row, and a load leaves them for the next.
      var none = new ScanSource.Files(path, List.of(), format, List.of(), options.values());
      return isLoad ? known.addTo(none) : none;
    }
    requireArrayNamed();
    PathColumns.ofFolders(path, files, options).forEach(this::addFolder);
    if (common != null) {
      common.addAll(PathColumns.inEvery(files));
    }
    if (PathColumns.filename(options, types.keySet()).orElse(null) instanceof Column filename) {
      addDeclared(filename, true, _ -> filename.type());
      notes.put(filename.name(), Note.IN_PATH);
    }
    Map<String, String> names = addNotSeen(format);
    // Today's files of a load may lack a key that others have.
    if (!isLoad) {
      String folded = Line.name(options.text("text_columns", ""));
      var _ = options.with("text_columns", folded).listed("text_columns", List.copyOf(guessed));
    }
    Map<String, String> values = new HashMap<>(options.values());
    values.put(ZONE, options.zone().getId());
    List<Column> columns = new ArrayList<>();
    Comparator<String> ownFirst =
        Comparator.comparing(each -> notes.containsEntry(each, Note.IN_PATH));
    for (String written : types.keySet().stream().sorted(ownFirst).toList()) {
      String name = requireNonNull(names.get(written));
      var column = new Column(name, settle(written, known.get(name)));
      if (isLoad && isNew(name, written)) {
        notes.put(written, Note.NEW);
      }
      FileNaming.add(column, written, columns, values);
      notes.get(written).forEach(note -> values.put(note.key(column), ""));
      if (known.formerPlaces().get(name) instanceof List<Integer> places) {
        values.put(Note.FORMER_PLACES.key(column), Joiner.on(',').join(places));
      }
    }
    var source = new ScanSource.Files(path, columns, format, files, values);
    return isLoad ? known.addTo(source) : source;
  }

  /** A first load has only its own files to go by. */
  private boolean isNew(String name, String written) {
    return known.byName().isEmpty()
        ? common == null || !common.contains(written)
        : !known.byName().containsKey(name);
  }

  /** Releases before 0.6.0 went on unwrapping an array without being told to. */
  private void requireArrayNamed() {
    for (String key : known.formerArrays()) {
      if (SqlType.JSONB.equals(types.get(key))
          && !known.byName().containsKey(key)
          && !options.has(JsonEnvelope.RECORDS)) {
        throw new SqlException(
            SqlState.BAD_COPY_FILE_FORMAT,
            "earlier loads took their rows from an array under \"%s\"; name it with the option records"
                .formatted(key));
      }
    }
  }

  /**
   * Adds the known and the optional columns that the files have not shown. They may be beyond the
   * sample, and are otherwise NULL.
   *
   * @return the names for SQL of all columns, by their written ones
   */
  private Map<String, String> addNotSeen(ScanSource.Format format) {
    Set<String> shown = Set.copyOf(FileNaming.reachable(types.keySet(), kept.longNames()).values());
    Set<String> others = new LinkedHashSet<>();
    for (KnownColumn column : known.byName().values()) {
      if (!shown.contains(column.name())) {
        others.add(column.written());
      }
    }
    others.addAll(options.foldedNames(ExpectedColumns.OPTIONAL));
    others.removeAll(types.keySet());
    for (String written : others) {
      if (known.get(written).inPath()) {
        // A condition on it must still choose files, and not drop their rows.
        addFolder(written, Set.of());
      } else if (format == ScanSource.Format.PARQUET) {
        addDeclared(new Column(written, SqlType.TEXT), false, before -> before);
      } else {
        addGuessed(written, new TypeGuess());
      }
      notes.put(written, Note.NOT_SEEN);
      if (sawAllRecords) {
        notes.put(written, Note.ABSENT);
      }
    }
    return FileNaming.reachable(types.keySet(), kept.longNames());
  }

  /** A column's type, given the options and what earlier loads made it. Updates its notes. */
  private SqlType settle(String written, KnownColumn before) {
    SqlType found = requireNonNull(types.get(written));
    if (!guessed.contains(written)) {
      if (before.declared().equals(SqlType.UNKNOWN)) {
        return found;
      }
      notes.remove(written, Note.NO_VALUES);
      return requireNonNull(afterEarlier.get(written)).apply(before.declared());
    }
    if (options.lists("text_columns", written)) {
      notes.remove(written, Note.NO_VALUES);
      return SqlType.TEXT;
    }
    SqlType type = found;
    if (!before.guessed().equals(SqlType.UNKNOWN)) {
      type =
          notes.remove(written, Note.NO_VALUES)
              ? before.guessed()
              : TypeGuess.wider(before.guessed(), found);
    }
    if (type.equals(SqlType.TEXT) && (isLoad || notes.containsEntry(written, Note.NO_VALUES))) {
      notes.put(written, Note.UNSURE_TEXT);
    }
    return type;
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
