package dev.lanternfish.tables.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lanternfish.core.Json;
import dev.lanternfish.core.type.Column;
import dev.lanternfish.core.type.SqlType;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.tables.files.KnownColumn;
import dev.lanternfish.tables.files.KnownColumns;
import dev.lanternfish.tables.text.TextOptions;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * The files that one call with {@code only_new} has chosen. All that its commit needs is among the
 * source's options, so a job that keeps the source can commit in any later run.
 */
public record Load(ScanSource.Files source) {
  private static final String FILENAME = "filename";
  private static final String CHANGED = "columns that the load records";
  private static final String NARROWED = "some files wait";
  private static final String ACCEPTS = "accepts files in doubt";
  private static final String QUARANTINES = "files that it quarantines";
  private static final String REPLACES = "reloads ";

  public static Optional<Load> of(ScanSource source) {
    return source instanceof ScanSource.Files files && isOn(files, "only_new")
        ? Optional.of(new Load(files))
        : Optional.empty();
  }

  /**
   * @param replaced what the record says of those of the files that it has, by their URIs
   */
  static Load of(ScanSource.Files found, Map<String, ScanSource.File> replaced) {
    Map<String, String> notes = new HashMap<>(found.options());
    replaced.forEach((uri, then) -> notes.put(REPLACES + uri, new String(Json.write(then), UTF_8)));
    return new Load(
            new ScanSource.Files(
                found.name(), found.columns(), found.format(), found.files(), notes))
        .recordingColumnsOf(found);
  }

  /**
   * What the call shows. Without a file, the source has no columns, and these are the known ones,
   * if any.
   */
  public List<Column> columns() {
    if (!source.columns().isEmpty()) {
      return source.columns();
    }
    Map<String, Column> columns = new LinkedHashMap<>();
    for (KnownColumn known : before().byName().values()) {
      boolean isDeclared =
          source.format() == ScanSource.Format.PARQUET && !known.declared().equals(SqlType.UNKNOWN);
      columns.put(
          known.name(), new Column(known.name(), isDeclared ? known.declared() : known.guessed()));
    }
    if (!columns.isEmpty() && isOn(source, FILENAME)) {
      columns.put(FILENAME, new Column(FILENAME, SqlType.TEXT));
    }
    return List.copyOf(columns.values());
  }

  /** Whether an earlier release chose it for a job, so that its columns must be found again. */
  public boolean predatesKnownColumns() {
    return KnownColumns.before(source).isEmpty();
  }

  public Load only(Predicate<ScanSource.File> kept) {
    List<ScanSource.File> some = source.files().stream().filter(kept).toList();
    return some.size() == source.files().size()
        ? this
        : new Load(source.withFiles(some).withOption(NARROWED, ""));
  }

  /** Whether its columns were found in more files than it loads. */
  boolean isNarrowed() {
    return source.options().containsKey(NARROWED);
  }

  /** Whether the user lets it drop rows that a later load might have kept. */
  public boolean mayDropRows() {
    return isOn(source, Loads.MAY_DROP_ROWS);
  }

  public boolean recordsNothing() {
    return source.files().isEmpty()
        && !acceptsFilesInDoubt()
        && !source.options().containsKey(QUARANTINES);
  }

  /** The new files that it leaves out, since they are malformed. */
  public List<QuarantinedFile> quarantined() {
    return quarantineChanges().stream().filter(file -> !file.ended()).toList();
  }

  /** The quarantines that it begins or ends. */
  List<QuarantinedFile> quarantineChanges() {
    return List.of(
        Json.read(
            source.options().getOrDefault(QUARANTINES, "[]").getBytes(UTF_8),
            QuarantinedFile[].class));
  }

  Load quarantining(List<QuarantinedFile> files) {
    return files.isEmpty()
        ? this
        : new Load(source.withOption(QUARANTINES, new String(Json.write(files), UTF_8)));
  }

  /** Whether it takes recorded files for unchanged that were touched before they had a digest. */
  boolean acceptsFilesInDoubt() {
    return source.options().containsKey(ACCEPTS);
  }

  Load acceptingFilesInDoubt() {
    return new Load(source.withOption(ACCEPTS, ""));
  }

  KnownColumns before() {
    return KnownColumns.before(source).orElse(KnownColumns.NONE);
  }

  /** What its commit adds to the table's known columns. */
  List<KnownColumn> changedColumns() {
    return List.of(
        Json.read(
            source.options().getOrDefault(CHANGED, "[]").getBytes(UTF_8), KnownColumn[].class));
  }

  Load recordingColumnsOf(ScanSource.Files found) {
    return new Load(
        source.withOption(CHANGED, new String(Json.write(before().changedBy(found)), UTF_8)));
  }

  /** Whether its commit would undo what another write has recorded of a column meanwhile. */
  boolean clashesWith(KnownColumns recorded) {
    KnownColumns before = before();
    return changedColumns().stream()
        .anyMatch(
            own -> {
              KnownColumn other = recorded.get(own.name());
              return !other.equals(own) && !other.equals(before.get(own.name()));
            });
  }

  /** What the record said of a file when it was chosen. */
  Optional<ScanSource.File> replaced(String uri) {
    return Optional.ofNullable(source.options().get(REPLACES + uri))
        .map(json -> Json.read(json.getBytes(UTF_8), ScanSource.File.class));
  }

  private static boolean isOn(ScanSource.Files source, String flag) {
    return new TextOptions(source.options(), ZoneOffset.UTC).flag(flag, false);
  }
}
