package dev.lanternfish.tables.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.lanternfish.core.Json;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.expr.type.Casts;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.plan.ScanSource.Files.Note;
import dev.lanternfish.tables.io.Location;
import dev.lanternfish.tables.text.TextOptions;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * The files that one call with {@code only_new} has chosen. All that its commit needs is among the
 * source's options, so a job that keeps the source can commit in any later run.
 */
public record Load(ScanSource.Files source) {

  public static final String ON_CHANGE = "on_change";

  private static final String RECORDS = "records";
  private static final String FILENAME = "filename";
  private static final String FEED = "feed of the load";
  private static final String REPLACES = "reloads ";

  /** Two digits or more, as in a path that is made from the date. */
  private static final Pattern DATE_PART = Pattern.compile("\\d{2,}");

  private enum OnChange {
    FAIL,
    RELOAD,
    SKIP
  }

  public static Optional<Load> of(ScanSource source) {
    return source instanceof ScanSource.Files files && files.options().containsKey(FEED)
        ? Optional.of(new Load(files))
        : Optional.empty();
  }

  /**
   * Chooses the files at a location that a record lacks.
   *
   * @param describe finds the columns of those files, and leaves out all if they have none
   */
  public static Load choose(
      String format,
      Location location,
      TextOptions options,
      LoadRecord record,
      LoadedFiles segments,
      Function<TextOptions, Function<List<ScanSource.File>, ScanSource.Files>> describe) {
    OnChange onChange = onChange(options);
    Function<String, Optional<ScanSource.File>> loaded = segments.in(record);
    LoadRecord.Feed feed =
        record.feed(format + " " + DATE_PART.matcher(location.uri()).replaceAll("#"));
    TextOptions settled =
        feed.records() == null || options.has(RECORDS)
            ? options
            : options.with(RECORDS, feed.records());
    ScanSource.Files found =
        describe
            .apply(settled)
            .apply(
                location.expandOnly(
                    (at, now) ->
                        loaded
                            .apply(now.uri())
                            .map(then -> isReloaded(at, then, now, onChange))
                            .orElse(true)));
    Map<String, String> notes = new HashMap<>(found.options());
    for (ScanSource.File file : found.files()) {
      loaded.apply(file.uri()).ifPresent(then -> notes.put(REPLACES + file.uri(), json(then)));
    }

    Map<String, SqlType> types = continued(feed.columns(), found, options);
    List<Column> typed =
        found.columns().stream()
            .map(
                column ->
                    types.get(column.name()) instanceof SqlType type
                            && !type.equals(SqlType.UNKNOWN)
                        ? new Column(column.name(), type)
                        : column)
            .toList();
    Integer filenameAt = feed.filenameAt();
    if (options.flag(FILENAME, false)) {
      types.remove(FILENAME);
      filenameAt = filenameAt == null ? types.size() : Math.min(filenameAt, types.size());
    }
    List<Column> columns =
        types.entrySet().stream().map(each -> new Column(each.getKey(), each.getValue())).toList();
    notes.put(
        FEED, json(new LoadRecord.Feed(feed.name(), columns, filenameAt, notes.get(RECORDS))));
    return new Load(
        new ScanSource.Files(found.name(), typed, found.format(), found.files(), notes));
  }

  private static boolean isReloaded(
      Location at, ScanSource.File then, ScanSource.File now, OnChange onChange) {
    if (onChange == OnChange.SKIP || at.hasSameContent(then, now)) {
      return false;
    }
    if (onChange == OnChange.FAIL) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "file \"%s\" has changed since it was loaded; give on_change => 'reload' to load all its rows again, or 'skip'"
              .formatted(now.uri()));
    }
    return true;
  }

  /**
   * The earlier columns in their order, and then the new ones, so that {@code SELECT *} fills the
   * same columns whichever keys today's files have. One that has had no value has no type yet.
   */
  private static Map<String, SqlType> continued(
      List<Column> earlier, ScanSource.Files found, TextOptions options) {
    Map<String, SqlType> types = new LinkedHashMap<>();
    earlier.forEach(column -> types.put(column.name(), column.type()));
    // Files of another kind must not pass for rows of NULLs.
    if (!found.files().isEmpty()
        && found.columns().stream()
            .noneMatch(
                column -> types.containsKey(column.name()) && !found.has(Note.IN_PATH, column))) {
      types.clear();
    }
    for (Column column : found.columns()) {
      if (found.has(Note.NO_VALUES, column)) {
        types.putIfAbsent(column.name(), SqlType.UNKNOWN);
      } else if (isGuessed(column, found, options)) {
        types.merge(column.name(), column.type(), Load::wider);
      } else {
        types.put(column.name(), column.type());
      }
    }
    return types;
  }

  private static boolean isGuessed(Column column, ScanSource.Files found, TextOptions options) {
    return (found.format() != ScanSource.Format.PARQUET || found.has(Note.IN_PATH, column))
        && !options.lists("text_columns", column.name());
  }

  /** A subject stays text on a day when the only one looks like a date. */
  private static SqlType wider(SqlType earlier, SqlType guessed) {
    return earlier.equals(SqlType.TEXT) || earlier.equals(SqlType.JSONB)
        ? earlier
        : Casts.findCommonType(List.of(earlier, guessed)).orElse(guessed);
  }

  private static OnChange onChange(TextOptions options) {
    return switch (options.text(ON_CHANGE, "fail")) {
      case "fail" -> OnChange.FAIL;
      case "reload" -> OnChange.RELOAD;
      case "skip" -> OnChange.SKIP;
      default -> throw TextOptions.invalid(ON_CHANGE, "must be 'fail', 'reload' or 'skip'");
    };
  }

  /** What the call shows, of which the source may lack some. None if no file has shown any yet. */
  public List<Column> columns() {
    LoadRecord.Feed feed = feed();
    List<Column> columns = new ArrayList<>(feed.columns());
    if (!columns.isEmpty()
        && new TextOptions(source.options(), ZoneOffset.UTC).flag(FILENAME, false)) {
      columns.add(requireNonNull(feed.filenameAt()), new Column(FILENAME, SqlType.TEXT));
    }
    return columns;
  }

  LoadRecord.Feed feed() {
    return note(FEED, LoadRecord.Feed.class).orElseThrow();
  }

  /** What the record said of a file when it was chosen. */
  Optional<ScanSource.File> replaced(String uri) {
    return note(REPLACES + uri, ScanSource.File.class);
  }

  private <T> Optional<T> note(String name, Class<T> type) {
    return Optional.ofNullable(source.options().get(name))
        .map(json -> Json.read(json.getBytes(UTF_8), type));
  }

  private static String json(Object value) {
    return new String(Json.write(value), UTF_8);
  }
}
