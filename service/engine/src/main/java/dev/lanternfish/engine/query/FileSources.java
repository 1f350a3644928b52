package dev.lanternfish.engine.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.google.common.collect.Maps;
import dev.lanternfish.catalog.Keyspace;
import dev.lanternfish.catalog.RelationEntry;
import dev.lanternfish.core.Json;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.pgwire.Notice;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.sql.Relation;
import dev.lanternfish.sql.statement.ColumnDefinition;
import dev.lanternfish.sql.syntax.QualifiedName;
import dev.lanternfish.tables.files.Interpretation;
import dev.lanternfish.tables.load.Load;
import dev.lanternfish.tables.load.LoadRecord;
import dev.lanternfish.tables.load.Loads;
import dev.lanternfish.tables.load.QuarantinedFile;
import dev.lanternfish.tables.text.TextOptions;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The files of a statement's {@code read_} functions. They are found once, for all its bindings.
 */
public final class FileSources {
  /** Begins the name of a pin that only says which files an earlier binding found. */
  private static final String LISTED = "listed ";

  /** What a call's files are pinned under. */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  private record Key(String format, String path, Map<String, String> options) {}

  private final StatementScope scope;

  public FileSources(StatementScope scope) {
    this.scope = scope;
  }

  ScanSource all(String format, String path, Map<String, String> options, Interpretation kept) {
    // A view and its reader may make the same call, and mean other rows by it.
    Map<String, String> meaning = new TreeMap<>(options);
    if (!kept.equals(Interpretation.PLAIN)) {
      meaning.put("interpretation", new String(Json.write(kept), UTF_8));
    }
    return pinned(
        format,
        path,
        meaning,
        zone -> scope.services().storage().files(format, path, options, zone, kept));
  }

  /** For SQL that was stored before 0.4.0, whose * must not gain columns ahead of others. */
  static ScanSource withoutFolderColumns(ScanSource source) {
    return source instanceof ScanSource.Files files && files.format() != ScanSource.Format.PARQUET
        ? files.withColumns(
            files.columns().stream()
                .filter(column -> !files.has(ScanSource.Files.Note.IN_PATH, column))
                .toList())
        : source;
  }

  /** Until a file has shown its columns, those of the target stand in. */
  Relation.Table newFiles(
      String format, String path, Map<String, String> options, Relation.@Nullable Table target) {
    Map<String, ScanSource> pins = scope.caller().pinnedFiles();
    String name = name(format, path, options);
    boolean isOutdated =
        Optional.ofNullable(pins.get(name))
            .flatMap(Load::of)
            .filter(Load::predatesKnownColumns)
            .isPresent();
    ScanSource listed = pins.remove(isOutdated ? name : LISTED + name);
    ScanSource source =
        pinned(
            format,
            path,
            options,
            zone ->
                choose(
                    new Loads.Call(format, path, new TextOptions(options, zone)), target, listed));
    List<ColumnDefinition> columns =
        Load.of(source).orElseThrow().columns().stream().map(ColumnDefinition::of).toList();
    if (columns.isEmpty()) {
      if (target == null) {
        throw new SqlException(
            SqlState.UNDEFINED_FILE,
            "no file with rows matches \""
                + path
                + "\", so the new table's columns are unknown"
                + quarantined(pins).stream()
                    .findFirst()
                    .map(file -> "; " + file.error())
                    .orElse(""));
      }
      columns = target.columns();
    }
    return new Relation.Table(new QualifiedName(null, path), columns, source);
  }

  private ScanSource choose(
      Loads.Call call, Relation.@Nullable Table target, @Nullable ScanSource listed) {
    Loads loads = scope.services().storage().loads();
    if (listed != null) {
      return loads.remainder(Load.of(listed).orElseThrow(), call, recordOf(target)).source();
    }
    return loads.choose(call, recordOf(target)).source();
  }

  /**
   * Whether a binding found new files. Those may be newer than its tables, so the statement must be
   * bound again on a later snapshot, with {@link #listings}.
   */
  public static boolean hasNewFiles(Map<String, ScanSource> pinned) {
    return !loads(pinned).isEmpty();
  }

  public static List<QuarantinedFile> quarantined(Map<String, ScanSource> pinned) {
    return loads(pinned).stream().flatMap(load -> load.quarantined().stream()).toList();
  }

  /** What a load's user must be told, if it has set files aside. */
  public static Optional<Notice> warningOf(Map<String, ScanSource> pinned) {
    List<QuarantinedFile> files = quarantined(pinned);
    return files.stream()
        .findFirst()
        .map(
            first ->
                Notice.warning(
                    SqlState.WARNING,
                    files.size() == 1
                        ? "1 file was quarantined: " + first.error()
                        : "%d files were quarantined, which system.loaded_files lists. The first: %s"
                            .formatted(files.size(), first.error())));
  }

  /** The pins with which the next binding finds no further new file, and all else afresh. */
  public static Map<String, ScanSource> listings(Map<String, ScanSource> pinned) {
    Map<String, ScanSource> listings = new TreeMap<>();
    Maps.filterValues(pinned, source -> Load.of(source).isPresent())
        .forEach((name, source) -> listings.put(LISTED + name, source));
    return listings;
  }

  /** Readies a session's statement to be bound again, if it {@link #hasNewFiles} and can be. */
  public boolean renewOtherSources() {
    Map<String, ScanSource> pinned = scope.caller().pinnedFiles();
    if (!hasNewFiles(pinned) || !scope.caller().renewSnapshot()) {
      return false;
    }
    Map<String, ScanSource> listings = listings(pinned);
    pinned.clear();
    pinned.putAll(listings);
    return true;
  }

  /** A job's pinned sources, less the files that other writers have loaded into its target. */
  public static Map<String, ScanSource> remaining(
      Map<String, ScanSource> pinned, Loads loads, LoadRecord record, ZoneId zone) {
    Map<String, ScanSource> left = new TreeMap<>(pinned);
    pinned.forEach(
        (name, source) -> {
          if (Load.of(source).orElse(null) instanceof Load load) {
            Key key = Json.read(name.getBytes(UTF_8), Key.class);
            var call = new Loads.Call(key.format, key.path, new TextOptions(key.options, zone));
            left.put(name, loads.remainder(load, call, record).source());
          }
        });
    return left;
  }

  private LoadRecord recordOf(Relation.@Nullable Table target) {
    if (target == null) {
      return LoadRecord.EMPTY;
    }
    return scope
        .catalog()
        .get(Keyspace.RELATIONS, RelationEntry.key(target.name()))
        .filter(entry -> entry.body() instanceof RelationEntry.Stored)
        .map(entry -> scope.transaction().loadRecord(entry.tableName()))
        .orElseThrow(FileSources::noRecordOutside);
  }

  /** For a write to another system, with whose rows no record of files could commit. */
  public void refuseOnlyNew() {
    if (hasOnlyNew()) {
      throw noRecordOutside();
    }
  }

  private static SqlException noRecordOutside() {
    return SqlException.unsupported("only_new for a table outside the store");
  }

  boolean hasOnlyNew() {
    return scope.caller().pinnedFiles().values().stream()
        .anyMatch(source -> Load.of(source).isPresent());
  }

  /** The calls with {@code only_new} that have something to record. */
  List<Load> loads() {
    return loads(scope.caller().pinnedFiles());
  }

  private static List<Load> loads(Map<String, ScanSource> pinned) {
    return pinned.values().stream()
        .flatMap(source -> Load.of(source).stream())
        .filter(load -> !load.recordsNothing())
        .toList();
  }

  private ScanSource pinned(
      String format, String path, Map<String, String> options, Function<ZoneId, ScanSource> find) {
    return scope
        .caller()
        .pinnedFiles()
        .computeIfAbsent(
            name(format, path, options), _ -> find.apply(scope.caller().settings().timeZone()));
  }

  private static String name(String format, String path, Map<String, String> options) {
    return new String(Json.write(new Key(format, path, new TreeMap<>(options))), UTF_8);
  }
}
