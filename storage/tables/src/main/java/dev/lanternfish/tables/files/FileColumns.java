package dev.lanternfish.tables.files;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.ScanSource.Files.Note;
import dev.lanternfish.tables.text.Loss;
import dev.lanternfish.tables.text.TextOptions;
import dev.lanternfish.tables.text.TypeGuess;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Collects the columns of a call of a {@code read_} function, and makes its source. */
final class FileColumns {
  private static final String ZONE = "time zone";

  private static final List<String> SHARED_OPTIONS =
      List.of("only_new", "on_change", "filename", "lossy", "null", "date_order", "text_columns");

  private final TextOptions options;
  private final Map<String, SqlType> types = new LinkedHashMap<>();
  private final SetMultimap<String, Note> notes = HashMultimap.create();

  FileColumns(TextOptions options) {
    this.options = options;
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

  void addDeclared(Column column) {
    types.put(column.name(), column.type());
  }

  void addGuessed(String name, TypeGuess guess) {
    types.put(name, guess.type());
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
    int declared = format == ScanSource.Format.PARQUET ? types.size() : 0;
    PathColumns.ofFolders(path, files, options).forEach(this::addFolder);
    List<String> guessed = types.keySet().stream().skip(declared).toList();
    // Today's files of a load may lack a key that others have.
    List<String> asWritten =
        options.flag("only_new", false)
            ? guessed.stream().filter(name -> options.lists("text_columns", name)).toList()
            : options.listed("text_columns", guessed).stream().map(guessed::get).toList();
    for (String name : asWritten) {
      types.put(name, SqlType.TEXT);
      notes.remove(name, Note.NO_VALUES);
    }
    if (PathColumns.filename(options, types.keySet()).orElse(null) instanceof Column filename) {
      addDeclared(filename);
      notes.put(filename.name(), Note.IN_PATH);
    }
    List<Column> written =
        types.entrySet().stream().map(each -> new Column(each.getKey(), each.getValue())).toList();
    Map<String, String> values = new HashMap<>(options.values());
    values.put(ZONE, options.zone().getId());
    List<Column> named = FileNaming.reachable(written, values);
    for (int i = 0; i < named.size(); i++) {
      for (Note note : notes.get(written.get(i).name())) {
        values.put(note.key(named.get(i)), "");
      }
    }
    return new ScanSource.Files(path, named, format, files, values);
  }

  private void addFolder(String name, Set<String> values) {
    SqlType type = PathColumns.type(name, values);
    if (types.putIfAbsent(name, type) != null) {
      return;
    }
    notes.put(name, Note.IN_PATH);
    if (values.isEmpty()) {
      notes.put(name, Note.NO_VALUES);
    }
  }
}
