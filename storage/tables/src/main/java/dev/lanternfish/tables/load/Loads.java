package dev.lanternfish.tables.load;

import static java.util.stream.Collectors.toSet;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Ascii;
import dev.lanternfish.core.SqlException;
import dev.lanternfish.core.SqlState;
import dev.lanternfish.plan.ScanSource;
import dev.lanternfish.tables.files.FileColumns;
import dev.lanternfish.tables.files.FileListing;
import dev.lanternfish.tables.files.FileScreen;
import dev.lanternfish.tables.files.KnownColumns;
import dev.lanternfish.tables.io.Location;
import dev.lanternfish.tables.io.Locations;
import dev.lanternfish.tables.text.TextOptions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;

/** Chooses the files of calls with {@code only_new}. Thread-safe; methods block. */
public final class Loads {
  public static final String ON_CHANGE = "on_change";
  public static final String ON_ERROR = "on_error";
  public static final String MAY_DROP_ROWS = "may_drop_rows";

  public static final String FORMER_PART = "former_part";

  private static final int REMEMBERED_FILES = 100_000;

  /** A call of a {@code read_} function. */
  public record Call(String format, String path, TextOptions options) {}

  /** Finds the columns of a call's files, and leaves out all files if they have none. */
  public interface Describer {
    ScanSource.Files describe(Call call, List<ScanSource.File> files, KnownColumns known);
  }

  private enum OnChange {
    FAIL,
    RELOAD,
    SKIP
  }

  private final Locations locations;
  private final LoadedFiles segments;
  private final Describer describer;
  private final Quarantine quarantine;

  /** For a file whose tag has moved, the loaded one that it equals. Finding that out reads it. */
  private final Cache<ScanSource.File, ScanSource.File> unchanged =
      Caffeine.newBuilder().maximumSize(REMEMBERED_FILES).build();

  public Loads(Locations locations, LoadedFiles segments, Describer describer, FileScreen screen) {
    quarantine = new Quarantine(screen);
    this.locations = locations;
    this.segments = segments;
    this.describer = describer;
  }

  /** Chooses the files of a call that a table's record lacks. */
  public Load choose(Call call, LoadRecord record) {
    OnChange onChange = onChange(call.options);
    boolean quarantines = Quarantine.isWanted(call.options) && !call.format.equals("iceberg");
    // A bad value fails the statement even while there is no file.
    var _ = call.options.flag(MAY_DROP_ROWS, false);
    LoadedFiles.Lookup loaded = segments.in(record);
    Optional<String> formerPart = FilePart.former(call, loaded.feeds());
    var anyInDoubt = new AtomicBoolean();
    Queue<QuarantinedFile> mended = new ConcurrentLinkedQueue<>();
    Map<String, ScanSource.File> onePerFolder = new ConcurrentHashMap<>();
    List<ScanSource.File> files =
        locations
            .resolve(call.path)
            .expandOnly(
                (at, now) -> {
                  onePerFolder.putIfAbsent(now.uri().substring(0, now.uri().lastIndexOf('/')), now);
                  requireSamePart(call, loaded, formerPart, now);
                  if (loaded.isInDoubt(at, now)) {
                    requireSkipped(now, onChange);
                    anyInDoubt.set(true);
                  }
                  if (loaded.file(now).orElse(null) instanceof ScanSource.File then
                      && !isReloaded(at, loaded.withDigest(then), now, onChange)) {
                    if (onChange != OnChange.SKIP) {
                      loaded.quarantined(now).ifPresent(held -> mended.add(held.asEnded()));
                    }
                    return false;
                  }
                  return !(quarantines && Quarantine.holds(call, loaded, at, now));
                });
    List<QuarantinedFile> malformed =
        quarantines ? quarantine.find(call, files, loaded) : List.of();
    Set<ScanSource.File> left = malformed.stream().map(QuarantinedFile::file).collect(toSet());
    ScanSource.Files found =
        describe(call, files.stream().filter(file -> !left.contains(file)).toList(), loaded)
            .quarantining(Stream.concat(malformed.stream(), mended.stream()).toList())
            .source();
    var load = new Load(FileListing.notingFormerFolders(found, List.copyOf(onePerFolder.values())));
    return anyInDoubt.get() ? load.acceptingFilesInDoubt() : load;
  }

  /** A file is recorded as a whole, so another array or sheet of it would never load. */
  private static void requireSamePart(
      Call call, LoadedFiles.Lookup loaded, Optional<String> formerPart, ScanSource.File file) {
    if (loaded.file(file).isEmpty()) {
      return;
    }
    String wanted = FilePart.of(call);
    if (!(loaded.part(file).or(() -> formerPart).orElse(null) instanceof String read)) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "file \"%s\" was loaded into this table by a release that did not record its array or sheet, so it may lack the rows of %s: give the records or sheet that it was loaded with as former_part => '...', or '' for neither"
              .formatted(file.uri(), wanted));
    }
    boolean wasWhole = read.equals(FilePart.WHOLE);
    if (!read.equals(wanted) && !(wasWhole && onChange(call.options) == OnChange.SKIP)) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "file \"%s\" was loaded into this table with %s, and a table loads each file once, so it cannot take it with %s: load that into another table, or %s"
              .formatted(
                  file.uri(),
                  FilePart.describe(read),
                  FilePart.describe(wanted),
                  wasWhole
                      ? "give on_change => 'skip' to pass over such files"
                      : "leave the file out of the path"));
    }
  }

  /** Skipping such a file unasked might lose rows, and reloading it might double them. */
  private static void requireSkipped(ScanSource.File inDoubt, OnChange onChange) {
    if (onChange != OnChange.SKIP) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "file \"%s\" was rewritten, copied or given another mode or owner since it was loaded without a digest; run the load once with on_change => 'skip' to take all such files for unchanged, or give it a new time if it has changed"
              .formatted(inDoubt.uri()));
    }
  }

  /**
   * What is left of a load once other writers have added to the record. It gains no file, since
   * that would be newer than the tables and the time of its statement.
   */
  public Load remainder(Load load, Call call, LoadRecord record) {
    LoadedFiles.Lookup loaded = segments.in(record);
    List<ScanSource.File> files = load.source().files();
    if (files.isEmpty() || (!load.predatesKnownColumns() && loaded.findOvertaken(load).isEmpty())) {
      return load;
    }
    Optional<String> formerPart = FilePart.former(call, loaded.feeds());
    files.forEach(file -> requireSamePart(call, loaded, formerPart, file));
    return describe(
            call, files.stream().filter(file -> !loaded.hasOvertaken(load, file)).toList(), loaded)
        .quarantining(load.quarantineChanges());
  }

  /** Each file that a record has, once. */
  public List<RecordedFile> list(LoadRecord record) {
    return segments.in(record).all();
  }

  /** Adds what later loads compare their files with. It reads local files to their ends. */
  public Load complete(Load load) {
    ScanSource.Files source = (load.isNarrowed() ? withOwnColumns(load) : load).source();
    return new Load(
        source.withFiles(
            source.files().stream()
                .map(file -> locations.resolve(file).withDigest(file))
                .toList()));
  }

  /** A name that only a waiting file has must still be new when that file's turn comes. */
  private Load withOwnColumns(Load load) {
    ScanSource.Files source = load.source();
    var call =
        new Call(
            Ascii.toLowerCase(source.format().name()),
            source.name(),
            FileColumns.givenOptions(source));
    return load.recordingColumnsOf(describer.describe(call, source.files(), load.before()));
  }

  private Load describe(Call call, List<ScanSource.File> files, LoadedFiles.Lookup loaded) {
    ScanSource.Files found =
        FilePart.noteIn(describer.describe(call, files, loaded.columns()), call);
    Map<String, ScanSource.File> replaced = new HashMap<>();
    found.files().forEach(now -> loaded.file(now).ifPresent(then -> replaced.put(now.uri(), then)));
    return Load.of(found, replaced);
  }

  private boolean isReloaded(
      Location at, ScanSource.File then, ScanSource.File now, OnChange onChange) {
    if (onChange == OnChange.SKIP
        || at.hasSameTag(then, now)
        || then.equals(unchanged.getIfPresent(now))) {
      return false;
    }
    if (at.hasSameContent(then, now)) {
      unchanged.put(now, then);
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

  private static OnChange onChange(TextOptions options) {
    return switch (options.text(ON_CHANGE, "fail")) {
      case "fail" -> OnChange.FAIL;
      case "reload" -> OnChange.RELOAD;
      case "skip" -> OnChange.SKIP;
      default -> throw TextOptions.invalid(ON_CHANGE, "must be 'fail', 'reload' or 'skip'");
    };
  }
}
